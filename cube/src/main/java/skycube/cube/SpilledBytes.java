package skycube.cube;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Mapped bytes of the {@link SpillFiles}, with a checksum of 16 bits on the heap for each <em>line</em> of 128 bytes. The operating system
 * writes such bytes to the disk and reads them back without a sign, so damage to the disk would otherwise change keys and totals.
 *
 * <p>Every read is followed by a check of its lines. A write only adds its own difference to the checksum, so damage beside or under it
 * is still found by the next read. One thread may write at a time, while others read.
 */
public final class SpilledBytes {
    private static final int LINE_BITS = 7;
    private static final int LINE_WORDS = 1 << (LINE_BITS - 3);
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED;
    private static volatile Consumer<CorruptException> damageListener = _ -> {};

    private final MemorySegment segment;
    private final short[] checksums;

    /** It is odd during a write. */
    private final AtomicLong writes = new AtomicLong();

    /** @param zeroed mapped bytes that are all 0 */
    public SpilledBytes(MemorySegment zeroed) {
        segment = zeroed;
        checksums = new short[lineOf(zeroed.byteSize()) + 1];
    }

    /** @param mapped bytes that equal the original. They are not read, so their pages stay out of memory. */
    SpilledBytes(MemorySegment mapped, MemorySegment original) {
        this(mapped);
        for (int line = 0; line < checksums.length; line++) {
            checksums[line] = checksumOfLine(original, line);
        }
    }

    /** The listener is told of damage before the exception is thrown. */
    public static void onDamage(Consumer<CorruptException> listener) {
        damageListener = listener;
    }

    long size() {
        return segment.byteSize();
    }

    public long heapBytes() {
        return (long) checksums.length * Short.BYTES;
    }

    public long word(long index) {
        long word = segment.getAtIndex(WORD, index);
        check(lineOf(index << 3));
        return word;
    }

    byte byteAt(long at) {
        byte found = segment.get(ValueLayout.JAVA_BYTE, at);
        check(lineOf(at));
        return found;
    }

