package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/**
 * Writes the questions that count the records on which a selection's expressions fail. The selection's own parts cannot tell, since
 * a failure is a null in them. Each question has one row, and a count for each expression, which is named by its text.
 */
final class RecordFailureFinder {
    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final FailureRisk risk;
    private final List<JsonNode> where = new ArrayList<>();

    /** The terms of WHERE that can fail, as far as they have been counted. Nothing after them is worked out for a record that they reject. */
    private final List<JsonNode> passed = new ArrayList<>();

    private final List<JsonNode> counts = new ArrayList<>();

    private RecordFailureFinder(RecordsRead read) {
        this.read = read;
        syntax = read.syntax();
        risk = new FailureRisk(read);
        for (JsonNode term : read.records().filters()) {
            boolean canFail = risk.canFail(term);
            if (canFail) {
                countFailuresOf(term, Optional.empty());
            }
            (canFail ? passed : where).add(term);
        }
    }

    /** It is empty if nothing can fail, as in most selections. A listing's columns are left out, since only the listed records matter to them. */
    static List<String> questionsAbout(Selection selection, RecordsRead read) {
        var finder = new RecordFailureFinder(read);
        (selection.aggregates() ? selection.groups() : selection.order())
                .forEach(term -> finder.countFailuresOf(term, Optional.empty()));
        for (JsonNode call : selection.calls()) {
            finder.countFailuresOf(call.path("filter"), Optional.empty());
            Stream.of("children", "order_bys")
                    .forEach(inputs -> finder.countFailuresOf(call.get(inputs), member(call, "filter")));
        }
        return Stream.concat(finder.question().stream(), questionAboutJoins(read).stream())
                .toList();
    }

    /** A record on which a join's condition fails has no partner, so it is looked for before the joins. */
    private static Optional<String> questionAboutJoins(RecordsRead read) {
        Records records = read.records();
        if (records.joins().isEmpty()) {
            return Optional.empty();
        }
        var finder = new RecordFailureFinder(read.of(new Records(
                records.alias(), records.fields(), records.filters(), List.of(), List.of(), records.place())));
        finder.counts.clear();
        records.joins().forEach(join -> finder.countFailuresOf(join.node().path("condition"), Optional.empty()));
        return finder.question();
    }

    /** {@code try} takes no subquery, no {@code error} and no column of an outer query, so an expression with one is taken in pieces. */
    private void countFailuresOf(JsonNode tree, Optional<JsonNode> filter) {
        if (!risk.canFail(tree)) {
            return;
        }
        if (!Trees.isExpression(tree)
                || Trees.contains(
                        tree,
                        part -> Trees.isSubquery(part) || Trees.functionOf(part).equals("error"))
                || read.typeOf(tree).isEmpty()) {
            tree.forEach(child -> countFailuresOf(child, filter));
            return;
        }
        List<JsonNode> tests = Lists.concat(
                standingAlone(Lists.concat(passed, filter.stream().toList())),
                List.of(syntax.template("try([_0]) IS NULL", tree)));
        counts.add(aliased(
                with(syntax.template("count(*)"), "filter", allOf(tests)),
                syntax.printExpression(read.replacing(tree, column -> NodeFactory.columnRef(column.name())))));
    }

    /** Without those that refer to an outer query. */
    private List<JsonNode> standingAlone(List<JsonNode> terms) {
        return terms.stream().filter(term -> read.typeOf(term).isPresent()).toList();
    }

    private Optional<String> question() {
        if (counts.isEmpty()) {
            return Optional.empty();
        }
        JsonNode table = read.records()
                .joinedTo(
                        read.columns().table(read.records().alias()),
                        UnaryOperator.identity(),
                        UnaryOperator.identity());
        JsonNode select = with(NodeFactory.selectFrom(counts, table), "where_clause", allOf(standingAlone(where)));
        return Optional.of(syntax.print(
                rewrite(select, node -> Normalizer.isRecords(node) ? with(node, "schema_name", "") : null)));
    }
}
