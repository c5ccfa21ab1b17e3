package skycube.outer.cut;

import static java.util.stream.Collectors.joining;
import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.conjuncts;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.Quoting;
import skycube.duckdb.ResultTable;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.tree.Constant;
import skycube.outer.tree.Trees;

/**
 * Turns a filter by a lookup into a list of values, which sites can test. A query keeps its lookups' versions, so the list never
 * goes stale. A lookup that gives too many values is left to the hub.
 *
 * @param loadLookups loads the tables that a query reads, and returns false unless they are all lookups
 */
record LookupFilters(RecordsRead read, Predicate<JsonNode> loadLookups) {
    private static final int MAX_VALUES = 1_000;
    private static final int MAX_CHARACTERS = 16_000;

    Records apply() {
        Records written = read.records();
        if (written.areOptional()) {
            return written;
        }
        var filters = new ArrayList<>(written.filters());
        filters.replaceAll(term ->
                rewrite(term, node -> isSubquery(node) ? withoutSubquery(node).orElse(node) : null));
        var joins = new ArrayList<Join>();
        for (Join join : written.joins()) {
            if (join.isInner()) {
                joins.add(asLeftJoin(join, filters)
                        .or(() -> asConstants(join, filters))
                        .orElse(join));
            } else {
                asTest(join.node()).ifPresentOrElse(filters::add, () -> joins.add(join));
            }
        }
        return written.pickedBy(filters, joins);
    }

    private Optional<JsonNode> withoutSubquery(JsonNode node) {
        JsonNode query = node.at("/subquery/node");
        return switch (node.get("subquery_type").asText()) {
            case "SCALAR" -> valueOf(query);
            case "ANY" ->
                node.get("comparison_type").asText().equals("COMPARE_EQUAL")
                        ? isIn(node.get("child"), query)
                        : Optional.empty();
            case "EXISTS" ->
                member(query, "where_clause")
                        .filter(_ -> hasRowIfAnyPasses(query))
                        .flatMap(where -> hasPartner(query.get("from_table"), conjuncts(where)))
                        .map(this::falseForNull);
            default -> Optional.empty();
        };
    }

    private static boolean hasRowIfAnyPasses(JsonNode select) {
        return !RecordQueryFinder.aggregates(select)
                && Trees.limitOf(select).isEmpty()
                && !select.hasNonNull("qualify")
                && !contains(select.get("select_list"), Trees::isUnnest);
    }

    /** A SEMI or ANTI join is nothing but a test. */
    private Optional<JsonNode> asTest(JsonNode join) {
        String type = join.get("join_type").asText();
        return member(join, "condition")
                .filter(_ -> type.matches("SEMI|ANTI")
                        && join.get("ref_type").asText().equals("REGULAR"))
                .flatMap(condition -> hasPartner(join.get("right"), conjuncts(condition)))
                .map(test -> type.equals("SEMI") ? test : read.syntax().template("NOT _0", falseForNull(test)));
    }

    /**
     * An inner join on one value is a test of that value, and then a left join that finds a partner for every record.
     *
     * @param filters it loses the join's conditions, and gains the test
     */
    private Optional<Join> asLeftJoin(Join join, List<JsonNode> filters) {
        List<JsonNode> conditions =
                filters.stream().filter(term -> contains(term, join::hasColumn)).toList();
        return hasPartner(join.node().get("right"), conditions)
                .filter(_ -> !contains(array(conditions), Trees::isSubquery))
                .map(test -> {
                    filters.removeAll(conditions);
                    filters.add(test);
                    return join.asLeftJoinOn(allOf(conditions));
                });
    }

