package skycube.outer.cut;

import static skycube.outer.cut.LambdaResolver.takesLambda;
import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.findOwn;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.ofBoundedSize;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.rewriteChildren;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.sortsOf;
import static skycube.outer.tree.Trees.tableAliasOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.duckdb.Quoting;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * Resolves the names in one SELECT's expressions as DuckDB does. A name that it does not know stays, since it belongs to an
 * outer query. DuckDB has accepted the query by then, so no name is wrong or ambiguous.
 *
 * @param aliases the items of SELECT that are known so far
 */
record NameScope(DuckDbSyntaxService syntax, List<Field> columns, List<Field> aliases) {
    /** The items of a SELECT over those columns, with stars expanded. The scope's aliases are those items. */
    static NameScope ofSelect(DuckDbSyntaxService syntax, List<Field> columns, JsonNode select) {
        var scope = new NameScope(syntax, columns, new ArrayList<>());
        for (JsonNode item : select.get("select_list")) {
            if (isPlainStar(item)) {
                scope.expand(item)
                        .forEach(
                                field -> scope.aliases.add(new Field("", field.name(), syntax.counted(field.value()))));
            } else {
                scope.aliases.add(new Field("", scope.nameOf(item), scope.bind(aliased(item, ""))));
            }
        }
        return scope;
    }

    /** A COLUMNS or another star that {@link #ofSelect} cannot expand. */
    static Optional<JsonNode> findOddStar(JsonNode select) {
        Stream<JsonNode> items = select.get("select_list").valueStream().filter(item -> !isPlainStar(item));
        Stream<JsonNode> sorts = isOrderByAll(sortsOf(select)) ? Stream.empty() : sortsOf(select).stream();
        Stream<JsonNode> clauses = Stream.of("where_clause", "group_expressions", "having", "qualify")
                .map(select::path);
        return Stream.of(items, sorts, clauses)
                .flatMap(Function.identity())
                .flatMap(tree -> findOwn(tree, node -> is(node, "STAR") || is(node, "POSITIONAL_REFERENCE")).stream())
                .findFirst();
    }

    static boolean isOrderByAll(List<JsonNode> sorts) {
        return sorts.size() == 1
                && sorts.getFirst().at("/expression/columns").asBoolean()
                && !sorts.getFirst().get("expression").hasNonNull("expr");
    }

    /** A column comes before an alias, and before a lambda's parameter that is not spelled just like the name. */
    JsonNode bind(JsonNode expression) {
        return bind(expression, Lists.concat(columns, aliases.reversed()), columns);
    }

    /** For WHERE, ON and VALUES, where a lambda's parameter comes before a column however it is spelled. */
    JsonNode bindCondition(JsonNode condition) {
        return bind(condition, Lists.concat(columns, aliases.reversed()), List.of());
    }

    private JsonNode bind(JsonNode expression, List<Field> visible, List<Field> beforeParameters) {
        return syntax.counted(
                new LambdaResolver(node -> resolve(node, visible), node -> meansColumn(node, beforeParameters))
                        .resolve(expression));
    }

    /** For a reference that could also be to a lambda's parameter. */
    private boolean meansColumn(JsonNode reference, List<Field> beforeParameters) {
        List<String> names = namesOf(reference);
        if (beforeParameters.stream().anyMatch(field -> field.isCalled("", names.getFirst()))) {
            return true;
        }
        if (names.size() == 1
                && beforeParameters.stream().map(Field::table).anyMatch(names.getFirst()::equalsIgnoreCase)) {
            throw LambdaResolver.doubtfulName(reference);
        }
        return names.size() > 1 && columns.stream().anyMatch(field -> field.isCalled(names.get(0), names.get(1)));
    }

    /** For what is computed from groups: an alias comes before a column that is not grouped by. */
    JsonNode bindAbove(JsonNode expression, List<JsonNode> groups) {
        return bindAbove(expression, node -> isAmong(groups, node));
    }

    /** In HAVING, a column counts as grouped by only under its own name, and never by GROUP BY ALL. */
    JsonNode bindHaving(JsonNode condition, JsonNode select) {
        if (RecordQueryFinder.groupsByAll(select)) {
            return bindAbove(condition, List.of());
        }
        List<Field> named = columns.stream()
                .map(column -> column.withValue(with(column.value(), "written_as", lower(column.name()))))
                .toList();
        NameScope asWritten = ofSelect(syntax, named, select);
        List<JsonNode> groups = RecordQueryFinder.groupsOf(select, asWritten);
        return bindAbove(condition, node -> asWritten.isAmong(groups, node));
    }

    private boolean isAmong(List<JsonNode> groups, JsonNode expression) {
        JsonNode bound = bind(expression);
        return groups.stream().anyMatch(group -> same(group, bound));
    }

