package skycube.wire;

/**
 * Says that no group withholds more of one measure than a {@link Proportion} allows. Such caps add up over sites as plain ones
 * do, but they also bound a ratio, however large the groups are.
 */
public record RelativeCap(int measure, Proportion proportion, Beyond beyond) {
    /** The most that one status has. */
    public static final int MAX_COUNT = 64;

    /** Covers the rounding of doubles. */
    public static final double SLACK = 1e-9;

    /** Which of a group's records the cap is about. A site speaks only of its chain, and a hub keeps caps when the chain changes. */
    public enum Beyond {
        /** Those that the present chain has not delivered. */
        CHAIN,
        /** Those that the hub does not know. */
        KNOWN,
        /** Those that the hub does not know, and perhaps some that it does. */
        SOME_KNOWN
    }

    public RelativeCap(int measure, Proportion proportion) {
        this(measure, proportion, Beyond.CHAIN);
    }

    public boolean limitsGrowth() {
        return proportion.per() == measure;
    }

    /** Returns the cap with that scope in place of the other, if it has the other. */
    public RelativeCap moved(Beyond from, Beyond to) {
        return beyond == from ? new RelativeCap(measure, proportion, to) : this;
    }
}
