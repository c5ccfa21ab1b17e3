package skycube.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.GroupKey;

/**
 * One round of a <em>rank search</em>, as a hub orders it of one site. The search finds the exact percentiles of all the groups of a
 * sealed window, without their histograms. Each percentile of each group is a <em>slot</em>. Slots go by their place in the order of
 * the groups' keys, which both ends know, so no name crosses.
 *
 * <ol>
 *   <li>The first order names the {@link Target}s. The site replies with the rough size of its own percentile in each slot.
 *   <li>The second gives each slot a centre, around which its {@link ValueInterval} is cut into pieces. The site counts its values in each.
 *   <li>Each further one names the piece that holds the rank, which is cut again. A site that has nothing in it leaves the slot. One
 *       that alone has the last few values is told the rank among them, and replies with the value.
 * </ol>
 *
 * An order's {@link #id} is a digest of it and of all the earlier ones. A {@link RankReply} depends on nothing else but the site's
 * records, so any leader can give it, and any hub can use it. {@link skycube.wire.codec.RankCodec} has the bytes of the later rounds.
 */
public final class RankOrder {
    /** Both ends treat a window with up to this many groups by its histograms. */
    public static final int FEW_GROUPS = 256;

    /** What the first order comes after. */
    public static final long START = 0;

    private static final int MAX_TARGETS = 128;

    /** @param fraction from 0 to 1, counted from the least value. It only guides the search, so it need not be exact */
    public record Target(int distribution, float fraction) {
        public long rankAmong(long values) {
            return Math.clamp((long) Math.ceil((double) fraction * values), 1, values);
        }
    }

    private final long after;
    private final byte[] bytes;
    private final long id;

    /** @param after the id of the order before it */
    public RankOrder(long after, byte[] bytes) {
        this.after = after;
        this.bytes = bytes;
        id = Digest.of(write(new ByteWriter()).toArray());
    }

    public static RankOrder first(List<Target> targets) {
        var out = new ByteWriter();
        out.list(targets, one -> out.varint(one.distribution).varint(Float.floatToIntBits(one.fraction)));
        return new RankOrder(START, out.toArray());
    }

    /** It must be a first order. */
    public List<Target> targets() {
        var in = new ByteReader(bytes);
        return in.list(
                MAX_TARGETS,
                () -> new Target(in.below(MAX_TARGETS), Float.intBitsToFloat(in.below(Integer.MAX_VALUE))));
    }

    /** The sum of these over a site's slots ends its first reply, and shows that both ends mean the same ones. */
    public static long checksumOf(int keyHash, int target, long values) {
        long mixed = (keyHash * 0x9e3779b97f4a7c15L + values) * 0xbf58476d1ce4e5b9L + target;
        return (mixed ^ mixed >>> 31) * 0x94d049bb133111ebL;
    }

    public static int hashOf(byte[] groupKey) {
        return new GroupKey(groupKey).hashCode();
    }

    public long id() {
        return id;
    }

    public long after() {
        return after;
    }

    /** Not a copy: do not write to it. */
    public byte[] bytes() {
        return bytes;
    }

    ByteWriter write(ByteWriter out) {
        return out.fixed(after).bytes(bytes);
    }

    static RankOrder read(ByteReader in) {
        return new RankOrder(in.fixed(), in.bytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RankOrder order && id == order.id;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(id);
    }
}
