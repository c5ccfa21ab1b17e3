package skycube.site.log.raft;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** How far a node has got: the newest term that it knows of, and the last entry of its log. */
public record Mark(long term, EntryId last) {
    public static final Mark NONE = new Mark(0, EntryId.NONE);

    public static Mark read(ByteReader in) {
        return new Mark(in.fixed(), EntryId.read(in));
    }

    public void write(ByteWriter out) {
        last.write(out.fixed(term));
    }

    public Mark max(Mark other) {
        return new Mark(Math.max(term, other.term), last.max(other.last));
    }
}
