package skycube.outer.cut;

import static java.util.stream.Collectors.joining;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isUnnest;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.modifier;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.texts;
import static skycube.outer.tree.Trees.visit;
import static skycube.outer.tree.Trees.visitOwn;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.outer.cut.ColumnLineage.Input;
import skycube.outer.cut.ColumnLineage.Select;
import skycube.outer.cut.SourceColumn.Role;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Finds out how a derived query reads one source: which windows it needs, and whether their rows may be merged beforehand. They may if each
 * read goes straight into an aggregation that takes only sums, minima and maxima of the source's values, and uses a window's time only
 * in comparisons with constants. An instance is used once.
 */
final class SourceUseFinder {
    /** The members that mark a column of a stand-in, with its place and the number of its read. */
    private static final String PLACE = "source_place";

    private static final String READ = "source_read";

    private final DuckDbSyntaxService syntax;
    private final ColumnLineage lineage;
    private final SourceTable table;
    private final List<JsonNode> standIns;

    /** By read, the terms of WHERE that test nothing but a window's time. */
    private final Map<Integer, List<JsonNode>> timeTerms = new TreeMap<>();

    private final List<JsonNode> timeTests = new ArrayList<>();
    private final Map<Integer, OutputMergeRule> merges = new TreeMap<>();
    private final Set<Integer> mergedReads = new HashSet<>();
    private final Set<Integer> groupedKeys = new TreeSet<>();

    SourceUseFinder(DuckDbSyntaxService syntax, SourceTable table, List<JsonNode> standIns) {
        this.syntax = syntax;
        this.table = table;
        this.standIns = standIns;
        lineage = new ColumnLineage(syntax);
        places().forEach(groupedKeys::add);
    }

    /** @param query it has the stand-ins */
    DerivedCut.Source find(String name, JsonNode query, String now) {
        visit(query, node -> {
            if (is(node, "SELECT_NODE")) {
                examine(lineage.selectOf(node));
            }
        });
        boolean canMerge = mergedReads.size() == standIns.size();
        return new DerivedCut.Source(
                table.query(),
                name,
                table.layout(),
                places().filter(place -> canMerge ? merges.containsKey(place) : mayRead(query, place))
                        .toList(),
                canMerge
                        ? places().map(place -> merges.getOrDefault(place, OutputMergeRule.NONE))
                                .toList()
                        : List.of(),
                canMerge ? List.copyOf(groupedKeys) : List.of(),
                canMerge && is(query, "SELECT_NODE") ? summedOutputs(lineage.selectOf(query)) : List.of(),
                bands(now),
                table.seenMillis(),
                table.anchor());
    }

    private List<Integer> summedOutputs(Select select) {
        List<JsonNode> outputs = Field.values(select.items());
        boolean listsAllGroups = standIns.size() == 1
                && mergeableRead(select).isPresent()
                && select.having().isEmpty()
                && select.node().get("modifiers").valueStream().allMatch(one -> is(one, "ORDER_MODIFIER"));
        return IntStream.range(0, listsAllGroups ? outputs.size() : 0)
                .filter(place -> !isWindow(outputs.get(place))
                        && functionOf(outputs.get(place)).equals("sum"))
                .filter(place -> !contains(spelledOut(outputs.get(place), select), node -> roleOf(node) == Role.VALUE))
                .boxed()
                .toList();
    }

    private Stream<Integer> places() {
        return IntStream.range(0, table.layout().size()).boxed();
    }

    private boolean mayRead(JsonNode query, int value) {
        Set<String> names = table.layout().stream()
                .filter(column -> column.valuePlace() == value)
                .map(column -> lower(column.name()))
                .collect(Collectors.toSet());
        return table.layout().get(value).belongsToQuery()
                && contains(
                        rewrite(query, node -> standIns.contains(node) ? noTable() : null),
                        node -> is(node, "STAR")
                                || is(node, "POSITIONAL_REFERENCE")
                                || !node.path("column_name_alias").isEmpty()
                                || node.path("ref_type").asText().equals("NATURAL")
                                || Stream.concat(namesOf(node).stream(), texts(node.path("using_columns")).stream())
                                        .anyMatch(name -> names.contains(lower(name))));
    }

