package skycube.outer.cut;

import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Trees;

/** Knows how the values of one SELECT change as records arrive. It goes by the last part of each name, and in doubt says unknown. */
final class MonotonicityAnalyzer {
    /** A value that is made of several has the last of their kinds, unless its operator is known to do better. */
    enum Kind {
        /** A constant, a key, a ratio, a mean, an extreme or a percentile. */
        STEADY,
        /** A count or a sum that comes from a subquery or a window function, and so is a yardstick for the row's own. */
        RISES_WITH_ALL,
        RISES,
        UNKNOWN;

        boolean isSteady() {
            return this == STEADY;
        }
    }

    private final List<JsonNode> items;
    /** By name, the columns of the FROM clause. The empty name stands for all others. */
    private final Map<String, Kind> columns;

    private final Map<String, Kind> aliases = new HashMap<>();

    MonotonicityAnalyzer(JsonNode select) {
        this(elements(select.path("select_list")), new HashMap<>(Map.of("", Kind.STEADY)));
        addColumns(select.path("from_table"));
        for (JsonNode item : items) {
            String name = aliasOf(item).isEmpty() && is(item, "COLUMN_REF")
                    ? namesOf(item).getLast()
                    : aliasOf(item);
            if (!name.isEmpty()) {
                aliases.merge(lower(name), of(item), MonotonicityAnalyzer::later);
            }
        }
    }

    private MonotonicityAnalyzer(List<JsonNode> items, Map<String, Kind> columns) {
        this.items = items;
        this.columns = columns;
    }

    /** The WHERE of an aggregation cannot mean an aggregate, even if one has a column's name. */
    MonotonicityAnalyzer in(String clause) {
        return clause.equals("where_clause")
                        && items.stream().anyMatch(item -> Trees.containsOwn(item, Builtins::isAggregate))
                ? new MonotonicityAnalyzer(List.of(), columns)
                : this;
    }

    /** Whether that order can put a row first for its want of records. */
    boolean prefersSmall(List<JsonNode> sorts) {
        return sorts.stream().limit(1).anyMatch(sort -> {
            int place = sort.at("/expression/value/value").asInt();
            Kind kind = of(0 < place && place <= items.size() ? items.get(place - 1) : sort.get("expression"));
            return kind == Kind.UNKNOWN || !(kind.isSteady() || is(sort, "DESCENDING"));
        });
    }

    Kind of(JsonNode node) {
        if (is(node, "COLUMN_REF")) {
            String name = lower(namesOf(node).getLast());
            Kind column = name.contains("(") ? Kind.UNKNOWN : columns.getOrDefault(name, Kind.STEADY);
            return Stream.of(column, columns.getOrDefault("", column), aliases.getOrDefault(name, column))
                    .reduce(column, MonotonicityAnalyzer::later);
        }
        if (isSubquery(node)) {
            return ofSubquery(node);
        }
        return isWindow(node)
                ? asYardstick(ofAggregate(node))
                : Builtins.isAggregate(node) ? ofAggregate(node) : ofOperator(node);
    }

    private Kind ofSubquery(JsonNode node) {
        JsonNode query = node.at("/subquery/node");
        if (!contains(query, Normalizer::isRecords)) {
            return unlessSteady(of(node.path("child")));
        }
        return node.get("subquery_type").asText().equals("SCALAR") && is(query, "SELECT_NODE")
                ? asYardstick(new MonotonicityAnalyzer(query).of(query.at("/select_list/0")))
                : Kind.UNKNOWN;
    }

    private Kind ofAggregate(JsonNode call) {
        Kind arguments = ofAll(childrenOf(call).stream());
        String name = lower(call.get("function_name").asText());
        if (name.matches("(dense_|percent_)?rank|row_number|ntile|cume_dist")) {
            return prefersSmall(elements(call.get("orders"))) ? Kind.UNKNOWN : Kind.STEADY;
        }
        Kind filter = unlessSteady(of(call.path("filter")));
        return later(later(arguments, filter), name.matches("count(_star|if)?|f?sum") ? Kind.RISES : Kind.STEADY);
    }

