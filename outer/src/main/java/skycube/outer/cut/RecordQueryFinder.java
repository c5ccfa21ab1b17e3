package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isUnnest;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.modifier;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.sortsOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/** Finds the queries that read the records, and merges subqueries into them wherever that keeps the meaning. */
final class RecordQueryFinder {
    /** The member that marks a sort which the query did not ask for. */
    static final String BREAKS_TIES = "breaks_ties";

    /** The member that says which column a value stands for, where its being a column matters to GROUP BY. */
    static final String COLUMN_PLACE = "column_place";

    private final DuckDbSyntaxService syntax;
    private final RecordColumns columns;
    private final RecordJoins joins;
    /** Each level of a query asks about all below it. */
    private final Map<JsonNode, Optional<RecordsRelation>> known = new IdentityHashMap<>();

    private int reads;

    RecordQueryFinder(DuckDbSyntaxService syntax, RecordColumns columns, Map<TableName, TableCatalog.Entry> tables) {
        this.syntax = syntax;
        this.columns = columns;
        this.joins = new RecordJoins(syntax, columns, tables);
    }

    /** It is empty if the query reads no records, or reads them only through selections that it cannot be merged with. */
    Optional<RecordsRelation> query(JsonNode query) {
        Optional<RecordsRelation> relation = known.get(query);
        if (relation == null) {
            relation = is(query, "SELECT_NODE")
                    ? table(query.get("from_table")).flatMap(from -> select(query, from))
                    : setOperation(query);
            known.put(query, relation);
        }
        return relation;
    }

    private Optional<RecordsRelation> setOperation(JsonNode query) {
        for (String side : List.of("left", "right")) {
            if (query.has(side) && query(query.get(side)).orElse(null) instanceof Records records) {
                throw new UnsupportedQueryException(
                        records.place(),
                        "UNION, INTERSECT and EXCEPT among records would haul them across the links. Aggregate on each side first, or give each side a LIMIT");
            }
        }
        return Optional.empty();
    }

    private Optional<RecordsRelation> table(JsonNode table) {
        if (Normalizer.isRecords(table)) {
            String alias = "_r" + reads++;
            return Optional.of(new Records(
                    alias, Field.seenAs(columns.fields(alias), table), List.of(), List.of(), List.of(), table));
        }
        return switch (table.get("type").asText()) {
            case "SUBQUERY" -> query(table.at("/subquery/node")).map(inner -> seenAs(inner, table));
            case "JOIN" ->
                joins.join(table, records(table.get("left")), records(table.get("right")))
                        .map(RecordsRelation.class::cast);
            case "PIVOT" -> {
                if (records(table.get("source")).isPresent()) {
                    throw new UnsupportedQueryException(
                            table,
                            "PIVOT among records is not served. Pivot a subquery that has a GROUP BY, or write count(*) FILTER (WHERE …) for each column");
                }
                yield Optional.empty();
            }
            default -> Optional.empty();
        };
    }

    private Optional<Records> records(JsonNode table) {
        return table(table).filter(Records.class::isInstance).map(Records.class::cast);
    }

    private static RecordsRelation seenAs(RecordsRelation inner, JsonNode table) {
        return switch (inner) {
            case Records records -> records.withFields(Field.seenAs(records.fields(), table));
            case Selection s ->
                new Selection(
                        s.records(),
                        s.aggregates(),
                        Field.seenAs(s.items(), table),
                        s.groups(),
                        s.groupSets(),
                        s.having(),
                        s.qualify(),
                        s.distinct(),
                        s.order(),
                        s.limit(),
                        s.laterOrder());
        };
    }

    private Optional<RecordsRelation> select(JsonNode select, RecordsRelation from) {
        return switch (from) {
            case Records records -> Optional.of(overRecords(select, records));
            case Selection inner ->
                !canSpellOut(select)
                        ? Optional.empty()
                        : aggregates(select)
                                ? reaggregate(select, inner)
                                : canMerge(select, inner) ? merge(select, inner) : Optional.empty();
        };
    }

    private Optional<RecordsRelation> reaggregate(JsonNode outer, Selection inner) {
        var reaggregation = new NestedAggregationMerger(syntax, inner);
        if (!reaggregation.isPossible() || inner.has(Trees::isSubquery)) {
            return Optional.empty();
        }
        NameScope scope = scopeOf(outer, inner.items());
        Records records = inner.records().filteredBy(conditions(outer, "where_clause", scope::bindCondition));
        return reaggregation.flatten(aggregation(outer, records, scope)).map(RecordsRelation.class::cast);
    }