    private void examine(Select select) {
        for (JsonNode written : select.where()) {
            JsonNode term = spelledOut(written, select);
            if (Constant.isConstant(withoutTimeTests(term))
                    && Trees.find(term, node -> node.has(READ)).orElse(null) instanceof JsonNode column
                    && !contains(term, node -> node.has(READ) && !node.get(READ).equals(column.get(READ)))) {
                timeTerms
                        .computeIfAbsent(column.get(READ).asInt(), _ -> new ArrayList<>())
                        .add(term);
            }
        }
        select.groups()
                .ifPresent(groups -> mergeableRead(select).ifPresent(read -> {
                    List<JsonNode> spelled = groups.stream()
                            .map(group -> spelledOut(group, select))
                            .toList();
                    var calls = new ArrayList<JsonNode>();
                    visitOwn(
                            array(Stream.of(Field.values(select.items()), select.having(), select.sorts())
                                    .flatMap(List::stream)
                                    .toList()),
                            node -> Optional.of(node)
                                    .filter(Builtins::isAggregate)
                                    .ifPresent(calls::add));
                    if (select.knowsAllItems()
                            && modifier(select.node(), "DISTINCT_MODIFIER")
                                    .map(on -> on.get("distinct_on_targets").isEmpty())
                                    .orElse(true)
                            && spelled.stream().allMatch(this::isSameInBand)
                            && calls.stream().allMatch(call -> canMerge(spelledOut(call, select)))) {
                        mergedReads.add(read);
                        groupedKeys.removeIf(key ->
                                select.node().get("group_sets").size() > 1
                                        || spelled.stream()
                                                .noneMatch(group ->
                                                        group.path(PLACE).asInt(-1) == key));
                    }
                }));
    }

    /** The number of the only read under that SELECT, if all the filters and joins on its way treat a key's rows in a band alike. */
    private Optional<Integer> mergeableRead(Select select) {
        JsonNode from = select.node().get("from_table");
        List<JsonNode> tables =
                ColumnLineage.tablesOf(from).filter(ColumnLineage::readsRecords).toList();
        JsonNode inner = tables.size() == 1 && isKept(tables.getFirst(), from)
                ? tables.getFirst().at("/subquery/node")
                : noTable();
        // A lateral table may compute from the source's values.
        boolean areOthersPlain = ColumnLineage.tablesOf(from)
                .allMatch(one -> lineage.asLateral(one).isEmpty()
                        && syntax.columnsOf(one).isPresent());
        return (standIns.contains(inner)
                        ? Optional.of(standIns.indexOf(inner))
                        : isRowByRow(inner) ? mergeableRead(lineage.selectOf(inner)) : Optional.<Integer>empty())
                .filter(_ -> areOthersPlain
                        && Lists.concat(select.joinConditions(), select.where()).stream()
                                .allMatch(test -> isSameInBand(spelledOut(test, select))));
    }

    /** Whether a row of the FROM clause always has a row of that table, and does not depend on its other rows. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isKept(JsonNode table, JsonNode from) {
        String type = from.path("join_type").asText();
        return from == table
                || (from.path("ref_type").asText().matches("REGULAR|CROSS|NATURAL")
                        && ((type.matches("INNER|LEFT|SEMI|ANTI") && isKept(table, from.get("left")))
                                || (type.matches("INNER|RIGHT") && isKept(table, from.get("right")))));
    }

    private static boolean isRowByRow(JsonNode query) {
        return is(query, "SELECT_NODE")
                && !RecordQueryFinder.aggregates(query)
                && query.get("modifiers").isEmpty()
                && !query.hasNonNull("qualify")
                && !containsOwn(query.get("select_list"), node -> isWindow(node) || isUnnest(node));
    }

    /** That expression of that SELECT, in terms of the stand-ins' columns as far as it comes from them row by row. */
    private JsonNode spelledOut(JsonNode expression, Select select) {
        return syntax.counted(rewrite(expression, node -> {
            if (!(lineage.inputOf(node).orElse(null) instanceof Input input)
                    || input.definitions().size() != 1
                    || !isKept(input.table(), select.node().get("from_table"))) {
                return null;
            }
            ColumnLineage.Definition definition = input.definitions().getFirst();
            int read = standIns.indexOf(definition.select().node());
            if (read < 0) {
                return isRowByRow(definition.select().node())
                        ? spelledOut(definition.value(), definition.select())
                        : null;
            }
            SourceColumn column = table.layout().get(input.place());
            return column.role() == Role.STATE
                    ? definition.value()
                    : with(columnRef(column.name()), READ, String.valueOf(read)).put(PLACE, column.valuePlace());
        }));
    }

    /** Whether it is the same for all rows that have equal keys and lie in one band. Those keys are noted. */
    private boolean isSameInBand(JsonNode spelled) {
        JsonNode rest = rewrite(withoutTimeTests(spelled), node -> {
            if (roleOf(node) == Role.KEY) {
                merges.put(node.get(PLACE).asInt(), OutputMergeRule.KEY);
                return integer(0);
            }
            return lineage.inputOf(node)
                    .filter(Input::isOfLookup)
                    .map(_ -> integer(0))
                    .orElse(null);
        });
        return !contains(rest, node -> node.has(PLACE) || lineage.inputOf(node).isPresent())
                && !containsOwn(
                        rest, node -> is(node, "COLUMN_REF") || is(node, "STAR") || is(node, "POSITIONAL_REFERENCE"));
    }

