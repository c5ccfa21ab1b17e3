package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/**
 * The outer SQL that stands for one selection.
 *
 * @param query it is empty if the selection's part is the whole query
 * @param bounded see {@link Cut#boundedOuter}
 * @param bounds one for each column of a whole query, and otherwise none
 */
record Replacement(
        Optional<JsonNode> query, Optional<JsonNode> bounded, List<ColumnBounds> bounds, Cut.Membership membership) {
    Replacement(Optional<JsonNode> query, List<ColumnBounds> bounds, Cut.Membership membership) {
        this(query, Optional.empty(), bounds, membership);
    }

    /** See {@link Cut.Output}. */
    record ColumnBounds(Cut.Bounds kind, int partColumn, int endsColumn) {
        static ColumnBounds of(Cut.Bounds kind) {
            return new ColumnBounds(kind, -1, -1);
        }
    }
}
