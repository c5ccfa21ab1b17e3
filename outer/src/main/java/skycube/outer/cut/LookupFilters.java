package skycube.outer.cut;

import static java.util.stream.Collectors.joining;
import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.namesOf;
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
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Turns a filter by a lookup into a list of values, which sites can test. A query keeps its lookups' versions, so the list never
 * goes stale. A lookup that gives too many values is left to the hub.
 *
 * @param loadLookups loads the tables that a query reads, and returns false unless they are all lookups
 */
record LookupFilters(DuckDbSyntaxService syntax, RecordColumns columns, Predicate<JsonNode> loadLookups) {
    private static final int MAX_VALUES = 1_000;
    private static final int MAX_CHARACTERS = 16_000;

    Records applyTo(Records written) {
        if (written.areOptional()) {
            return written;
        }
        var filters = new ArrayList<>(written.filters().stream()
                .map(term -> rewrite(term, this::asConstant))
                .map(term -> withList(term, written.alias()).orElse(term))
                .toList());
        var joins = new ArrayList<Join>();
        written.joins()
                .forEach(join ->
                        joins.add(asLeftJoin(join, filters, written.alias()).orElse(join)));
        return new Records(written.alias(), written.fields(), filters, joins, written.order(), written.place());
    }

    /** A subquery that gives one value of the lookups becomes that value. One that refers to the records fails here, and stays. */
    private @Nullable JsonNode asConstant(JsonNode node) {
        if (!isSubquery(node)) {
            return null;
        }
        boolean isCandidate =
                node.get("subquery_type").asText().equals("SCALAR") && !contains(node, part -> is(part, "COLLATE"));
        return !isCandidate || !loadLookups.test(node)
                ? node
                : syntax.query("SELECT typeof(v), CAST(v AS VARCHAR) FROM (SELECT " + syntax.printExpression(node)
                                + " AS v)")
                        .map(rows -> new Constant(String.valueOf(rows.getFirst().getFirst()), (String)
                                rows.getFirst().getLast()))
                        .flatMap(Constant::sql)
                        .filter(sql -> sql.length() <= MAX_CHARACTERS)
                        .map(sql -> syntax.parse("SELECT " + sql).at("/select_list/0"))
                        .orElse(node);
    }

    /** For {@code column [NOT] IN (SELECT …)}. */
    private Optional<JsonNode> withList(JsonNode term, String alias) {
        boolean isNegated = is(term, "OPERATOR_NOT");
        JsonNode test = isNegated ? childrenOf(term).getFirst() : term;
        if (!isSubquery(test)
                || !test.get("subquery_type").asText().equals("ANY")
                || !test.get("comparison_type").asText().equals("COMPARE_EQUAL")) {
            return Optional.empty();
        }
        return valuesOf(test.at("/subquery/node"), test.get("child"), alias).map(values -> {
            JsonNode in = isIn(test.get("child"), values);
            return !isNegated
                    ? in
                    : values.stream().anyMatch(Objects::isNull)
                            ? syntax.template("false")
                            : syntax.template("NOT _0", in);
        });
    }

    /**
     * An inner join on one column is a test of that column, and then a left join that finds a partner for every record.
     *
     * @param filters it loses the join's conditions, and gains the test
     */
    private Optional<Join> asLeftJoin(Join join, List<JsonNode> filters, String alias) {
        JsonNode table = join.node().get("right");
        Predicate<JsonNode> isTheirs =
                node -> namesOf(node).size() == 2 && namesOf(node).getFirst().equals(aliasOf(table));
        List<JsonNode> conditions =
                filters.stream().filter(term -> contains(term, isTheirs)).toList();
        List<JsonNode> links = conditions.stream()
                .filter(term ->
                        contains(term, node -> isSubquery(node) || (is(node, "COLUMN_REF") && !isTheirs.test(node))))
                .toList();
        if (!join.node().get("ref_type").asText().equals("CROSS")
                || links.size() != 1
                || !is(links.getFirst(), "COMPARE_EQUAL")) {
            return Optional.empty();
        }
        boolean isTheirsLeft = isTheirs.test(links.getFirst().get("left"));
        JsonNode theirs = links.getFirst().get(isTheirsLeft ? "left" : "right");
        JsonNode own = links.getFirst().get(isTheirsLeft ? "right" : "left");
        JsonNode partners = with(
                selectFrom(List.of(theirs), table),
                "where_clause",
                allOf(conditions.stream().filter(term -> !links.contains(term)).toList()));
        return valuesOf(partners, own, alias).map(values -> {
            filters.removeAll(conditions);
            filters.add(isIn(own, values));
            return new Join(
                    with(join.node(), "condition", allOf(conditions))
                            .put("join_type", "LEFT")
                            .put("ref_type", "REGULAR"),
                    join.matchesOnce());
        });
    }

    /** The distinct values of a query with one column, if they are few and have the type of that column of the records. */
    private Optional<List<@Nullable Object>> valuesOf(JsonNode query, JsonNode own, String alias) {
        String type = columns.of(own, alias).map(RecordColumns::typeOf).orElse("");
        if (!type.matches("VARCHAR|BIGINT")
                || contains(query, node -> is(node, "COLLATE"))
                || !loadLookups.test(query)) {
            return Optional.empty();
        }
        return syntax.query("SELECT DISTINCT * FROM (" + syntax.print(query) + ") ORDER BY 1 LIMIT " + (MAX_VALUES + 1))
                .filter(rows -> rows.columns().size() == 1
                        && rows.columns().getFirst().type().equals(type))
                .filter(rows -> rows.size() <= MAX_VALUES
                        && IntStream.range(0, rows.size()).map(rows::bytesOf).sum() <= MAX_CHARACTERS)
                .map(rows -> rows.stream().<@Nullable Object>map(List::getFirst).toList());
    }

    private JsonNode isIn(JsonNode column, List<@Nullable Object> values) {
        String list = values.stream()
                .filter(Objects::nonNull)
                .map(value -> value instanceof String text ? Quoting.literal(text) : String.valueOf(value))
                .collect(joining(", "));
        if (list.isEmpty()) {
            return syntax.template("false");
        }
        JsonNode in = syntax.parse("SELECT x IN (" + list + ")").at("/select_list/0");
        return rewrite(in, node -> is(node, "COLUMN_REF") ? column : null);
    }
}
