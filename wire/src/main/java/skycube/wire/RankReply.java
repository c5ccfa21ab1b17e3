package skycube.wire;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * A part of a site's reply to a {@link RankOrder}. Replies cross in frames, so both hubs store them with the window's totals.
 *
 * @param key the order's id, plus the number of the part
 */
public record RankReply(long key, boolean isLast, byte[] bytes) {
    /** The thinnest link carries that in an eighth of a second, so no other report waits long. */
    public static final int MAX_BYTES = 32_000;

    /** Comes unasked, and says that groups of the window cross without their histograms from now on. */
    public static final RankReply WITHOUT_HISTOGRAMS = new RankReply(RankOrder.START, true, new byte[0]);

    public static List<RankReply> partsOf(RankOrder order, byte[] reply) {
        int parts = Math.max(1, Math.ceilDiv(reply.length, MAX_BYTES));
        return IntStream.range(0, parts)
                .mapToObj(part -> new RankReply(
                        order.id() + part,
                        part == parts - 1,
                        Arrays.copyOfRange(reply, part * MAX_BYTES, Math.min(reply.length, (part + 1) * MAX_BYTES))))
                .toList();
    }

    /** The whole reply to that order, if all its parts are there. */
    public static Optional<byte[]> join(RankOrder order, Map<Long, RankReply> byKey) {
        var whole = new ByteWriter();
        for (long key = order.id(); byKey.get(key) instanceof RankReply part; key++) {
            whole.raw(part.bytes, 0, part.bytes.length);
            if (part.isLast) {
                return Optional.of(whole.toArray());
            }
        }
        return Optional.empty();
    }

    /** About what it takes of the heap. */
    public long heapBytes() {
        return 120L + bytes.length;
    }

    public ByteWriter write(ByteWriter out) {
        return out.fixed(key).flag(isLast).bytes(bytes);
    }

    public static RankReply read(ByteReader in) {
        return new RankReply(in.fixed(), in.flag(), in.bytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RankReply reply
                && key == reply.key
                && isLast == reply.isLast
                && Arrays.equals(bytes, reply.bytes);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(key);
    }
}
