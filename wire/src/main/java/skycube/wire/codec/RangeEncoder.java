package skycube.wire.codec;

import java.util.Arrays;
import skycube.cube.ByteWriter;

/** Narrows an interval for each value, and writes the leading bytes of its low end as they settle. */
final class RangeEncoder extends RangeCoder {
    private byte[] bytes = new byte[256];
    private int size;
    private long low;
    private long range = FULL_RANGE;
    private long work;
    private final ByteWriter rawBytes = new ByteWriter();
    private long rawBits;
    private int rawCount;

    private final SymbolStreamEncoder stream = new SymbolStreamEncoder();
    private final boolean mayUseStream;
    private boolean isStreamClaimed;

    RangeEncoder() {
        this(false);
    }

    RangeEncoder(boolean mayUseStream) {
        this.mayUseStream = mayUseStream;
    }

    int size() {
        return size + rawBytes.size() + stream.size();
    }

    /** A frame that has neither {@link #symbols} nor claimed the stream is the same as if it could not have had one. */
    boolean hasUsedStream() {
        return isStreamClaimed || !stream.isEmpty();
    }

    @Override
    boolean hasSymbolStream() {
        return mayUseStream;
    }

    @Override
    boolean claimSymbolStream() {
        isStreamClaimed = mayUseStream;
        return mayUseStream;
    }

    @Override
    void symbols(char[][] tables, int[] contexts, int[] symbols, int count) {
        for (int at = 0; at < count; at++) {
            stream.add(tables[contexts[at]], symbols[at]);
        }
    }

    @Override
    boolean bit(int probability, boolean bit) {
        long bound = (range >>> 16) * probability;
        if (bit) {
            range = bound;
        } else {
            low += bound;
            range -= bound;
        }
        widen();
        return bit;
    }

    @Override
    int digit(int limit, int value) {
        range /= limit;
        low += range * value;
        widen();
        return value;
    }

    @Override
    int symbol(char[] table, int symbol) {
        long unit = range >>> 16;
        low += unit * table[symbol];
        range = unit * (table[symbol + 1] - table[symbol]);
        widen();
        return symbol;
    }

    @Override
    long fewBits(int count, long value) {
        long bits = value & ((1L << count) - 1);
        rawBits |= bits << rawCount;
        for (rawCount += count; rawCount >= 8; rawCount -= 8) {
            rawBytes.oneByte((int) rawBits);
            rawBits >>>= 8;
        }
        return bits;
    }

    @Override
    void spend(long more) {
        work += more;
    }

    /** The decoder reads zeros beyond the end, so one more byte names a point inside the interval. */
    byte[] finish() {
        low += LEAST_RANGE - 1;
        shift();
        long paidFor = Math.ceilDiv(work - FREE_WORK, WORK_PER_BYTE);
        fewBits(7, 0);
        var body = new ByteWriter();
        if (hasUsedStream()) {
            body.bytes(stream.finish());
        }
        body.bytes(rawBytes.toArray()).raw(bytes, 0, size);
        return Arrays.copyOf(body.toArray(), Math.toIntExact(Math.max(body.size(), paidFor)));
    }

    private void widen() {
        while (range < LEAST_RANGE) {
            shift();
            range <<= 8;
        }
    }

    private void shift() {
        if (low >= FULL_RANGE) {
            int at = size - 1;
            while (++bytes[at] == 0) {
                at--;
            }
        }
        if (size == bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * size);
        }
        bytes[size++] = (byte) (low / LEAST_RANGE);
        low = (low & (LEAST_RANGE - 1)) << 8;
    }
}
