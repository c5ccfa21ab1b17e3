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
    NONE;

    boolean addsUp() {
        return this == SUM || this == NONZERO_ROWS;
    }
}
