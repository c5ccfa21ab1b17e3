package skycube.wire;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Digest;

/**
 * How a standing query beyond the sites' dialect is run. It is made once, when the query is added, so that both hubs and all
 * later releases total the same parts.
 *
 * @param parts texts in the sites' dialect
 * @param hasOuterSql false if the only part's answers are the query's
 * @param description the outer SQL and the columns, which only the layer above the hub reads
 * @param lookups the {@linkplain LookupPiece#upload uploads} that the outer SQL reads
 * @param sources the ids of the queries whose answers it reads. It has either those or parts, and the bytes have them only if it has no part
 */
public record StoredQueryDecomposition(
        List<String> parts, boolean hasOuterSql, String description, List<Long> lookups, List<Long> sources) {
    public static final int MAX_PARTS = 16;

    /** For a query over the records. */
    public StoredQueryDecomposition(List<String> parts, boolean hasOuterSql, String description, List<Long> lookups) {
        this(parts, hasOuterSql, description, lookups, List.of());
    }

    void write(ByteWriter out) {
        out.list(parts, out::text).flag(hasOuterSql).text(description).list(lookups, out::fixed);
        if (parts.isEmpty()) {
            out.list(sources, out::fixed);
        }
    }

    static StoredQueryDecomposition read(ByteReader in) {
        List<String> parts = in.list(MAX_PARTS, in::text);
        var cut = new StoredQueryDecomposition(
                parts,
                in.flag(),
                in.text(),
                in.list(in::fixed),
                parts.isEmpty() ? in.list(MAX_PARTS, in::fixed) : List.of());
        if (parts.isEmpty() && cut.sources.isEmpty()) {
            throw new CorruptException("a standing query has no part and no source");
        }
        return cut;
    }

    /** It is equal for queries whose outer SQL gives the same rows for a window, and names those rows on a hub's disk. */
    public long fingerprint() {
        return Digest.of(parts + description + lookups);
    }
}