    private Kind ofOperator(JsonNode node) {
        if (is(node, "CASE_EXPR") && isNullIfZero(node)) {
            return of(node.get("else_expr"));
        }
        List<Kind> operands = childrenOf(node).stream().map(this::of).toList();
        Kind all = operands.isEmpty()
                ? ofAll(node.valueStream())
                : operands.stream().reduce(Kind.STEADY, MonotonicityAnalyzer::later);
        return switch (lower(
                node.path(is(node, "FUNCTION") ? "function_name" : "type").asText())) {
            case "+", "round", "floor", "ceil", "greatest", "least", "operator_cast", "operator_coalesce" -> all;
            case "*" ->
                childrenOf(node).stream().anyMatch(MonotonicityAnalyzer::mayBeNegative) ? unlessSteady(all) : all;
            case "/", "//" ->
                mayBeNegative(childrenOf(node).getLast())
                        ? unlessSteady(all)
                        : quotient(operands.getFirst(), operands.getLast());
            case "-" -> operands.size() == 2 && operands.getLast().isSteady() ? all : unlessSteady(all);

            case "star" -> Kind.UNKNOWN;
            default -> unlessSteady(all);
        };
    }

    /** A row's share of all rows' total still rises with its own records. */
    private static Kind quotient(Kind dividend, Kind divisor) {
        if (divisor.isSteady() || (dividend == Kind.RISES && divisor == Kind.RISES_WITH_ALL)) {
            return dividend;
        }
        return dividend == divisor && divisor != Kind.UNKNOWN ? Kind.STEADY : Kind.UNKNOWN;
    }

    private static boolean mayBeNegative(JsonNode factor) {
        return contains(
                factor,
                node -> Trees.functionOf(node).equals("-")
                        || node.at("/value/value").asDouble() < 0);
    }

    private static boolean isNullIfZero(JsonNode choice) {
        JsonNode check = choice.at("/case_checks/0");
        return choice.get("case_checks").size() == 1
                && check.at("/then_expr/value/is_null").asBoolean()
                && is(check.get("when_expr"), "COMPARE_EQUAL")
                && check.at("/when_expr/right/value/value").asText().equals("0");
    }

    private void addColumns(JsonNode table) {
        JsonNode query = table.at("/subquery/node");
        if (is(table, "JOIN")) {
            addColumns(table.get("left"));
            addColumns(table.get("right"));
        } else if (is(query, "SELECT_NODE") && table.path("column_name_alias").isEmpty() && !hasRenamingStar(query)) {
            var inner = new MonotonicityAnalyzer(query);
            boolean isOneRow = RecordQueryFinder.aggregates(query)
                    && query.get("select_list").valueStream().allMatch(item -> contains(item, Builtins::isAggregate))
                    && query.get("group_sets").isEmpty();
            Stream.of(inner.columns, inner.aliases)
                    .forEach(names -> names.forEach((name, kind) ->
                            columns.merge(name, isOneRow ? asYardstick(kind) : kind, MonotonicityAnalyzer::later)));
        } else if (!Normalizer.isRecords(table) && contains(table, Normalizer::isRecords)) {
            columns.put("", Kind.UNKNOWN);
        }
    }

    private static boolean hasRenamingStar(JsonNode query) {
        return NameScope.findOddStar(query).isPresent()
                || contains(
                        query.get("select_list"),
                        node -> !node.path("replace_list").isEmpty());
    }

    private Kind ofAll(Stream<JsonNode> nodes) {
        return nodes.map(this::of).reduce(Kind.STEADY, MonotonicityAnalyzer::later);
    }

    private static Kind later(Kind one, Kind other) {
        return one.compareTo(other) > 0 ? one : other;
    }

    private static Kind unlessSteady(Kind kind) {
        return kind.isSteady() ? kind : Kind.UNKNOWN;
    }

    private static Kind asYardstick(Kind kind) {
        return kind == Kind.RISES ? Kind.RISES_WITH_ALL : kind;
    }
}
