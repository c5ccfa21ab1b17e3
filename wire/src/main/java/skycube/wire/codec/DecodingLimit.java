package skycube.wire.codec;

import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * What decoding one frame may take of one machine. It is no part of the format: a frame that is over it counts as damaged.
 *
 * @param maxWork in units of about a byte of memory
 * @param millis a clock of the time that the calling thread has spent computing
 * @param hasRoomAfter is asked again and again, with the work so far, whether the machine has the memory to go on
 */
public record DecodingLimit(long maxWork, long maxMillis, LongSupplier millis, LongPredicate hasRoomAfter) {
    /** Only what the format itself allows. */
    public static final DecodingLimit NONE = new DecodingLimit(RangeCoder.MAX_WORK, Long.MAX_VALUE, () -> 0, _ -> true);
}
