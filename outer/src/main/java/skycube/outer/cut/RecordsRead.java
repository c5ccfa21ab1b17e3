package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import skycube.cube.Column;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * One read of the records, and what DuckDB can tell of the expressions over it.
 *
 * @param span the booked times that are asked about, as far as they are known
 * @param abilities what an aggregation may ask of the sites
 */
record RecordsRead(
        DuckDbSyntaxService syntax,
        RecordColumns columns,
        Records records,
        RecordPredicate.Times span,
        SiteAbilities abilities) {
    boolean sitesCompute() {
        return abilities != SiteAbilities.NONE;
    }

    RecordsRead of(Records other) {
        return new RecordsRead(syntax, columns, other, span, abilities);
    }

    Optional<Column> columnOf(JsonNode node) {
        return columns.of(node, records.alias());
    }

    /** Each of the records' columns that it reads, once. */
    List<Column> columnsIn(JsonNode tree) {
        var used = new LinkedHashSet<Column>();
        visit(tree, node -> columnOf(node).ifPresent(used::add));
        return List.copyOf(used);
    }

    boolean usesRecords(JsonNode tree) {
        return contains(tree, this::owns);
    }

    /** Whether the node is a column of the records, or of the part that takes their place. */
    boolean owns(JsonNode node) {
        return namesOf(node).size() == 2 && namesOf(node).getFirst().equals(records.alias());
    }

    /** Whether a site has all that it takes to compute the expression. */
    boolean needsOnlyTheRecord(JsonNode expression) {
        return !contains(
                        expression,
                        node -> isSubquery(node)
                                || (namesOf(node).size() > 1 && columnOf(node).isEmpty()))
                && typeOf(expression, columns.table(records.alias())).isPresent();
    }

    /** The type of an expression or aggregate. It is empty if that refers to an outer query. */
    Optional<String> typeOf(JsonNode expression) {
        UnaryOperator<JsonNode> same = UnaryOperator.identity();
        return columnOf(expression)
                .map(RecordColumns::typeOf)
                .or(() -> typeOf(expression, records.joinedTo(columns.table(records.alias()), same, same)));
    }

    /** The expression with that value in the place of each of the records' columns. */
    JsonNode replacing(JsonNode expression, Function<Column, JsonNode> value) {
        return rewrite(expression, node -> columnOf(node).map(value).orElse(null));
    }

    /** Whether the expression is null in any row that has no record. */
    boolean isNullWithoutRecord(JsonNode expression) {
        return !records.areOptional()
                || syntax.evaluate(withoutRecord(expression))
                        .filter(value -> value.text() == null)
                        .isPresent();
    }

    /** The expression with null in the place of each of the records' columns. */
    JsonNode withoutRecord(JsonNode expression) {
        return replacing(expression, column -> syntax.template("CAST(NULL AS " + RecordColumns.typeOf(column) + ")"));
    }

    /** The expression's value if each of its integers and times is the least, or the greatest, that it can be. */
    Optional<Constant> valueAtEnd(JsonNode expression, boolean isGreatest) {
        return syntax.evaluate(atEnd(expression, isGreatest));
    }

    JsonNode atEnd(JsonNode expression, boolean isGreatest) {
        return replacing(expression, column -> valueAt(column, isGreatest));
    }

    JsonNode valueAt(Column column, boolean isGreatest) {
        String value = RecordColumns.literal(column, isGreatest ? RecordColumns.greatest(column) : 0);
        return syntax.template("CAST(" + value + " AS " + RecordColumns.typeOf(column) + ")");
    }

    /** A test that all records of the span pass or fail is left out, so that equal questions share their view. */
    RecordPredicate atLeast(Column column, long value) {
        boolean isDecided = column.equals(Column.Time.BOOKED) && (value <= span.from() || value >= span.to());
        return isDecided && span.from() != Long.MIN_VALUE
                ? RecordPredicate.of(value <= span.from())
                : RecordPredicate.atLeast(column, value);
    }

    private Optional<String> typeOf(JsonNode expression, JsonNode table) {
        return syntax.describe(selectFrom(List.of(expression), table))
                .map(columns -> columns.getFirst().type());
    }
}
