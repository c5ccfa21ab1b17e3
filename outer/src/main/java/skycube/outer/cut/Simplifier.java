package skycube.outer.cut;

import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/** Rewrites an aggregation into one with the same rows, in which less stands between its groups and its LIMIT. */
record Simplifier(DuckDbSyntaxService syntax) {
    Selection simplify(Selection written) {
        if (!written.aggregates()
                || !written.hasPlainGroups()
                || written.groups().isEmpty()
                || written.has(Trees::isUnnest)) {
            return written;
        }
        Selection ranked = new RankingWindowFunctions(syntax, withoutNeedlessDistinct(written)).asOrderAndLimit();
        return ranked.limit().isPresent() ? withKeyTestsInWhere(ranked) : ranked;
    }

    /** Rows that show all their group's terms are distinct anyway. */
    private static Selection withoutNeedlessDistinct(Selection selection) {
        boolean showsAllTerms = selection.groups().stream()
                .allMatch(group -> selection.items().stream().anyMatch(item -> same(item.value(), group)));
        return selection.withConditions(
                selection.having(),
                selection.qualify(),
                selection
                        .distinct()
                        .filter(distinct -> !showsAllTerms
                                || !distinct.get("distinct_on_targets").isEmpty()));
    }

    /** A test of a group's terms alone is one of each of its records, which the sites can make. */
    private static Selection withKeyTestsInWhere(Selection selection) {
        Map<Boolean, List<JsonNode>> terms =
                selection.having().stream().collect(Collectors.partitioningBy(BoundsSqlWriter::isOfKeysOnly));
        return selection
                .withConditions(terms.getOrDefault(false, List.of()), selection.qualify(), selection.distinct())
                .over(selection.records().filteredBy(terms.getOrDefault(true, List.of())), selection.groups());
    }
}
