package skycube.outer.cut;

import static java.util.stream.Collectors.joining;
import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skycube.cube.Column;
import skycube.cube.ScalarExpression;
import skycube.duckdb.Quoting;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * An expression over the record that each site has its own DuckDB work out, so that its values cross the links and not its
 * arguments. A value crosses as a text that sorts as the value does: {@code ~} for null, and otherwise {@code =} and the value.
 * Before one that is neither text nor a truth stand its sort key and a colon.
 */
record SiteExpression(JsonNode expression, String type, Column.Computed column) {
    /**
     * It is empty if sites cannot work the expression out, or would gain nothing by it. Times are left to {@link TimeGranularityFinder},
     * since a site would have to keep each millisecond apart.
     *
     * @param isWorthIt one of the columns that it reads must pass this
     */
    static Optional<SiteExpression> of(JsonNode expression, RecordsRead read, Predicate<Column> isWorthIt) {
        List<Column> columns = read.columnsIn(expression);
        boolean isPossible = read.sitesCompute()
                && !read.records().areOptional()
                && columns.stream().anyMatch(isWorthIt)
                && columns.stream().noneMatch(Column.Time.class::isInstance)
                && !contains(
                        expression,
                        node -> is(node, "COLLATE") || functionOf(node).equals("error"))
                && read.needsOnlyTheRecord(expression);
        return !isPossible
                ? Optional.empty()
                : read.typeOf(expression)
                        .flatMap(type -> codingOf(type)
                                .map(coding -> read.syntax()
                                        .template(
                                                "coalesce('=' || " + coding + ", '~')",
                                                GroupTable.guarded(expression, read)))
                                .map(coded -> new SiteExpression(
                                        expression, type, new Column.Computed(scalarOf(coded, read)))));
    }

    /** @param guarded it needs only the record, and cannot fail */
    static ScalarExpression scalarOf(JsonNode guarded, RecordsRead read) {
        JsonNode plain = read.replacing(aliased(guarded, ""), column -> columnRef(column.name()));
        return new ScalarExpression(read.syntax().printExpression(plain), read.columnsIn(guarded));
    }

    /** Its text in the sites' dialect. */
    static String spelled(ScalarExpression scalar) {
        return "duckdb(" + Quoting.literal(scalar.sql())
                + scalar.columns().stream()
                        .map(column -> ", " + RecordColumns.spelled(column))
                        .collect(joining()) + ")";
    }

    /** For a condition: the records for which it is true. */
    RecordPredicate isTrue() {
        return RecordPredicate.of(spelled(column.scalar()) + " = '=true'");
    }

    RecordPredicate isNull() {
        return RecordPredicate.of(spelled(column.scalar()) + " = '~'");
    }

    /** The expression's value, from the text that has crossed. */
    JsonNode decoded(JsonNode text, DuckDbSyntaxService syntax) {
        String start = sortsAsText(type) ? "2" : "1 + strpos(_0, ':')";
        return syntax.cast(syntax.template("substr(nullif(_0, '~'), " + start + ")", text), type);
    }

    /** Equal values must have equal texts. That rules out intervals, and is why 0 is added to what could be -0.0. */
    private static Optional<String> codingOf(String type) {
        if (sortsAsText(type)) {
            return Optional.of("CAST(_0 AS VARCHAR)");
        }
        return Optional.of(
                        "hex(create_sort_key(%1$s, 'ASC NULLS LAST', '', 'ASC NULLS LAST')) || ':' || CAST(%1$s AS VARCHAR)"
                                .formatted(type.matches("FLOAT|DOUBLE") ? "_0 + 0" : "_0"))
                .filter(_ -> Constant.isNumberType(type) || type.matches("DATE|TIMESTAMP"));
    }

    private static boolean sortsAsText(String type) {
        return type.matches("VARCHAR|BOOLEAN");
    }
}
