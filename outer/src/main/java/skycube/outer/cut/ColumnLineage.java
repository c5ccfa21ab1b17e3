package skycube.outer.cut;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.comparison;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.tableAliasOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Traces the columns of a query of any shape back to the tables that they come from. Each name in its expressions becomes a reference to an
 * {@link Input}. A name that stays as it was could not be traced, and its readers must assume the worst of it.
 */
final class ColumnLineage {
    /** A value that a query gives for a column. */
    record Definition(JsonNode value, Select select) {}

    /** @param definitions one for each side of a set operation */
    record Output(String name, List<Definition> definitions) {}

    /**
     * A column of a FROM clause.
     *
     * @param definitions none for a column of the records, or of a table that does not depend on them
     */
    record Input(JsonNode table, int place, String name, List<Definition> definitions) {
        boolean isOfLookup() {
            return definitions.isEmpty() && !readsRecords(table);
        }
    }

    /**
     * A SELECT with its names traced. A PIVOT counts as one that aggregates.
     *
     * @param joinConditions those of USING too
     * @param groups present if it aggregates
     * @param having with QUALIFY
     */
    record Select(
            JsonNode node,
            List<Field> items,
            List<JsonNode> joinConditions,
            List<JsonNode> where,
            Optional<List<JsonNode>> groups,
            List<JsonNode> having,
            List<JsonNode> sorts,
            boolean knowsAllItems) {}

    private static final String INPUT = "input_number";

    /** The columns and conditions of a FROM clause. */
    private record From(List<Field> fields, List<JsonNode> conditions, boolean knowsAllFields) {
        static final From UNKNOWN = new From(List.of(), List.of(), false);
    }

    private final DuckDbSyntaxService syntax;
    private final List<Input> inputs = new ArrayList<>();
    private final Map<JsonNode, Select> selects = new IdentityHashMap<>();
    private final Map<JsonNode, LateralTable> laterals = new IdentityHashMap<>();
    private final Set<JsonNode> optionalTables = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<JsonNode, List<JsonNode>> conditionsByJoin = new IdentityHashMap<>();

    /** Whether the columns of a subquery in a FROM clause are traced into it. */
    private final Predicate<JsonNode> isTraced;

    ColumnLineage(DuckDbSyntaxService syntax) {
        this(syntax, table -> !Normalizer.isRecords(table) && readsRecords(table));
    }

    ColumnLineage(DuckDbSyntaxService syntax, Predicate<JsonNode> isTraced) {
        this.isTraced = isTraced;
        this.syntax = syntax;
    }

    /** Whether it reads the records, or a part that stands for them. */
    static boolean readsRecords(JsonNode tree) {
        return contains(
                tree,
                node -> Normalizer.isRecords(node)
                        || node.path("table_name").asText().startsWith(CutQuery.PART_TABLE));
    }

    /** The tables of a FROM clause, without its joins. */
    static Stream<JsonNode> tablesOf(JsonNode from) {
        return is(from, "JOIN")
                ? Stream.concat(tablesOf(from.get("left")), tablesOf(from.get("right")))
                : Stream.of(from);
    }

    Optional<Input> inputOf(JsonNode node) {
        return member(node, INPUT).map(number -> inputs.get(number.asInt()));
    }

    /** It is empty if the query's columns cannot be told. */
    Optional<List<Output>> outputsOf(JsonNode query) {
        if (is(query, "SELECT_NODE") || is(query, "PIVOT")) {
            Select select = selectOf(query);
            return Optional.of(select.items().stream()
                            .map(item -> new Output(item.name(), List.of(new Definition(item.value(), select))))
                            .toList())
                    .filter(_ -> select.knowsAllItems());
        }
        return !is(query, "SET_OPERATION_NODE")
                ? Optional.empty()
                : outputsOf(query.get("left"))
                        .flatMap(left -> outputsOf(query.get("right")).map(right -> united(query, left, right)));
    }

    Select selectOf(JsonNode node) {
        Select select = selects.get(node);
        if (select == null) {
            select = is(node, "PIVOT") ? pivot(node) : select(node);
            selects.put(node, select);
        }
        return select;
    }

    /** The traced ON or USING of a join in a SELECT that has been traced. */
    List<JsonNode> conditionsOf(JsonNode join) {
        return requireNonNull(conditionsByJoin.get(join));
    }

    /** It is empty unless that table of a SELECT that has been traced is a lateral one. */
    Optional<LateralTable> asLateral(JsonNode table) {
        return Optional.ofNullable(laterals.get(table));
    }

