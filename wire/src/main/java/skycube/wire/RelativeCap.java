package skycube.wire;

/**
 * Says that no group withholds more of one measure than a {@link ProportionalLimit} allows. Such caps add up over sites as plain ones
 * do, but they also bound a ratio, however large the groups are.
 */
public record RelativeCap(int measure, ProportionalLimit proportion) {
    /** The most that one status has. */
    public static final int MAX_COUNT = 64;

    /** Covers the rounding of doubles. */
    public static final double SLACK = 1e-9;

    /** The most that a group of that size withholds. */
    long of(long size) {
        return (long) (proportion.of(size) * (1 + SLACK));
    }

    public boolean limitsGrowth() {
        return proportion.per() == measure;
    }
}
