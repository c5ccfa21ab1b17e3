package skycube.outer;

/**
 * How much of the cluster one owner may use.
 *
 * @param queries standing ones
 * @param linkBytesPerMinute what its queries and questions may cost on the links of all sites together
 */
public record Quota(long queries, long questionsPerMinute, long linkBytesPerMinute) {
    public static final long NO_LIMIT = Long.MAX_VALUE;
    public static final Quota UNLIMITED = new Quota(NO_LIMIT, NO_LIMIT, NO_LIMIT);

    public Quota {
        if (queries < 0 || questionsPerMinute < 0 || linkBytesPerMinute < 0) {
            throw new IllegalArgumentException("a quota cannot be negative");
        }
    }
}
