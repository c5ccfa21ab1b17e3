package skycube.wire;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;

/**
 * How a standing query beyond the sites' dialect is run. It is made once, when the query is added, so that both hubs and all
 * later releases total the same parts.
 *
 * @param parts texts in the sites' dialect
 * @param hasOuterSql false if the only part's answers are the query's
 * @param description the outer SQL and the columns, which only the layer above the hub reads
 * @param lookups the {@linkplain LookupPiece#upload uploads} that the outer SQL reads
 */
public record StoredQueryDecomposition(
        List<String> parts, boolean hasOuterSql, String description, List<Long> lookups) {
    public static final int MAX_PARTS = 16;

    void write(ByteWriter out) {
        out.list(parts, out::text).flag(hasOuterSql).text(description).list(lookups, out::fixed);
    }

    static StoredQueryDecomposition read(ByteReader in) {
        var cut = new StoredQueryDecomposition(in.list(MAX_PARTS, in::text), in.flag(), in.text(), in.list(in::fixed));
        if (cut.parts.isEmpty()) {
            throw new CorruptException("a standing query has no part");
        }
        return cut;
    }
}
