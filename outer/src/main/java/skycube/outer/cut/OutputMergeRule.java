package skycube.outer.cut;

/** How one output of a part behaves when several of the part's rows become one. */
public enum OutputMergeRule {
    /** Only rows that agree on it become one. */
    KEY,
    SUM,
    MIN,
    MAX,
    /** It becomes the number of rows in which it is not 0. Such numbers then add up. */
    NONZERO_ROWS,
    /** It cannot be merged, as a percentile cannot. */
    NONE,
    /** Only the outer SQL merges these. Such a value may be a double or negative, and its estimate is no bound. */
    OUTER_SUM,
    OUTER_MIN,
    OUTER_MAX;

    /** Whether rows can be merged by it while they are read. */
    public boolean appliesToRows() {
        return compareTo(NONE) < 0;
    }

    /** The aggregate by which the outer SQL merges it. */
    String aggregate() {
        return addsUp() || this == OUTER_SUM ? "sum" : this == MAX || this == OUTER_MAX ? "max" : "min";
    }

    boolean addsUp() {
        return this == SUM || this == NONZERO_ROWS;
    }
}
