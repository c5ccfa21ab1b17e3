package skycube.wire.codec;

import skycube.cube.CorruptException;

/**
 * One frame's range coder, in either direction. Every method takes a value and returns one: a {@link RangeEncoder}
 * writes the value and returns it, while a {@link RangeDecoder} ignores it and returns what it reads. So each model is
 * written once, and the two ends of a chain cannot come to differ in what they learn.
 *
 * <p>The rule for callers: only returned values may steer the coding or change a model.
 */
abstract sealed class RangeCoder permits RangeEncoder, RangeDecoder {
    /** Probabilities are whole numbers of 1 / 2^16, from 1 to {@code CERTAIN - 1}. */
    static final int CERTAIN = 1 << 16;

    static final int RANGE_BYTES = 6;
    static final long FULL_RANGE = 1L << 8 * RANGE_BYTES;
    static final long LEAST_RANGE = FULL_RANGE >>> 8;

    /** A frame may cause this much {@link #spend work}, and {@link #WORK_PER_BYTE} more for each of its bytes. */
    static final long FREE_WORK = 1 << 22;

    static final long WORK_PER_BYTE = 256;

    /** Whatever its size. A frame of 100,000 cells, the most that a site sends, could have 2 KB in every key. */
    static final long MAX_WORK = 1 << 30;

    private static final int DIGIT_BITS = 20;

    private long digest;

    abstract boolean bit(int probability, boolean bit);

    /** One of the symbols of a {@link SymbolFrequencies} table. */
    abstract int symbol(char[] table, int symbol);

    /** Whether the frame may have {@link #symbols}. */
    abstract boolean hasSymbolStream();

    /** The same, and if so the frame gets a stream even without any symbols. That is how a decoder knows the answer. */
    boolean claimSymbolStream() {
        return hasSymbolStream();
    }

    /** At most a batch of symbols, each by the table of its context. They bypass the range coder. A decoder fills them in. */
    abstract void symbols(char[][] tables, int[] contexts, int[] symbols, int size);

    /** As {@link #bits}, for at most 32. */
    abstract long fewBits(int count, long value);

    /** A number below a limit of at most 2^{@value #DIGIT_BITS}, each as likely as any other. */
    abstract int digit(int limit, int value);

    /**
     * Accounts for work or memory, in units of about a byte. A well-predicted bit takes next to no room, so without
     * this a tiny frame could ask for any amount of either.
     */
    abstract void spend(long work);

    /** A number from 0 up to, but without, a limit, each about as likely as any other. */
    final long uniform(long limit, long value) {
        require(limit > 0, "a choice among nothing");
        if (limit <= 1 << DIGIT_BITS) {
            return limit == 1 ? 0 : digit((int) limit, (int) value);
        }
        int shift = 64 - Long.numberOfLeadingZeros(limit - 1) - DIGIT_BITS + 1;
        long high = digit((int) ((limit - 1) >>> shift) + 1, (int) (value >>> shift));
        long result = high << shift | bits(shift, value);
        require(result < limit, "a number beyond its limit");
        return result;
    }

    /** The lowest bits of a value. They bypass the range coder. */
    final long bits(int count, long value) {
        return count <= 32 ? fewBits(count, value) : fewBits(32, value) | fewBits(count - 32, value >>> 32) << 32;
    }

    /** Adds a value to the frame's digest, and returns it. */
    final long witness(long value) {
        digest = (Long.rotateLeft(digest, 23) ^ value) * 0x9e3779b97f4a7c15L + 1;
        return value;
    }

    final void witness(long[] values, int size) {
        long sum = 0;
        long sumOfSums = 0;
        for (int at = 0; at < size; at++) {
            sum += values[at];
            sumOfSums += sum;
        }
        witness(sum ^ Long.rotateLeft(sumOfSums, 29));
    }

    /** Ends the frame with its digest, which proves that both ends saw the same values. */
    final void seal() {
        long expected = digest >>> 32;
        require(bits(32, expected) == expected, "a digest that differs from that of the decoded values");
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new CorruptException("the frame holds " + otherwise);
        }
    }
}
