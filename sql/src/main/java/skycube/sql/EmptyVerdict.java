package skycube.sql;

/**
 * What it does to a condition that no record of a window has passed some filter yet, so that the totals under that filter are zero or null. A
 * condition that this makes {@link #TRUE} is an upper limit, like {@code ok / greatest(hits, 1) < 0.9}. The values are in the order of an OR.
 */
public enum EmptyVerdict {
    FALSE,
    /** The condition depends on other values. */
    OPEN,
    /** The empty totals make a part of it true, and do not make the whole false. */
    TRUE;

    /** @param usual the verdict on the same comparison while no total is empty. One that is always true owes that to no total */
    public EmptyVerdict beside(EmptyVerdict usual) {
        return this == TRUE && usual == TRUE ? OPEN : this;
    }

    public EmptyVerdict and(EmptyVerdict other) {
        return this == FALSE || other == FALSE ? FALSE : or(other);
    }

    public EmptyVerdict or(EmptyVerdict other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
