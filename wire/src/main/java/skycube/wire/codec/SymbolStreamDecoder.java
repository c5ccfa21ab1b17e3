package skycube.wire.codec;

import java.nio.ByteBuffer;

/**
 * Reads the symbols that bypass a frame's range coder. They are coded by rANS, which needs no division to decode. Two states take
 * turns, so the processor works on two symbols at once. High bytes come first:
 *
 * <pre>
 * 6 bytes       the state of the first symbol
 * 6 bytes       the state of the second
 * 2 bytes each  words, in the order in which a state falls below {@link #LEAST_STATE} and takes one in
 * </pre>
 *
 * A state's low 16 bits are a point in the symbol's table of {@link SymbolFrequencies}.
 */
final class SymbolStreamDecoder {
    static final int STATE_BYTES = 6;
    static final long LEAST_STATE = 1L << Integer.SIZE;

    private static final int STATE_WORDS = STATE_BYTES / Character.BYTES;

    /** They are followed by as many zeros as one batch can take in, so the end is checked only after each batch. */
    private final char[] words;

    private final int end;
    private int at = 2 * STATE_WORDS;
    private long state;
    private long other;

    SymbolStreamDecoder(byte[] bytes) {
        end = bytes.length / Character.BYTES;
        RangeCoder.require(end >= at, "too few symbols");
        words = new char[end + ValueBatch.CAPACITY];
        ByteBuffer.wrap(bytes).asCharBuffer().get(words, 0, end);
        for (int word = 0; word < STATE_WORDS; word++) {
            state = state << Character.SIZE | words[word];
            other = other << Character.SIZE | words[STATE_WORDS + word];
        }
    }

    /** It rises by the bits that each symbol took, from an arbitrary start. */
    long bitsRead() {
        return (long) Character.SIZE * at + Long.numberOfLeadingZeros(state) + Long.numberOfLeadingZeros(other);
    }

    /** Reads at most a {@linkplain ValueBatch#CAPACITY batch} of symbols, each by the table of its context. */
    void read(char[][] tables, int[] contexts, int[] symbols, int size) {
        long next = state;
        long waiting = other;
        int word = at;
        for (int index = 0; index < size; index++) {
            char[] table = tables[contexts[index]];
            int point = (char) next;
            int symbol = SymbolFrequencies.symbolAt(table, point);
            symbols[index] = symbol;
            long rest = (table[symbol + 1] - table[symbol]) * (next >>> Character.SIZE) + point - table[symbol];
            // It has no branch, since the processor could not guess when a word is due.
            int isShort = (int) ((rest - LEAST_STATE) >>> 63);
            next = waiting;
            waiting = rest << (isShort << 4) | (words[word] & -isShort);
            word += isShort;
        }
        state = next;
        other = waiting;
        at = word;
        RangeCoder.require(at <= end, "too few symbols");
    }
}
