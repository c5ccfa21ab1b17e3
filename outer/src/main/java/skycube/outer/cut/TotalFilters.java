package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.member;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.outer.cut.ColumnLineage.Select;
import skycube.outer.tree.Trees;

/** Collects the filters under which a query's totals can be empty although their row exists, and their window has records. */
final class TotalFilters {
    private final boolean readsRecordsOnce;
    private final List<List<JsonNode>> filters = new ArrayList<>();

    TotalFilters(JsonNode query) {
        var reads = new ArrayList<JsonNode>();
        Trees.visit(
                query, node -> Optional.of(node).filter(Normalizer::isRecords).ifPresent(reads::add));
        readsRecordsOnce = reads.size() == 1;
    }

    /** The test of a CASE that gives 0 or null unless that one test holds. */
    static Optional<JsonNode> soleTestOf(JsonNode node) {
        JsonNode otherwise = node.path("else_expr");
        boolean isFilter = is(node, "CASE_EXPR")
                && node.get("case_checks").size() == 1
                && is(otherwise, "VALUE_CONSTANT")
                && (otherwise.at("/value/is_null").asBoolean()
                        || otherwise.at("/value/value").asText().equals("0"));
        return isFilter ? Optional.of(node.at("/case_checks/0/when_expr")) : Optional.empty();
    }

    /** The tests that a row must all pass to count in that total. Without GROUP BY, its SELECT is one of them. */
    List<JsonNode> note(JsonNode total, Select select) {
        var tests = new ArrayList<JsonNode>();
        boolean countsTruths = Trees.lower(total.get("function_name").asText()).matches("count_?if");
        Stream.concat(
                        member(total, isWindow(total) ? "filter_expr" : "filter").stream(),
                        childrenOf(total).stream()
                                .flatMap(value -> countsTruths ? Stream.of(value) : soleTestOf(value).stream()))
                .forEach(test -> tests.addAll(Trees.conjuncts(test)));
        JsonNode from = select.node().path("from_table");
        if (select.groups().filter(List::isEmpty).isPresent() && !(readsRecordsOnce && Normalizer.isRecords(from))) {
            tests.add(select.node());
        }
        if (!tests.isEmpty()
                && filters.stream().noneMatch(known -> Trees.hasAll(known, tests) && Trees.hasAll(tests, known))) {
            filters.add(tests);
        }
        return tests;
    }

    /** Each says, by its tests, whether a total is empty: one for each filter that was noted, and one for all together. */
    List<Predicate<List<JsonNode>>> cases() {
        var cases = new ArrayList<Predicate<List<JsonNode>>>();
        filters.forEach(filter -> cases.add(tests -> Trees.hasAll(tests, filter)));
        if (filters.size() > 1) {
            cases.add(tests -> !tests.isEmpty());
        }
        return cases;
    }
}
