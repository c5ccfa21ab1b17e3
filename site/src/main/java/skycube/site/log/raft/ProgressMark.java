package skycube.site.log.raft;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** How far a node has got: the newest term that it knows of, and the last entry of its log. */
public record ProgressMark(long term, EntryId last) {
    public static final ProgressMark NONE = new ProgressMark(0, EntryId.NONE);

    public static ProgressMark read(ByteReader in) {
        return new ProgressMark(in.fixed(), EntryId.read(in));
    }

    public void write(ByteWriter out) {
        last.write(out.fixed(term));
    }

    public ProgressMark max(ProgressMark other) {
        return new ProgressMark(Math.max(term, other.term), last.max(other.last));
    }
}