    /** Whether it is a lateral table that an outer join fills with nulls, so that its columns may lack the values which it passes on. */
    boolean isOptionalLateral(JsonNode table) {
        return laterals.containsKey(table) && optionalTables.contains(table);
    }

    /** The traced columns of one table of a FROM clause, or none if they cannot be told. */
    List<Field> fieldsOf(JsonNode table) {
        return from(table).fields();
    }

    /** Whether that item of a SELECT may give a column of texts. */
    boolean mayGiveText(JsonNode item, JsonNode select) {
        return syntax.describe(selectFrom(List.of(item), select.get("from_table")))
                .map(columns ->
                        columns.stream().anyMatch(column -> column.type().equals("VARCHAR")))
                .orElse(true);
    }

    static boolean isByName(JsonNode setOperation) {
        return setOperation.path("setop_type").asText().equals("UNION_BY_NAME");
    }

    private static List<Output> united(JsonNode query, List<Output> left, List<Output> right) {
        var all = new ArrayList<>(left);
        for (int place = 0; place < right.size(); place++) {
            Output added = right.get(place);
            int at = isByName(query) ? Lists.placeWhere(left, own -> own.name().equalsIgnoreCase(added.name())) : place;
            if (at < 0 || at >= left.size()) {
                all.add(added);
            } else {
                all.set(
                        at,
                        new Output(
                                left.get(at).name(), Lists.concat(left.get(at).definitions(), added.definitions())));
            }
        }
        return all;
    }

    private Select select(JsonNode written) {
        From from = from(written.get("from_table"));
        JsonNode node = with(written, "select_list", withoutPositions(written.get("select_list"), from));
        NameScope scope = NameScope.ofSelect(syntax, from.fields(), node);
        Optional<List<JsonNode>> groups = Optional.of(node)
                .filter(RecordQueryFinder::aggregates)
                .map(_ -> RecordQueryFinder.groupsOf(node, scope));
        UnaryOperator<JsonNode> above =
                term -> groups.map(known -> scope.bindAbove(term, known)).orElseGet(() -> scope.bind(term));
        boolean hasStar = containsOwn(node.get("select_list"), item -> is(item, "STAR"));
        return new Select(
                written,
                scope.aliases(),
                from.conditions(),
                RecordQueryFinder.conditions(
                        node, "where_clause", term -> scope.bindCondition(withoutPositions(term, from))),
                groups,
                Lists.concat(
                        RecordQueryFinder.conditions(node, "having", condition -> scope.bindHaving(condition, node)),
                        RecordQueryFinder.conditions(node, "qualify", above)),
                scope.bindSorts(node, above),
                !hasStar
                        || (from.knowsAllFields()
                                && !containsOwn(array(Field.values(scope.aliases())), item -> is(item, "STAR"))));
    }

    /** {@code #2} is the second column of the FROM clause. USING shifts the places, so they are then left untraced. */
    private static JsonNode withoutPositions(JsonNode tree, From from) {
        return rewrite(tree, node -> {
            boolean isKnown = is(node, "POSITIONAL_REFERENCE")
                    && from.knowsAllFields()
                    && node.get("index").asInt() <= from.fields().size()
                    && from.fields().stream().noneMatch(Field::isHidden);
            return isKnown ? from.fields().get(node.get("index").asInt() - 1).value() : isQuery(node) ? node : null;
        });
    }

    /** Its columns are those that it groups by, and then each aggregate for each value. */
    private Select pivot(JsonNode table) {
        From from = from(table.get("source"));
        var scope = new NameScope(syntax, from.fields(), List.of());
        List<JsonNode> aggregates = elements(table.path("aggregates"));
        List<TypedColumn> columns =
                syntax.columnsOf(with(table, "column_name_alias", List.of())).orElse(List.of());
        var items = new ArrayList<Field>();
        var groups = new ArrayList<JsonNode>();
        int kept = columns.size() - columnsMadeBy(table);
        for (TypedColumn column : columns) {
            JsonNode value = scope.bind(columnRef(column.name()));
            if (items.size() < kept
                    && items.size() == groups.size()
                    && inputOf(value).isPresent()) {
                groups.add(value);
            } else {
                value = aggregates.isEmpty()
                        ? unpivoted(table, columns.size() - items.size(), from, groups)
                        : scope.bind(aggregates.get((items.size() - groups.size()) % aggregates.size()));
            }
            items.add(new Field("", column.name(), value));
        }
        return new Select(
                table,
                items,
                from.conditions(),
                List.of(),
                aggregates.isEmpty() ? Optional.empty() : Optional.of(groups),
                List.of(),
                List.of(),
                from.knowsAllFields() && !columns.isEmpty());
    }

