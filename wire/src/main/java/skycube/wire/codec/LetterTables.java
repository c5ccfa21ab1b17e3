package skycube.wire.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Codes a byte of a name as one symbol, by how often it has come in one context. That takes a tenth of the time of mixing contexts. */
final class LetterTables {
    /** Each is made when it is first used, and takes 340 bytes. Contexts that collide share one. */
    private static final int TABLES = 1 << 12;
    /** Any other byte is the symbol after these, and then its eight bits. */
    private static final byte[] COMMON = "abcdefghijklmnopqrstuvwxyz0123456789.-/_:%=&?+ \0".getBytes(US_ASCII);

    private static final int OTHER = COMMON.length;
    private static final byte[] SYMBOLS = new byte[256];
    private static final float[] EVEN = new float[Frequencies.SYMBOLS];

    static {
        Arrays.fill(SYMBOLS, (byte) OTHER);
        for (int symbol = 0; symbol < OTHER; symbol++) {
            SYMBOLS[COMMON[symbol]] = (byte) symbol;
        }
        Arrays.fill(EVEN, 1f / EVEN.length);
    }

    private final char[] @Nullable [] tables = new char[TABLES][];

    int code(Coder coder, int context, int value) {
        char[] table = tableOf(context);
        int symbol = coder.symbol(table, SYMBOLS[value]);
        count(table, symbol);
        return symbol == OTHER ? (int) coder.bits(Byte.SIZE, value) : COMMON[symbol];
    }

    /** Learns from a byte that was coded otherwise, and returns the chance that it would have been given here. */
    float learn(int context, int value) {
        char[] table = tableOf(context);
        int symbol = SYMBOLS[value];
        float chance = (float) (table[symbol + 1] - table[symbol]) / Coder.CERTAIN;
        count(table, symbol);
        return symbol == OTHER ? chance / SYMBOLS.length : chance;
    }

    private char[] tableOf(int context) {
        char[] table = tables[context & (TABLES - 1)];
        if (table == null) {
            table = Frequencies.table(EVEN);
            tables[context & (TABLES - 1)] = table;
        }
        return table;
    }

    private static void count(char[] table, int symbol) {
        if (Frequencies.count(table, symbol)) {
            Frequencies.update(table, EVEN);
        }
    }
}
