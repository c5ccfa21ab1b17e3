package skycube.cube;

/** How two totals of one measure merge. Every fold is exact, commutative and associative. */
public enum Fold {
    COUNT(0),
    SUM(0),
    MIN(Long.MAX_VALUE),
    MAX(-1),
    /** Counts the nulls that a sum or a distribution has passed over. It merges as a count, and is nearly always 0. */
    NULLS(0);

    /** As an upper bound, no limit. The word of a {@linkplain LargeSumConverter large sum} stays at it, and means "this or more". */
    public static final long UNBOUNDED = Long.MAX_VALUE;

    private final long identity;

    Fold(long identity) {
        this.identity = identity;
    }

    /** The total of no records. */
    public long identity() {
        return identity;
    }

    /** How far unknown records could move a total. */
    public long noLimit() {
        return this == MIN ? 0 : UNBOUNDED;
    }

    public boolean isAdditive() {
        return this == COUNT || this == SUM || this == NULLS;
    }

    public long merge(long a, long b) {
        // A switch would look its case up in an array, in every step of the hottest loops.
        return this == MIN ? Math.min(a, b) : this == MAX ? Math.max(a, b) : add(a, b);
    }

    /** Of two totals, the one that has moved further from the identity. */
    public long furthest(long a, long b) {
        return this == MIN ? Math.min(a, b) : Math.max(a, b);
    }

    /** Adds two numbers that are not negative, stopping at {@link #UNBOUNDED}. */
    public static long add(long a, long b) {
        long sum = a + b;
        return sum < 0 ? UNBOUNDED : sum;
    }
}
