package skycube.wire.codec;

/**
 * Learns how often each symbol comes in one context. Coding a symbol only counts it. The shares that the coder uses are worked
 * out anew now and then: often at first, and ever more rarely. A table is one array, so that it lies in a few cache lines:
 *
 * <pre>
 * where each symbol's share of {@link #TOTAL} starts, and where the last ends
 * how many more symbols may come before the shares are worked out anew
 * each symbol's count
 * for each 64th of the total, the first symbol that reaches into it
 * </pre>
 */
final class SymbolFrequencies {
    static final int SYMBOLS = 49;

    private static final int TOTAL = Character.MAX_VALUE;
    private static final int LEFT = SYMBOLS + 1;
    private static final int COUNTS = LEFT + 1;
    private static final int INDEX = COUNTS + SYMBOLS;
    private static final int INDEX_SHIFT = 10;
    private static final int LENGTH = INDEX + (TOTAL >> INDEX_SHIFT) + 1;

    /** The prior counts as much as this many symbols. */
    private static final int PRIOR_WEIGHT = 48;

    /** Beyond this the counts are halved, so that a change of the traffic is learned. */
    private static final int MAX_SEEN = 2_000;

    private SymbolFrequencies() {}

    /** @param prior each symbol's chance before any has been seen */
    static char[] table(float[] prior) {
        char[] table = new char[LENGTH];
        update(table, prior);
        return table;
    }

    static int symbolAt(char[] table, long point) {
        RangeCoder.require(point < TOTAL, "a symbol beyond the last");
        int symbol = table[INDEX + (int) (point >> INDEX_SHIFT)];
        // One step without a branch is nearly always enough.
        symbol += (int) ((table[symbol + 1] - point - 1) >>> 63);
        while (table[symbol + 1] <= point) {
            symbol++;
        }
        return symbol;
    }

    /** Returns whether the table is due for an {@link #update}. */
    static boolean count(char[] table, int symbol) {
        table[COUNTS + symbol]++;
        return --table[LEFT] == 0;
    }

    static void update(char[] table, float[] prior) {
        int seen = 0;
        for (int symbol = 0; symbol < SYMBOLS; symbol++) {
            seen += table[COUNTS + symbol];
        }
        float scale = (TOTAL - SYMBOLS - 1f) / (seen + PRIOR_WEIGHT);
        float before = 0;
        for (int symbol = 0, part = 0; symbol < SYMBOLS; symbol++) {
            before += table[COUNTS + symbol] + PRIOR_WEIGHT * prior[symbol];
            int end = symbol == SYMBOLS - 1 ? TOTAL : (int) (before * scale) + symbol + 1;
            table[symbol + 1] = (char) end;
            for (; part << INDEX_SHIFT < end; part++) {
                table[INDEX + part] = (char) symbol;
            }
            table[COUNTS + symbol] = (char) (table[COUNTS + symbol] >> (seen > MAX_SEEN ? 1 : 0));
        }
        table[LEFT] = (char) (4 + seen / 6);
    }
}