    private JsonNode bindAbove(JsonNode expression, Predicate<JsonNode> isGroup) {
        List<Field> aliasesFirst = Lists.concat(aliases.reversed(), columns);
        return ofBoundedSize(rewrite(expression, node -> {
            if (!isExpression(node)) {
                return null;
            }
            if (Builtins.isAggregate(node) || isSubquery(node) || isGroup.test(node)) {
                return bind(node);
            }
            return is(node, "COLUMN_REF") || takesLambda(node) ? bind(node, aliasesFirst, columns) : null;
        }));
    }

    /** A term of GROUP BY, ORDER BY or DISTINCT ON that is the place of an item. */
    Optional<JsonNode> itemAt(JsonNode term) {
        JsonNode place = term.at("/value/value");
        return is(term, "VALUE_CONSTANT") && place.isInt() && place.asInt() >= 1 && place.asInt() <= aliases.size()
                ? Optional.of(syntax.counted(aliases.get(place.asInt() - 1).value()))
                : Optional.empty();
    }

    /** A term of ORDER BY or DISTINCT ON. If it is just a name, an alias comes first. */
    JsonNode bindSortTerm(JsonNode term, UnaryOperator<JsonNode> otherwise) {
        if (is(term, "COLLATE")) {
            return with(term, "child", bindSortTerm(term.get("child"), otherwise));
        }
        return itemAt(term)
                .or(() -> namesOf(term).size() == 1
                        ? lookUp(namesOf(term), aliases.reversed()).map(syntax::counted)
                        : Optional.empty())
                .orElseGet(() -> otherwise.apply(term));
    }

    List<JsonNode> bindSorts(JsonNode select, UnaryOperator<JsonNode> otherwise) {
        List<JsonNode> sorts = sortsOf(select);
        Stream<JsonNode> bound = isOrderByAll(sorts)
                ? aliases.stream().map(item -> with(sorts.getFirst(), "expression", item.value()))
                : sorts.stream().map(sort -> with(sort, "expression", bindSortTerm(sort.get("expression"), otherwise)));
        return bound.toList();
    }

    private static boolean isPlainStar(JsonNode item) {
        return is(item, "STAR")
                && !item.get("columns").asBoolean()
                && !item.hasNonNull("expr")
                && item.path("rename_list").isEmpty();
    }

    private String nameOf(JsonNode item) {
        if (!aliasOf(item).isEmpty()) {
            return aliasOf(item);
        }
        return is(item, "COLUMN_REF") ? namesOf(item).getLast() : syntax.printExpression(item);
    }

    private List<Field> expand(JsonNode star) {
        String table = star.get("relation_name").asText();
        var fields = new ArrayList<>(columns);
        fields.removeIf(field -> !field.isCalled(table, field.name()));
        star.get("exclude_list")
                .forEach(name -> fields.removeIf(field -> field.name().equalsIgnoreCase(name.asText())));
        star.path("qualified_exclude_list")
                .forEach(name -> fields.removeIf(field -> field.isCalled(
                        name.path("table").asText(), name.path("column").asText())));
        for (JsonNode replaced : star.get("replace_list")) {
            fields.replaceAll(
                    field -> field.name().equalsIgnoreCase(replaced.get("key").asText())
                            ? new Field("", field.name(), bind(replaced.get("value")))
                            : field);
        }
        return fields;
    }

    private JsonNode resolve(JsonNode tree, List<Field> visible) {
        return rewrite(tree, node -> {
            if (is(node, "SELECT_NODE")) {
                List<Field> unshadowed = visibleWithin(node, visible);
                node.forEach(clause -> refuseOuterAggregate(clause, unshadowed));
                LambdaResolver.refuseDoubtfulNames(
                        node, name -> lookUp(namesOf(name), unshadowed).isPresent());
                return with(
                        rewriteChildren(with(node, "from_table", noTable()), child -> resolve(child, unshadowed)),
                        "from_table",
                        resolveFrom(node.get("from_table"), visible, unshadowed));
            }
            if (takesLambda(node)) {
                return LambdaResolver.withArguments(node, child -> resolveArgument(child, visible));
            }
            return is(node, "COLUMN_REF")
                    ? lookUp(namesOf(node), visible)
                            .map(value -> placed(value, node))
                            .orElse(node)
                    : null;
        });
    }

    /**
     * The names of a FROM clause hide the outer ones in its conditions, but within a table only those of the tables before it do.
     *
     * @param inConditions what the SELECT's other clauses see
     */
    private JsonNode resolveFrom(JsonNode from, List<Field> outer, List<Field> inConditions) {
        if (is(from, "EMPTY") || syntax.columnsOf(from).isPresent()) {
            return from;
        }
        if (!is(from, "JOIN")) {
            return resolve(from, visibleBeside(noTable(), Stream.empty(), outer));
        }
        JsonNode left = resolveFrom(from.get("left"), outer, inConditions);
        JsonNode right =
                resolveFrom(from.get("right"), visibleBeside(from.get("left"), Stream.empty(), outer), inConditions);
        return with(
                with(with(from, "left", left), "right", right),
                "condition",
                resolve(from.get("condition"), inConditions));
    }

