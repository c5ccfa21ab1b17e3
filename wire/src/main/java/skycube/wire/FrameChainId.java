package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** Names a chain of frames: the leader's term, and how many chains it began before. Later chains compare greater. */
public record FrameChainId(long term, long serial) implements Comparable<FrameChainId> {
    public static final FrameChainId NONE = new FrameChainId(-1, 0);

    @Override
    public int compareTo(FrameChainId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(serial, other.serial);
    }

    public ByteWriter write(ByteWriter out) {
        return out.signed(term).varint(serial);
    }

    public static FrameChainId read(ByteReader in) {
        return new FrameChainId(in.signed(), in.varint());
    }
}