    /** @param filters the values of a table with just one row take the place of its columns there */
    private Optional<Join> asConstants(Join join, List<JsonNode> filters) {
        JsonNode table = join.node().get("right");
        if (rowsOf("FROM (%s) LIMIT 2", selectFrom(List.of(integer(1)), table))
                .filter(rows -> rows.size() == 1)
                .isEmpty()) {
            return Optional.empty();
        }
        filters.replaceAll(term -> rewrite(
                term,
                node -> join.hasColumn(node)
                        ? valueOf(selectFrom(List.of(node), table)).orElse(node)
                        : null));
        return Optional.of(
                new Join(join.node(), true).asLeftJoinOn(read.syntax().template("true")));
    }

    /** The test that the table has a row which passes the conditions, if just one of those reads the record, and is an equation. */
    private Optional<JsonNode> hasPartner(JsonNode table, List<JsonNode> conditions) {
        List<JsonNode> links = conditions.stream().filter(read::usesRecords).toList();
        if (links.size() != 1 || !is(links.getFirst(), "COMPARE_EQUAL")) {
            return Optional.empty();
        }
        JsonNode link = links.getFirst();
        boolean isOwnLeft = read.usesRecords(link.get("left"));
        JsonNode partners = with(
                selectFrom(List.of(link.get(isOwnLeft ? "right" : "left")), table),
                "where_clause",
                allOf(conditions.stream().filter(term -> !term.equals(link)).toList()));
        return isIn(link.get(isOwnLeft ? "left" : "right"), partners);
    }

    /** The same as {@code own IN (query)}, with a list for the query, if its values are few and have the type of that expression. */
    private Optional<JsonNode> isIn(JsonNode own, JsonNode query) {
        if (!read.needsOnlyTheRecord(own) || hasCollation(own)) {
            return Optional.empty();
        }
        return read.typeOf(own)
                .filter(type -> type.matches("VARCHAR|BIGINT"))
                .flatMap(type -> rowsOf("SELECT DISTINCT * FROM (%s) ORDER BY 1 LIMIT " + (MAX_VALUES + 1), query)
                        .filter(rows -> rows.columns().size() == 1
                                && rows.columns().getFirst().type().equals(type)))
                .filter(rows -> rows.size() <= MAX_VALUES
                        && IntStream.range(0, rows.size()).map(rows::bytesOf).sum() <= MAX_CHARACTERS)
                .map(rows -> isInList(
                        own, rows.stream().<@Nullable Object>map(List::getFirst).toList()));
    }

    private JsonNode isInList(JsonNode own, List<@Nullable Object> values) {
        String list = values.stream()
                .filter(Objects::nonNull)
                .map(value -> value instanceof String text ? Quoting.literal(text) : String.valueOf(value))
                .collect(joining(", "));
        String test = (list.isEmpty() ? "false" : "x IN (" + list + ")")
                + (values.stream().anyMatch(Objects::isNull) ? " OR NULL" : "");
        return rewrite(parse(test), node -> is(node, "COLUMN_REF") ? own : null);
    }

    private Optional<JsonNode> valueOf(JsonNode query) {
        return rowsOf("SELECT typeof(v), CAST(v AS VARCHAR) FROM (SELECT (%s) AS v)", query)
                .map(rows -> new Constant(String.valueOf(rows.getFirst().getFirst()), (String)
                        rows.getFirst().getLast()))
                .flatMap(Constant::sql)
                .filter(sql -> sql.length() <= MAX_CHARACTERS)
                .map(this::parse);
    }

    /** It is empty unless the query reads only lookups. One that refers to the records fails here. */
    private Optional<ResultTable> rowsOf(String around, JsonNode query) {
        return hasCollation(query) || !loadLookups.test(query)
                ? Optional.empty()
                : read.syntax().query(around.formatted(read.syntax().print(query)));
    }

    private JsonNode falseForNull(JsonNode test) {
        return read.syntax().template("coalesce(_0, false)", test);
    }

    private JsonNode parse(String expression) {
        return read.syntax().parse("SELECT " + expression).at("/select_list/0");
    }

    private static boolean hasCollation(JsonNode tree) {
        return contains(tree, node -> is(node, "COLLATE"));
    }
}