    /** Only their number tells them from those that a PIVOT or UNPIVOT keeps, since they may have the names of its source's columns. */
    private static int columnsMadeBy(JsonNode pivot) {
        return pivot.path("aggregates").isEmpty()
                ? 1 + pivot.path("unpivot_names").size()
                : pivot.path("pivots")
                        .valueStream()
                        .mapToInt(on -> on.path("entries").size())
                        .reduce(pivot.path("aggregates").size(), Math::multiplyExact);
    }

    /**
     * After the columns that it keeps, an UNPIVOT has names, and then values. A value is that of any column which it has not kept.
     *
     * @param placeFromEnd 1 for the last column
     */
    private JsonNode unpivoted(JsonNode table, int placeFromEnd, From source, List<JsonNode> kept) {
        List<JsonNode> values = Field.values(source.fields()).stream()
                .filter(value -> kept.stream().noneMatch(own -> own.path(INPUT).equals(value.path(INPUT))))
                .toList();
        if (placeFromEnd > table.path("unpivot_names").size()) {
            return syntax.template("''");
        }
        return values.isEmpty() ? columnRef("untraced") : with(syntax.template("coalesce(0)"), "children", values);
    }

    private From from(JsonNode table) {
        if (is(table, "EMPTY")) {
            return new From(List.of(), List.of(), true);
        }
        return is(table, "JOIN") ? join(table) : from(table, columnsOf(table));
    }

    private From from(JsonNode table, Optional<List<Output>> outputs) {
        return outputs.map(columns -> new From(
                        IntStream.range(0, columns.size())
                                .mapToObj(place -> addInput(table, place, columns.get(place)))
                                .toList(),
                        List.of(),
                        true))
                .orElse(From.UNKNOWN);
    }

    private Optional<List<Output>> columnsOf(JsonNode table) {
        if (!isTraced.test(table)) {
            return syntax.columnsOf(table)
                    .map(columns -> columns.stream()
                            .map(column -> new Output(column.name(), List.of()))
                            .toList());
        }
        return outputsOf(is(table, "PIVOT") ? table : table.at("/subquery/node"));
    }

    private Field addInput(JsonNode table, int place, Output column) {
        String alias = tableAliasOf(table);
        String name = table.path("column_name_alias").path(place).asText(column.name());
        inputs.add(new Input(table, place, name, column.definitions()));
        JsonNode reference = alias.isEmpty() ? columnRef(name) : columnRef(alias, name);
        return new Field(alias, name, with(reference, INPUT, String.valueOf(inputs.size() - 1)));
    }

    private From fromAfter(From before, JsonNode table) {
        if (!(LateralTable.of(table, new NameScope(syntax, before.fields(), List.of()), this)
                        .orElse(null)
                instanceof LateralTable lateral)) {
            return from(table);
        }
        laterals.put(table, lateral);
        From own = from(table, lateral.outputs());
        return new From(own.fields(), lateral.conditions(), own.knowsAllFields());
    }

    private From join(JsonNode join) {
        String type = join.get("join_type").asText();
        From left = from(join.get("left"));
        From right = fromAfter(left, join.get("right"));
        if (type.equals("LEFT")) {
            optionalTables.add(join.get("right"));
        }
        BiFunction<From, String, JsonNode> column =
                (side, name) -> new NameScope(syntax, side.fields(), List.of()).bind(columnRef(name));
        List<String> using = RecordJoins.usingColumns(join, left.fields(), right.fields());
        List<Field> fields = RecordJoins.merge(
                left.fields(),
                right.fields(),
                using,
                name -> RecordJoins.mergedValue(syntax, type, column.apply(left, name), column.apply(right, name)));
        var conditions = new ArrayList<JsonNode>();
        using.forEach(name ->
                conditions.add(comparison("COMPARE_EQUAL", column.apply(left, name), column.apply(right, name))));
        conditions.addAll(RecordQueryFinder.conditions(
                join, "condition", new NameScope(syntax, fields, List.of())::bindCondition));
        conditionsByJoin.put(join, conditions);
        return new From(
                type.matches("SEMI|ANTI") ? left.fields() : fields,
                Lists.concat(Lists.concat(left.conditions(), right.conditions()), conditions),
                left.knowsAllFields() && right.knowsAllFields());
    }
}
