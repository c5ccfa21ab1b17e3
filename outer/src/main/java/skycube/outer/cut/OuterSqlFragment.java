package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The outer SQL that stands for one query.
 *
 * @param query it is empty if the selection's part is the whole query
 * @param bounded writes the same with bounds, once all parts have been added
 * @param bounds one for each column of a whole selection, and otherwise none
 */
record OuterSqlFragment(
        Optional<JsonNode> query, Bounder bounded, List<ColumnBounds> bounds, CutQuery.Membership membership) {
    interface Bounder {
        /** @param subqueries gives the ends of a subquery's value */
        Optional<BoundedQuery> write(Function<JsonNode, Optional<Ends>> subqueries);
    }

    OuterSqlFragment(Optional<JsonNode> query, List<ColumnBounds> bounds, CutQuery.Membership membership) {
        this(query, _ -> Optional.empty(), bounds, membership);
    }

    /** See {@link CutQuery.Output}. */
    record ColumnBounds(CutQuery.Bounds kind, int partColumn) {
        static ColumnBounds of(CutQuery.Bounds kind) {
            return new ColumnBounds(kind, -1);
        }
    }
}
