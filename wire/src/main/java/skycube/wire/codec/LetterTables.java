package skycube.wire.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** Codes a byte of a name as one symbol, by how often it has come in one context. That takes a tenth of the time of mixing contexts. */
final class LetterTables {
    /** Contexts that collide share a table. */
    private static final int TABLES = 1 << 12;
    /** Any other byte is the symbol after these, and then its eight bits. */
    private static final byte[] COMMON = "abcdefghijklmnopqrstuvwxyz0123456789.-/_:%=&?+ \0".getBytes(US_ASCII);

    private static final int OTHER = COMMON.length;
    private static final byte[] SYMBOLS = new byte[256];
    private static final float[] EVEN = new float[SymbolFrequencies.SYMBOLS];

    static {
        Arrays.fill(SYMBOLS, (byte) OTHER);
        for (int symbol = 0; symbol < OTHER; symbol++) {
            SYMBOLS[COMMON[symbol]] = (byte) symbol;
        }
        Arrays.fill(EVEN, 1f / EVEN.length);
    }

    private static final char[] EVEN_TABLE = SymbolFrequencies.table(EVEN);

    private final FrequencyTables tables = new FrequencyTables(TABLES);

    int code(RangeCoder coder, int context, int value) {
        char[] table = tables.get(context & (TABLES - 1), EVEN_TABLE);
        int symbol = coder.symbol(table, SYMBOLS[value]);
        tables.learn(context & (TABLES - 1), symbol, EVEN);
        return symbol == OTHER ? (int) coder.bits(Byte.SIZE, value) : COMMON[symbol];
    }

    /** Learns from a byte that was coded otherwise, and returns the chance that it would have been given here. */
    float learn(int context, int value) {
        char[] table = tables.get(context & (TABLES - 1), EVEN_TABLE);
        int symbol = SYMBOLS[value];
        float chance = (float) (table[symbol + 1] - table[symbol]) / RangeCoder.CERTAIN;
        tables.learn(context & (TABLES - 1), symbol, EVEN);
        return symbol == OTHER ? chance / SYMBOLS.length : chance;
    }
}
