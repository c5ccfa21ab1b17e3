package skycube.wire.codec;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;

/** Follows a {@link RangeEncoder}, keeping the distance from the interval's low end to the point that it named. */
final class RangeDecoder extends RangeCoder {
    /** The clock and the heap are looked at after every so much work. */
    private static final long TIMED_WORK = 1 << 18;

    private static final VarHandle HIGH_FIRST = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LOW_FIRST =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The frame's body, and enough zeros that a whole word can be read wherever a byte may be. */
    private final byte[] bytes;

    private final @Nullable SymbolStreamDecoder stream;
    private final int end;
    private final long rawEndBit;
    private long rawBit;
    private final DecodingLimit allowed;
    private final long beganAt;
    private final long maxWork;
    private long untimedWork;
    private int at;
    private long distance;
    private long range = FULL_RANGE;
    private long spentWork;

    RangeDecoder(byte[] bytes) {
        this(bytes, false, DecodingLimit.NONE);
    }

    RangeDecoder(byte[] bytes, boolean hasStream, DecodingLimit limit) {
        end = bytes.length + RANGE_BYTES;
        this.bytes = Arrays.copyOf(bytes, end + Long.BYTES);
        var in = new ByteReader(bytes);
        stream = hasStream ? new SymbolStreamDecoder(in.bytes()) : null;
        int rawBytes = in.count();
        rawBit = 8L * in.skip(rawBytes);
        rawEndBit = rawBit + 8L * rawBytes;
        at = (int) (rawEndBit / 8);
        allowed = limit;
        beganAt = limit.millis().getAsLong();
        maxWork = Math.min(Math.min(MAX_WORK, limit.maxWork()), FREE_WORK + WORK_PER_BYTE * bytes.length);
        shift(8 * RANGE_BYTES / 2);
        shift(8 * RANGE_BYTES / 2);
    }

    /** It rises by the bits that each value took, from an arbitrary start. */
    long bitsRead() {
        return 8L * at + Long.numberOfLeadingZeros(range) + rawBit + (stream == null ? 0 : stream.bitsRead());
    }

    @Override
    boolean bit(int probability, boolean ignored) {
        long bound = (range >>> 16) * probability;
        boolean bit = distance < bound;
        if (bit) {
            range = bound;
        } else {
            distance -= bound;
            range -= bound;
        }
        widen();
        return bit;
    }

    @Override
    int digit(int limit, int ignored) {
        range /= limit;
        long value = distance / range;
        require(value < limit, "a number beyond its limit");
        distance -= range * value;
        widen();
        return (int) value;
    }

    @Override
    int symbol(char[] table, int ignored) {
        long unit = range >>> 16;
        int symbol = SymbolFrequencies.symbolAt(table, distance / unit);
        distance -= unit * table[symbol];
        range = unit * (table[symbol + 1] - table[symbol]);
        widen();
        return symbol;
    }

    @Override
    boolean hasSymbolStream() {
        return stream != null;
    }

    @Override
    void symbols(char[][] tables, int[] contexts, int[] symbols, int size) {
        requireNonNull(stream).read(tables, contexts, symbols, size);
    }

    @Override
    long fewBits(int count, long ignored) {
        long word = (long) LOW_FIRST.get(bytes, (int) (rawBit >>> 3)) >>> (rawBit & 7);
        rawBit += count;
        require(rawBit <= rawEndBit, "too few bits");
        return word & ((1L << count) - 1);
    }

    @Override
    void spend(long work) {
        require(work >= 0 && work <= maxWork - spentWork, "more than its size allows");
        spentWork += work;
        untimedWork += work;
        if (untimedWork >= TIMED_WORK) {
            untimedWork = 0;
            require(allowed.millis().getAsLong() - beganAt <= allowed.maxMillis(), "more than can be decoded in time");
            require(allowed.hasRoomAfter().test(spentWork), "more than the heap has room for");
        }
    }

    /** It has no loop, since the processor could not guess when one would end. */
    private void widen() {
        int bits = (Long.numberOfLeadingZeros(range) - (64 - 8 * RANGE_BYTES)) & 24;
        shift(bits);
        range <<= bits;
    }

    /** Takes in up to three whole bytes. */
    private void shift(int bits) {
        distance = distance << bits | Integer.toUnsignedLong((int) HIGH_FIRST.get(bytes, at)) >>> (32 - bits);
        at += bits >> 3;
        require(at <= end, "too few bytes");
    }
}