    public void read(long at, byte[] target, int from, int length) {
        MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, at, target, from, length);
        check(at, at + length);
    }

    boolean matches(long at, byte[] other, int from, int length) {
        long differsAt =
                MemorySegment.mismatch(segment, at, at + length, MemorySegment.ofArray(other), from, from + length);
        check(at, at + length);
        return differsAt < 0;
    }

    /** Compares two ranges as unsigned bytes. */
    int compare(long from, long to, long otherFrom, long otherTo) {
        long at = MemorySegment.mismatch(segment, from, to, segment, otherFrom, otherTo);
        int order = at < 0 || from + at == to || otherFrom + at == otherTo
                ? Long.compare(to - from, otherTo - otherFrom)
                : Byte.compareUnsigned(
                        segment.get(ValueLayout.JAVA_BYTE, from + at),
                        segment.get(ValueLayout.JAVA_BYTE, otherFrom + at));
        check(from, to);
        check(otherFrom, otherTo);
        return order;
    }

    public void setWord(long index, long value) {
        long before = segment.getAtIndex(WORD, index);
        beginWrite();
        segment.setAtIndex(WORD, index, value);
        endWrite(lineOf(index << 3), term(index, value) - term(index, before));
    }

    public void write(long at, byte[] source, int from, int length) {
        write(at, MemorySegment.ofArray(source), from, length);
    }

    /** Copies all bytes to the start of the target. */
    void copyTo(SpilledBytes target) {
        target.write(0, segment, 0, size());
        check(0, size());
    }

    /** The new checksums are summed from the mapping, so that is compared with the source afterwards. */
    private void write(long at, MemorySegment source, long from, long length) {
        // A write that threw half way would leave the readers waiting for its end.
        Objects.checkFromIndexSize(at, length, size());
        Objects.checkFromIndexSize(from, length, source.byteSize());
        for (long start = at, end; start < at + length; start = end) {
            int line = lineOf(start);
            end = Math.min(at + length, startOf(line + 1));
            beginWrite();
            int before = checksum(segment, start, end);
            MemorySegment.copy(source, from + start - at, segment, start, end - start);
            endWrite(line, checksum(segment, start, end) - before);
        }
        if (MemorySegment.mismatch(segment, at, at + length, source, from, from + length) >= 0) {
            throw damage(at, "the bytes that were just written");
        }
    }

    private void beginWrite() {
        writes.setOpaque(writes.getPlain() | 1);
        VarHandle.storeStoreFence();
    }

    private void endWrite(int line, int change) {
        checksums[line] = (short) (checksums[line] + change);
        writes.setRelease(writes.getPlain() + 1);
    }

    private void check(long from, long to) {
        for (int line = lineOf(from); startOf(line) < to; line++) {
            check(line);
        }
    }

    private void check(int line) {
        if (checksumOfLine(segment, line) != checksums[line]) {
            checkBetweenWrites(line);
        }
    }

    /** A difference proves nothing if another thread has written meanwhile. */
    private void checkBetweenWrites(int line) {
        while (true) {
            long writesBefore = writes.getAcquire();
            short expected = checksums[line];
            short found = checksumOfLine(segment, line);
            VarHandle.loadLoadFence();
            if (found == expected) {
                return;
            } else if (writesBefore % 2 == 0 && writesBefore == writes.getAcquire()) {
                throw damage(startOf(line), "the checksum %x, found %x".formatted(expected, found));
            }
            Thread.onSpinWait();
        }
    }

    private static CorruptException damage(long at, String expected) {
        var damage = new CorruptException("the disk has changed a spill file at byte " + at + ": expected " + expected);
        damageListener.accept(damage);
        return damage;
    }

    /** A whole line is summed without a loop, which was up to twice as slow. */
    private static short checksumOfLine(MemorySegment bytes, int line) {
        if (startOf(line + 1) > bytes.byteSize()) {
            return (short) checksum(bytes, startOf(line), bytes.byteSize());
        }
        long first = (long) line * LINE_WORDS;
        return (short) (sumOfFour(bytes, first, 0)
                + sumOfFour(bytes, first, 4)
                + sumOfFour(bytes, first, 8)
                + sumOfFour(bytes, first, 12));
    }

    private static int sumOfFour(MemorySegment bytes, long first, int at) {
        return term(at, bytes.getAtIndex(WORD, first + at))
                + term(at + 1, bytes.getAtIndex(WORD, first + at + 1))
                + term(at + 2, bytes.getAtIndex(WORD, first + at + 2))
                + term(at + 3, bytes.getAtIndex(WORD, first + at + 3));
    }

    /** The sum over the words that have a byte in that range. */
    private static int checksum(MemorySegment bytes, long from, long to) {
        long wholeWords = bytes.byteSize() >>> 3;
        long end = Math.min(wholeWords, (to + 7) >>> 3);
        int sum = 0;
        for (long index = from >>> 3; index < end; index++) {
            sum += term(index, bytes.getAtIndex(WORD, index));
        }
        long rest = 0;
        for (long at = wholeWords << 3; to > wholeWords << 3 && at < bytes.byteSize(); at++) {
            rest = rest << 8 | Byte.toUnsignedLong(bytes.get(ValueLayout.JAVA_BYTE, at));
        }
        return sum + term(wholeWords, rest);
    }

    /**
     * It is 0 for a word that is 0. One flipped bit always changes it, since the factors are odd and have no 16 equal bits in a row.
     * Other damage goes unnoticed in one line of 65,536.
     */
    private static int term(long index, long word) {
        return (int) (word * ((2 * (index & (LINE_WORDS - 1)) + 1) * 0x9E3779B97F4A7C15L) >>> 48);
    }

    private static int lineOf(long at) {
        return (int) (at >>> LINE_BITS);
    }

    private static long startOf(int line) {
        return (long) line << LINE_BITS;
    }
}
