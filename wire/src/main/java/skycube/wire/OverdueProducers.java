package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The silent producers that a site no longer waits for.
 *
 * @param sentBefore none of them has sent a record of this time or later
 * @param sealedBefore it says nothing of later seals, which may have passed over as many other producers
 */
public record OverdueProducers(int count, long sentBefore, long sealedBefore) {
    public static final OverdueProducers NONE = new OverdueProducers(0, 0, 0);

    public OverdueProducers asOf(long seal) {
        return count == 0 ? NONE : new OverdueProducers(count, sentBefore, seal);
    }

    /** Whether the silent producers of a window with that end are all among these, and none has sent anything from that time on. */
    public boolean explain(int silentProducers, long windowEnd, long from) {
        return silentProducers == 0 || (silentProducers <= count && windowEnd <= sealedBefore && sentBefore <= from);
    }

    void write(ByteWriter out) {
        out.varint(count).varint(Math.ceilDiv(sentBefore, 1_000)).varint(sealedBefore / 1_000);
    }

    static OverdueProducers read(ByteReader in) {
        return new OverdueProducers(in.below(Integer.MAX_VALUE), 1_000 * in.varint(), 1_000 * in.varint());
    }
}
