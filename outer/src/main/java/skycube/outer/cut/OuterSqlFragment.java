package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/**
 * The outer SQL that stands for one selection.
 *
 * @param query it is empty if the selection's part is the whole query
 * @param bounded see {@link CutQuery#boundedOuter}
 * @param bounds one for each column of a whole query, and otherwise none
 */
record OuterSqlFragment(
        Optional<JsonNode> query,
        Optional<JsonNode> bounded,
        List<ColumnBounds> bounds,
        CutQuery.Membership membership) {
    OuterSqlFragment(Optional<JsonNode> query, List<ColumnBounds> bounds, CutQuery.Membership membership) {
        this(query, Optional.empty(), bounds, membership);
    }

    /** See {@link CutQuery.Output}. */
    record ColumnBounds(CutQuery.Bounds kind, int partColumn, int endsColumn) {
        static ColumnBounds of(CutQuery.Bounds kind) {
            return new ColumnBounds(kind, -1, -1);
        }
    }
}
