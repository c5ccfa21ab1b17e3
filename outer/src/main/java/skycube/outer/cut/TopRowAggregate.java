package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.member;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Formula;
import skycube.cube.FormulaOperator;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/**
 * An aggregate over all records that picks one of many values: {@code arg_max}, {@code arg_min} or {@code mode}. That
 * value is the first row of a top list, so only the values that could be first cross the links. Calls with one
 * {@link RecordRanking} have lists that are grouped alike, so a tie goes to the same record in all of them: the one with the least values.
 *
 * @param groups the values of all those calls
 * @param sorts what the top list is ordered by
 * @param conditions what a record must pass to count
 */
record TopRowAggregate(JsonNode value, List<JsonNode> groups, List<JsonNode> sorts, List<JsonNode> conditions) {
    private static final double MOST_WEIGHT = 0x1p60;

    /** @param call one of the calls, which are the aggregates of a selection without groups */
    static Optional<TopRowAggregate> of(JsonNode call, List<JsonNode> calls, RecordsRead read) {
        var groups = new ArrayList<JsonNode>();
        for (JsonNode other : RecordRanking.callsRankedLike(call, calls)) {
            if (!(alone(other, read).orElse(null) instanceof TopRowAggregate pick)) {
                return Optional.empty();
            }
            if (groups.stream().noneMatch(group -> Trees.same(group, pick.value))) {
                groups.add(pick.value);
            }
        }
        return alone(call, read)
                .filter(_ ->
                        read.columnsIn(NodeFactory.array(groups)).stream().anyMatch(RecordColumns::canHaveManyValues))
                .map(pick -> new TopRowAggregate(pick.value, groups, pick.sorts, pick.conditions));
    }

    private static Optional<TopRowAggregate> alone(JsonNode call, RecordsRead read) {
        DuckDbSyntaxService syntax = read.syntax();
        List<JsonNode> arguments = childrenOf(call);
        if (arguments.isEmpty()
                || call.get("distinct").asBoolean()
                || call.get("export_state").asBoolean()
                || !call.at("/order_bys/orders").isEmpty()
                || !read.records().joins().isEmpty()
                || !read.usesRecords(arguments.getFirst())
                || contains(call, node -> is(node, "COLLATE"))
                || !read.needsOnlyTheRecord(call)) {
            return Optional.empty();
        }
        JsonNode value = arguments.getFirst();
        Optional<List<JsonNode>> sorts = switch (functionOf(call) + "/" + arguments.size()) {
            case "arg_max/2", "argmax/2", "max_by/2" -> Optional.of(byExtreme(arguments.getLast(), true, read));
            case "arg_min/2", "argmin/2", "min_by/2" -> Optional.of(byExtreme(arguments.getLast(), false, read));
            case "mode/1" -> Optional.of(List.of(sort(syntax.template("count(*)"), true)));
            default -> Optional.empty();
        };
        List<JsonNode> conditions = Stream.concat(
                        member(call, "filter").stream(),
                        arguments.stream().limit(1).map(argument -> syntax.template("_0 IS NOT NULL", argument)))
                .toList();
        return sorts.map(known -> new TopRowAggregate(value, List.of(value), known, conditions));
    }

    private static List<JsonNode> byExtreme(JsonNode rank, boolean isGreatest, RecordsRead read) {
        JsonNode exact = sort(read.syntax().template(isGreatest ? "max(_0)" : "min(_0)", rank), isGreatest);
        // A question may be about a span of which only the roll-up is left. That has the extremes of columns, but no
        // formulas.
        boolean isStanding = read.span().equals(RecordPredicate.Times.ALL);
        return FormulaBinder.exact(rank, read)
                .filter(formula -> formula.columns().anyMatch(RecordColumns::canHaveManyValues))
                .filter(formula -> isStanding || !(formula instanceof Formula.Input))
                .filter(formula -> formula.range().low() >= 0 && (formula.isDouble() || !isGreatest))
                .flatMap(formula -> weightOf(formula, isGreatest))
                .map(weight -> List.of(sort(FormulaAggregate.extreme(weight, true, RecordPredicate.TRUE), true), exact))
                .orElse(List.of(exact));
    }

    /**
     * Sites withhold a group only if its maximum of an integer is several times less than the first row's. So this gives an integer that is
     * in proportion to the rank, or to its reciprocal. It keeps the rank's order, and the rank itself breaks its ties.
     */
    private static Optional<Formula> weightOf(Formula rank, boolean isGreatest) {
        Formula real = rank.isDouble() ? rank : FormulaOperator.TO_DOUBLE.of(rank);
        double least = rank.range().least();
        Optional<Formula> weight = isGreatest
                ? FormulaOperator.MULTIPLY.tryOn(
                        real,
                        new Formula.Real(
                                MOST_WEIGHT / Math.max(least, rank.range().high())))
                : FormulaOperator.ADD
                        .tryOn(real, new Formula.Real(least))
                        .flatMap(divisor ->
                                FormulaOperator.DIVIDE.tryOn(new Formula.Real(MOST_WEIGHT * least), divisor));
        return weight.flatMap(FormulaOperator.TO_INTEGER::tryOn);
    }

    private static JsonNode sort(JsonNode value, boolean isDescending) {
        return with(ascending(value), "type", isDescending ? "DESCENDING" : "ASCENDING");
    }

    /** The top list of one row, which has none where the aggregate is null. */
    Selection asTopList(RecordsRelation.Records records, DuckDbSyntaxService syntax) {
        JsonNode firstRow = syntax.parse(IntStream.range(0, groups.size())
                .mapToObj(place -> "g" + place)
                .collect(Collectors.joining(", ", "SELECT 1 GROUP BY ", " LIMIT 1")));
        // Nulls sort last, so the first row has one only if all have. A HAVING would say the same, but would hinder the
        // pruning.
        JsonNode picked = syntax.template(
                "CASE WHEN _0 IS NOT NULL THEN _1 END", sorts.getFirst().get("expression"), value);
        return new Selection(
                records.filteredBy(conditions.stream()
                        .flatMap(test -> Trees.conjuncts(test).stream())
                        .toList()),
                true,
                List.of(new Field("", "picked", picked)),
                groups,
                firstRow.get("group_sets"),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                sorts,
                Trees.limitOf(firstRow),
                List.of());
    }
}
