package skycube.formats.pattern;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Up to three characters, which are searched for eight bytes at a time. Each field has one of them in every byte. */
public record StopCharacters(boolean areFew, long first, long second, long third) {
    /** Stands for a larger set, and skips nothing. */
    static final StopCharacters ANY = new StopCharacters(false, 0, 0, 0);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    /** An empty set stands for the zero byte, since stopping early is always allowed. */
    public static StopCharacters of(IntPredicate isStop) {
        long[] stops = IntStream.range(0, Step.END)
                .filter(isStop)
                .mapToLong(each -> each * EACH_BYTE)
                .toArray();
        return switch (stops.length) {
            case 0 -> new StopCharacters(true, 0, 0, 0);
            case 1, 2, 3 -> new StopCharacters(true, stops[0], stops[stops.length / 2], stops[stops.length - 1]);
            default -> ANY;
        };
    }

    /** Returns a place up to {@code last}, before which none of the characters stands. It may stop short of the next. */
    public int skip(byte[] text, int from, int last) {
        int at = from;
        for (; areFew && at <= last - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORDS.get(text, at);
            long found = (zeros(word ^ first) | zeros(word ^ second) | zeros(word ^ third)) & (EACH_BYTE << 7);
            if (found != 0) {
                return at + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
        return at;
    }

    /** Sets the high bit of the first byte that is zero. Borrows spoil only the later bytes. */
    private static long zeros(long word) {
        return (word - EACH_BYTE) & ~word;
    }
}
