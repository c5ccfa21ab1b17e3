package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** Names a chain of frames: the leader's term, and how many chains it began before. Later chains compare greater. */
public record Chain(long term, long serial) implements Comparable<Chain> {
    public static final Chain NONE = new Chain(-1, 0);

    @Override
    public int compareTo(Chain other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(serial, other.serial);
    }

    public ByteWriter write(ByteWriter out) {
        return out.signed(term).varint(serial);
    }

    public static Chain read(ByteReader in) {
        return new Chain(in.signed(), in.varint());
    }
}
