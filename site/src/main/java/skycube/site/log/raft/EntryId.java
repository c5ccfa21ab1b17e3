package skycube.site.log.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** An entry of the Raft log. Of two logs, the one whose last entry is greater is more up to date (Raft, 5.4.1). */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    public static final EntryId NONE = new EntryId(0, -1);

    static EntryId of(@Nullable TermIndex entry) {
        return entry == null ? NONE : new EntryId(entry.getTerm(), entry.getIndex());
    }

    public static EntryId read(ByteReader in) {
        return new EntryId(in.fixed(), in.fixed());
    }

    public void write(ByteWriter out) {
        out.fixed(term).fixed(index);
    }

    public boolean reaches(EntryId other) {
        return compareTo(other) >= 0;
    }

    EntryId max(EntryId other) {
        return reaches(other) ? this : other;
    }

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    @Override
    public String toString() {
        return "entry " + index + " of term " + term;
    }
}