    private RecordsRelation overRecords(JsonNode select, Records from) {
        NameScope.findOddStar(select).ifPresent(star -> {
            throw new UnsupportedQueryException(
                    star, "COLUMNS, RENAME and #n among records are not served; name the columns");
        });
        NameScope scope = scopeOf(select, from.fields());
        Records records = from.filteredBy(conditions(select, "where_clause", scope::bindCondition));
        if (aggregates(select)) {
            Selection selection = aggregation(select, records, scope);
            selection.expressions().forEach(RecordExpressionCheck::refuseUnordered);
            return selection;
        }
        RecordExpressionCheck.refuseAmongRecords(
                array(List.of(select.get("select_list"), select.path("qualify"), select.get("modifiers"))));
        List<JsonNode> order = sortsOf(select).isEmpty() ? from.order() : scope.bindSorts(select, scope::bind);
        if (modifier(select, "DISTINCT_MODIFIER").orElse(null) instanceof JsonNode distinct) {
            return distinctValues(select, distinct, records, scope);
        }
        return limitOf(select).isEmpty()
                ? new Records(
                        records.alias(), scope.aliases(), records.filters(), records.joins(), order, records.place())
                : new Selection(
                        records,
                        false,
                        scope.aliases(),
                        List.of(),
                        array(List.of()),
                        List.of(),
                        Optional.empty(),
                        Optional.empty(),
                        order,
                        limitOf(select),
                        List.of());
    }

    static boolean aggregates(JsonNode select) {
        return !select.get("group_sets").isEmpty()
                || groupsByAll(select)
                || select.hasNonNull("having")
                || Stream.of("select_list", "modifiers", "qualify")
                        .anyMatch(clause -> containsOwn(select.path(clause), Builtins::isAggregate));
    }

    static boolean groupsByAll(JsonNode select) {
        return select.get("aggregate_handling").asText().equals("FORCE_AGGREGATES");
    }

    private Selection aggregation(JsonNode select, Records records, NameScope scope) {
        List<JsonNode> groups = groupsOf(select, scope);
        RecordExpressionCheck.refuseAmongRecords(array(groups));
        UnaryOperator<JsonNode> above = expression -> scope.bindAbove(expression, groups);
        return new Selection(
                records,
                true,
                scope.aliases(),
                groups,
                groupsByAll(select) ? oneSetOf(groups) : select.get("group_sets"),
                conditions(select, "having", condition -> scope.bindHaving(condition, select)),
                member(select, "qualify").map(above),
                bindDistinct(select, scope, above),
                scope.bindSorts(select, above),
                limitOf(select),
                List.of());
    }

    static List<JsonNode> groupsOf(JsonNode select, NameScope scope) {
        if (!groupsByAll(select)) {
            return select.get("group_expressions")
                    .valueStream()
                    .map(term -> scope.itemAt(term).orElseGet(() -> scope.bind(term)))
                    .toList();
        }
        // A subquery's column is grouped by even if it is a constant or an aggregate there.
        List<Field> opaque = scope.columns().stream()
                .map(column -> column.withValue(with(NodeFactory.columnRef(column.name()), COLUMN_PLACE, "")))
                .toList();
        List<Field> asWritten =
                NameScope.ofSelect(scope.syntax(), opaque, select).aliases();
        return IntStream.range(0, asWritten.size())
                .filter(place -> isGroupedByAll(asWritten.get(place).value()))
                .mapToObj(place -> scope.aliases().get(place).value())
                .toList();
    }

    /** Grouping sets make each column null by itself, so two columns must then differ even if their values are equal or constant. */
    private NameScope scopeOf(JsonNode select, List<Field> fields) {
        List<Field> distinct = select.get("group_sets").size() <= 1
                ? fields
                : IntStream.range(0, fields.size())
                        .mapToObj(place -> fields.get(place)
                                .withValue(with(fields.get(place).value(), COLUMN_PLACE, String.valueOf(place))))
                        .toList();
        NameScope scope = NameScope.ofSelect(syntax, distinct, select);
        if (select.get("group_sets").size() > 1) {
            markGroupedItems(select, scope);
        }
        return scope;
    }

    /** The same holds for the items that GROUP BY names by their aliases or places. */
    private static void markGroupedItems(JsonNode select, NameScope scope) {
        List<JsonNode> groups = groupsOf(select, scope);
        for (JsonNode term : select.get("group_expressions")) {
            String name = String.join(".", namesOf(term));
            int place = scope.itemAt(term).isPresent()
                    ? term.at("/value/value").asInt() - 1
                    : scope.columns().stream().anyMatch(column -> column.isCalled("", name))
                            ? -1
                            : Lists.placeWhere(scope.aliases(), item -> item.isCalled("", name));
            if (place >= 0
                    && scope.aliases().get(place) instanceof Field item
                    && (Constant.isConstant(item.value())
                            || groups.stream()
                                            .filter(group -> same(group, item.value()))
                                            .count()
                                    > 1)) {
                scope.aliases().set(place, item.withValue(with(item.value(), COLUMN_PLACE, "item " + place)));
            }
        }
    }

    private static boolean isGroupedByAll(JsonNode item) {
        JsonNode ownNames = rewrite(item, node -> is(node, "LAMBDA") || isQuery(node) ? integer(0) : null);
        boolean readsColumn =
                contains(item, node -> node.has(COLUMN_PLACE)) || contains(ownNames, node -> is(node, "COLUMN_REF"));
        return readsColumn && !containsOwn(item, node -> Builtins.isAggregate(node) || isWindow(node));
    }

