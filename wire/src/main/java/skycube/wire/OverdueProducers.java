package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The silent producers that a site no longer waits for.
 *
 * @param sentBefore none of them has sent a record of this time or later
 */
public record OverdueProducers(int count, long sentBefore) {
    public static final OverdueProducers NONE = new OverdueProducers(0, 0);

    /** Whether that many silent producers can all be among these, and none has sent anything from that time on. */
    public boolean explain(int silentProducers, long from) {
        return silentProducers == 0 || (silentProducers <= count && sentBefore <= from);
    }

    void write(ByteWriter out) {
        out.varint(count).varint(Math.ceilDiv(sentBefore, 1_000));
    }

    static OverdueProducers read(ByteReader in) {
        return new OverdueProducers(in.below(Integer.MAX_VALUE), 1_000 * in.varint());
    }
}
