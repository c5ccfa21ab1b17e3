package skycube.wire.codec;

/** Codes one of a table's further measures, given its cells' records, which are coded first. */
sealed interface Measure permits Shares, Amounts {
    /** How many floats it keeps for each key in the {@link Roster}. They are zero for a new key. */
    int FLOATS = 3;

    void code(Coder coder, CellListing listing, long[] values, Occasion occasion);
}
