package skycube.wire.codec;

import skycube.cube.Fold;

/** Codes one of a table's further measures, given its cells' records, which are coded first. */
sealed interface Measure permits Shares, Amounts {
    /** How many floats a measure keeps for each key in the {@link Roster}. They are blank for a new key. */
    static int floatsOf(Fold fold) {
        return isShare(fold) ? Shares.FLOATS : Amounts.FLOATS;
    }

    static boolean isShare(Fold fold) {
        return fold.isAdditive() && fold != Fold.SUM;
    }

    void code(Coder coder, CellListing listing, long[] values, Occasion occasion);
}