    private boolean canMerge(JsonNode call) {
        String name = functionOf(call);
        boolean isDistinct = call.get("distinct").asBoolean();
        if (!member(call, "filter").stream().allMatch(this::isSameInBand)
                || !call.at("/order_bys/orders").isEmpty()) {
            return false;
        }
        return ((name.matches("min|max|bool_(and|or)") || (isDistinct && name.equals("count")))
                        && childrenOf(call).size() == 1
                        && isSameInBand(call.get("children")))
                || (name.matches("sum|min|max")
                        && !isDistinct
                        && childrenOf(call).size() == 1
                        && canMerge(
                                childrenOf(call).getFirst(), OutputMergeRule.valueOf(name.toUpperCase(Locale.ROOT))));
    }

    /** A sum of doubles depends on its order, so the hubs could differ. */
    private boolean canMerge(JsonNode value, OutputMergeRule merge) {
        if (is(value, "CASE_EXPR")) {
            return canMerge(value.get("else_expr"), merge)
                    && value.get("case_checks")
                            .valueStream()
                            .allMatch(check ->
                                    isSameInBand(check.get("when_expr")) && canMerge(check.get("then_expr"), merge));
        }
        if (roleOf(value) != Role.TOTAL && roleOf(value) != Role.VALUE) {
            return value.at("/value/is_null").asBoolean() || same(value, integer(0));
        }
        String type = table.layout().get(value.get(PLACE).asInt()).type();
        return (Constant.isIntegerType(type) || (merge != OutputMergeRule.SUM && type.matches("DOUBLE|TIMESTAMP")))
                && merges.computeIfAbsent(value.get(PLACE).asInt(), _ -> merge) == merge;
    }

    private @Nullable Role roleOf(JsonNode node) {
        return node.has(PLACE) ? table.layout().get(node.get(PLACE).asInt()).role() : null;
    }

    /** The expression with a constant for each comparison of a window's time with constants. Those are noted. */
    private JsonNode withoutTimeTests(JsonNode spelled) {
        return rewrite(spelled, node -> {
            List<JsonNode> operands = operandsOf(node);
            boolean isTest = operands.stream().anyMatch(operand -> roleOf(operand) == Role.TIME)
                    && operands.stream()
                                    .filter(operand -> !Constant.isConstant(operand))
                                    .count()
                            == 1;
            if (isTest && timeTests.stream().noneMatch(known -> same(known, node))) {
                timeTests.add(node);
            }
            return isTest ? integer(0) : null;
        });
    }

    private static List<JsonNode> operandsOf(JsonNode test) {
        return test.path("type").asText().startsWith("COMPARE_")
                ? Lists.concat(test.valueStream().filter(Trees::isExpression).toList(), childrenOf(test))
                : List.of();
    }

    /** See {@link DerivedCut.Source#bands}. A test can change only at one of its constants, or just after it. */
    private String bands(String now) {
        Function<JsonNode, String> text =
                node -> "(" + syntax.printExpression(node).replace("%", "%%") + ")";
        String needed = timeTerms.size() < standIns.size()
                ? "true"
                : timeTerms.values().stream()
                        .map(terms -> terms.stream().map(text).collect(joining(" AND ")))
                        .collect(joining(" OR "));
        if (table.horizon().orElse(null) instanceof SourceTable.Horizon(long lastGoneEnd, long since)) {
            needed = "(" + needed + ") AND (e > " + lastGoneEnd + " OR " + now + " < epoch_ms(" + since + "))";
        }
        String constants = Stream.concat(
                        timeTests.stream()
                                .flatMap(test -> operandsOf(test).stream())
                                .filter(Constant::isConstant)
                                .map(time -> text.apply(syntax.template("try(epoch_ms(CAST(_0 AS TIMESTAMP)))", time))),
                        table.horizon().stream().map(horizon -> String.valueOf(horizon.lastGoneEnd())))
                .distinct()
                .collect(joining(", "));
        return "SELECT DISTINCT e, CAST([" + timeTests.stream().map(text).collect(joining(", ")) + "] AS VARCHAR), ("
                + needed + ") IS TRUE"
                + " FROM (SELECT least(greatest(t, 0), 100000000000000) + d AS e, epoch_ms(e - %1$d) AS window_start, epoch_ms(e) AS window_end"
                + " FROM unnest([" + constants + (constants.isEmpty() ? "" : ", ")
                + "0]) times(t), unnest([0, 1, %1$d, %1$d + 1]) shifts(d)) ORDER BY e";
    }
}