    private Selection distinctValues(JsonNode select, JsonNode distinct, Records records, NameScope scope) {
        List<JsonNode> groups = Field.values(scope.aliases());
        List<JsonNode> order = scope.bindSorts(select, scope::bind);
        boolean sortsByOthers = order.stream()
                .anyMatch(sort -> groups.stream()
                        .noneMatch(group -> contains(sort, node -> isExpression(node) && same(node, group))));
        if (!distinct.get("distinct_on_targets").isEmpty() || sortsByOthers) {
            throw new UnsupportedQueryException(
                    select,
                    "DISTINCT among records takes no ON, and can be ordered only by its own columns. Use GROUP BY, with arg_max(x, ts) for the newest x");
        }
        return new Selection(
                records,
                true,
                scope.aliases(),
                groups,
                oneSetOf(groups),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                order,
                limitOf(select),
                List.of());
    }

    private static JsonNode oneSetOf(List<JsonNode> groups) {
        ArrayNode sets = array(List.of());
        if (!groups.isEmpty()) {
            IntStream.range(0, groups.size()).forEach(sets.addArray()::add);
        }
        return sets;
    }

    static List<JsonNode> conditions(JsonNode select, String clause, UnaryOperator<JsonNode> binder) {
        return member(select, clause).map(binder).map(Trees::conjuncts).orElse(List.of());
    }

    private static Optional<JsonNode> bindDistinct(JsonNode select, NameScope scope, UnaryOperator<JsonNode> binder) {
        return modifier(select, "DISTINCT_MODIFIER")
                .map(distinct -> with(
                        distinct,
                        "distinct_on_targets",
                        distinct.get("distinct_on_targets")
                                .valueStream()
                                .map(term -> scope.bindSortTerm(term, binder))
                                .toList()));
    }

    /** Whether the inner values can be written into that query. DuckDB takes no {@code try} around a group or an aggregate. */
    private static boolean canSpellOut(JsonNode outer) {
        return NameScope.findOddStar(outer).isEmpty()
                && !contains(
                        with(outer, "from_table", noTable()),
                        node -> Trees.isSubquery(node) || is(node, "OPERATOR_TRY"));
    }

    /** After a limit, only another choice of columns and another order leave the selection what it was. Window functions do not nest. */
    private static boolean canMerge(JsonNode outer, Selection inner) {
        JsonNode clauses = with(outer, "from_table", noTable());
        boolean onlyProjects = !outer.hasNonNull("where_clause")
                && !outer.hasNonNull("qualify")
                && limitOf(outer).isEmpty()
                && modifier(outer, "DISTINCT_MODIFIER").isEmpty()
                && !contains(clauses, node -> isWindow(node) || isUnnest(node));
        return inner.aggregates()
                && inner.hasPlainGroups()
                && inner.qualify().isEmpty()
                && inner.distinct().isEmpty()
                && !inner.has(Trees::isUnnest)
                && !(inner.has(Trees::isWindow) && (outer.hasNonNull("qualify") || contains(clauses, Trees::isWindow)))
                && (inner.order().isEmpty() || !contains(clauses, RankingWindowFunctions::takesRowsAsTheyCome))
                && (inner.limit().isEmpty() || onlyProjects);
    }

    /** The outer WHERE comes after the inner window functions, as only a QUALIFY does, and that needs one of them. */
    private Optional<RecordsRelation> merge(JsonNode outer, Selection inner) {
        NameScope scope = NameScope.ofSelect(syntax, inner.items(), outer);
        Selection merged = projected(outer, inner, scope);
        List<JsonNode> where = conditions(outer, "where_clause", scope::bindCondition);
        if (where.isEmpty() || !inner.has(Trees::isWindow)) {
            return Optional.of(
                    merged.withConditions(Lists.concat(inner.having(), where), merged.qualify(), merged.distinct()));
        }
        return Optional.ofNullable(allOf(where))
                .filter(test -> containsOwn(test, Trees::isWindow))
                .map(test -> merged.withConditions(inner.having(), Optional.of(test), merged.distinct()));
    }

    /** Rows keep the inner order unless the outer query has one. Its ties go by all its columns. */
    private Selection projected(JsonNode outer, Selection inner, NameScope scope) {
        boolean keepsOrder = sortsOf(outer).isEmpty()
                && !(inner.order().isEmpty() && inner.laterOrder().isEmpty());
        List<JsonNode> order = Stream.concat(
                        scope.bindSorts(outer, scope::bind).stream(),
                        Field.values(scope.aliases()).stream()
                                .filter(item -> !containsOwn(item, Trees::isUnnest))
                                .map(item -> with(ascending(item), BREAKS_TIES, "")))
                .toList();
        boolean isLimited = inner.limit().isPresent();
        return new Selection(
                inner.records(),
                true,
                scope.aliases(),
                inner.groups(),
                inner.groupSets(),
                inner.having(),
                member(outer, "qualify").map(scope::bind),
                bindDistinct(outer, scope, scope::bind),
                keepsOrder || isLimited ? inner.order() : order,
                inner.limit().or(() -> limitOf(outer)),
                isLimited && !keepsOrder ? order : inner.laterOrder());
    }
}
