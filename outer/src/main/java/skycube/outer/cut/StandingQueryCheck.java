package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.Trees.findOwn;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.visitOwn;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.UnsupportedQueryException;

/** Refuses what only a one-time question may do. */
final class StandingQueryCheck {
    private StandingQueryCheck() {}

    static void check(Selection selection) {
        if (!selection.aggregates()) {
            throw new UnsupportedQueryException(
                    selection.records().place(),
                    "a standing query cannot list records. Count them here, and ask for the lines with POST /v1/sql when you need them");
        }
        var overRecords = new ArrayList<>(Lists.concat(selection.records().filters(), selection.groups()));
        selection
                .records()
                .joins()
                .forEach(join -> member(join.node(), "condition").ifPresent(overRecords::add));
        selection
                .expressions()
                .forEach(tree -> visitOwn(tree, node -> {
                    if (Builtins.isAggregate(node)) {
                        overRecords.add(node);
                    }
                }));
        findOwn(array(overRecords), StandingQueryCheck::isNow).ifPresent(now -> {
            throw new UnsupportedQueryException(
                    now,
                    "now() under an aggregation differs for each window, which sites cannot total in advance. Leave it out, and set the query's \"window\" to the time that you want to look back");
        });
    }

    private static boolean isNow(JsonNode node) {
        return node.at("/subquery/node/from_table/table_name").asText().equals(CutQuery.NOW_TABLE);
    }
}
