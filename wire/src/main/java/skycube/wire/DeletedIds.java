package skycube.wire;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;

/**
 * Says that every definition with an id from {@code first} to {@code last}, inclusive, has been deleted. It replaces their
 * tombstones. A hub numbers the definitions of one run consecutively, so it can join neighbouring ranges, and they stay few.
 *
 * <pre>
 * first:8 last-first
 * </pre>
 */
public record DeletedIds(long first, long last) implements Catalog.Entry {
    public static DeletedIds of(QueryDefinition definition) {
        return new DeletedIds(definition.id(), definition.id());
    }

    @Override
    public void write(ByteWriter out) {
        out.fixed(first).varint(last - first);
    }

    public static DeletedIds read(ByteReader in) {
        long first = in.fixed();
        long more = in.varint();
        if (more < 0 || first + more < first) {
            throw new CorruptException("a range of deleted ids ends before it begins");
        }
        return new DeletedIds(first, first + more);
    }
}