    /** SQL gives an aggregate to the outer query if it reads only that one's columns, wherever it stands. */
    private void refuseOuterAggregate(JsonNode clause, List<Field> outer) {
        findOwn(
                        clause,
                        call -> Builtins.isAggregate(call)
                                && contains(call, node -> is(node, "COLUMN_REF"))
                                && !contains(
                                        call,
                                        node -> is(node, "COLUMN_REF")
                                                && lookUp(namesOf(node), outer).isEmpty()))
                .ifPresent(call -> {
                    throw new UnsupportedQueryException(
                            call,
                            "an aggregate of the records is not served within another subquery. Aggregate them in a subquery of their own, and use its column here");
                });
    }

    private static JsonNode placed(JsonNode value, JsonNode reference) {
        return is(value, "COLUMN_REF") && reference.has("query_location")
                ? with(value, "query_location", reference.get("query_location"))
                : value;
    }

    /** For a lambda within a subquery, which stays in its clause. */
    private JsonNode resolveArgument(JsonNode argument, List<Field> visible) {
        if (!is(argument, "LAMBDA")) {
            return resolve(argument, visible);
        }
        Set<String> parameters =
                LambdaResolver.parametersOf(argument).stream().map(Trees::lower).collect(Collectors.toSet());
        return with(argument, "expr", resolve(argument.get("expr"), shadowed(visible, parameters)));
    }

    private List<Field> visibleWithin(JsonNode select, List<Field> visible) {
        return visibleBeside(
                select.get("from_table"),
                select.get("select_list").valueStream().map(Trees::aliasOf),
                visible);
    }

    /** A table that names outer columns has the same columns with nulls in their places. If that fails too, it may have any. */
    private Stream<String> columnNamesOf(JsonNode table, List<Field> outer) {
        return is(table, "EMPTY")
                ? Stream.empty()
                : syntax.columnsOf(table)
                        .or(() -> syntax.columnsOf(syntax.counted(resolve(
                                table,
                                outer.stream()
                                        .map(field -> field.withValue(syntax.template("NULL")))
                                        .toList()))))
                        .map(own -> own.stream().map(TypedColumn::name))
                        .orElseGet(() -> outer.stream().map(Field::name));
    }

    /** An aggregate stays outside a subquery, where it would total the subquery's rows. Its alias still finds it. */
    private List<Field> visibleBeside(JsonNode from, Stream<String> itemNames, List<Field> visible) {
        Set<String> tables = aliasesIn(from).collect(Collectors.toSet());
        Stream<String> own = Optional.of(from)
                .filter(_ -> is(from, "JOIN"))
                .flatMap(syntax::columnsOf)
                .map(all -> all.stream().map(TypedColumn::name))
                .orElseGet(() -> ColumnLineage.tablesOf(from).flatMap(table -> columnNamesOf(table, visible)));
        Set<String> names = Stream.concat(own, itemNames).map(Trees::lower).collect(Collectors.toSet());
        return shadowed(visible, names).stream()
                .filter(field -> !containsOwn(field.value(), Builtins::isAggregate))
                .map(field -> tables.contains(lower(field.table()))
                        ? new Field("", field.name(), field.value(), field.isHidden())
                        : field)
                .toList();
    }

    private static Stream<String> aliasesIn(JsonNode table) {
        return is(table, "JOIN")
                ? Stream.concat(aliasesIn(table.get("left")), aliasesIn(table.get("right")))
                : Stream.of(lower(tableAliasOf(table)));
    }

    private static List<Field> shadowed(List<Field> visible, Set<String> names) {
        return visible.stream()
                .map(field -> names.contains(lower(field.name()))
                        ? new Field(field.table(), field.name(), field.value(), true)
                        : field)
                .toList();
    }

    /** Two names are a table and its column, or else a column and its struct's field. More are first taken for a struct's field. */
    private Optional<JsonNode> lookUp(List<String> names, List<Field> visible) {
        return names.size() > 2
                ? fieldOfStruct(names, visible).or(() -> column(names, visible))
                : column(names, visible).or(() -> fieldOfStruct(names, visible));
    }

    private static Optional<JsonNode> column(List<String> names, List<Field> visible) {
        String qualifier = names.size() == 1 ? "" : names.get(names.size() - 2);
        return visible.stream()
                .filter(field -> field.isCalled(qualifier, names.getLast()))
                .map(Field::value)
                .findFirst();
    }

    private Optional<JsonNode> fieldOfStruct(List<String> names, List<Field> visible) {
        return names.size() == 1
                ? Optional.empty()
                : lookUp(names.subList(0, names.size() - 1), visible)
                        .filter(value -> !is(value, "COLUMN_REF"))
                        .map(struct -> syntax.template(
                                "struct_extract(_0, " + Quoting.literal(names.getLast()) + ")", struct));
    }
}
