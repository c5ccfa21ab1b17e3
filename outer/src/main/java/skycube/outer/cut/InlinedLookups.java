package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.conjuncts;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.duckdb.Quoting;
import skycube.duckdb.ResultTable;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.cut.RecordsRelation.Selection;

/**
 * Writes a small lookup into the query as lists, so that the sites can use its columns themselves. That pays only for log lines, and for a top list
 * or percentile that is not grouped by the column that it joins on, which would otherwise send all its groups.
 *
 * @param own the records' column that the join compares. Likewise {@code theirs}
 * @param partners the other conditions of the join
 */
record InlinedLookups(RecordsRead read, JsonNode table, JsonNode own, JsonNode theirs, List<JsonNode> partners) {
    /** A site searches the list for each distinct value, and the query's text goes to every site. */
    private static final int MAX_ROWS = 256;

    private static final int MAX_CHARACTERS = 6_000;

    /** @param loadLookups as for {@link LookupFilters} */
    static Optional<Selection> of(Selection selection, RecordsRead read, Predicate<JsonNode> loadLookups) {
        List<Join> joins = read.records().joins();
        if ((selection.aggregates() && !read.sitesCompute())
                || (selection.limit().isEmpty() && !selection.has(Percentile::isCall))
                || joins.size() != 1) {
            return Optional.empty();
        }
        return Optional.of(joins.getFirst())
                .filter(join -> join.keepsEveryRecord()
                        && join.node().get("ref_type").asText().equals("REGULAR"))
                .flatMap(join -> linkOf(join.node(), read))
                .filter(link -> selection.groups().stream().noneMatch(group -> same(group, link.own)))
                .filter(link -> !contains(link.table, node -> is(node, "COLLATE")) && loadLookups.test(link.table))
                // A second partner doubles a record, even if none of the lookup's columns is used.
                .filter(link -> link.keysWith(link.theirs).isPresent())
                .flatMap(link -> link.applyTo(selection));
    }

    private static Optional<InlinedLookups> linkOf(JsonNode join, RecordsRead read) {
        List<JsonNode> terms = conjuncts(join.get("condition"));
        return terms.stream()
                .filter(term -> is(term, "COMPARE_EQUAL"))
                .flatMap(term -> Stream.of(List.of("left", "right"), List.of("right", "left"))
                        .filter(sides ->
                                read.columnOf(term.get(sides.getFirst())).isPresent()
                                        && is(term.get(sides.getLast()), "COLUMN_REF"))
                        .map(sides -> new InlinedLookups(
                                read,
                                join.get("right"),
                                term.get(sides.getFirst()),
                                term.get(sides.getLast()),
                                terms.stream()
                                        .filter(other -> !other.equals(term))
                                        .toList())))
                .findFirst();
    }

    private Optional<Selection> applyTo(Selection written) {
        UnaryOperator<JsonNode> inline =
                tree -> rewrite(tree, node -> isTheirs(node) ? valueOf(node).orElse(node) : null);
        Records joined = read.records();
        List<JsonNode> filters = joined.filters().stream().map(inline).toList();
        Selection selection = written.rewritten(inline)
                .over(
                        new Records(joined.alias(), List.of(), filters, List.of(), List.of(), joined.place()),
                        written.groups().stream().map(inline).toList());
        return Optional.of(selection)
                .filter(_ -> Stream.concat(
                                selection.expressions(), Stream.of(array(filters), array(selection.groups())))
                        .noneMatch(tree -> contains(tree, this::isTheirs)));
    }

    private boolean isTheirs(JsonNode node) {
        return namesOf(node).size() == 2 && namesOf(node).getFirst().equals(aliasOf(table));
    }

    /** The lookup's column as an expression over the record. */
    private Optional<JsonNode> valueOf(JsonNode column) {
        return keysWith(column)
                .map(rows -> "SELECT (%s)[list_position(%s, x)]".formatted(listOf(rows, 1), listOf(rows, 0)))
                .filter(sql -> sql.length() <= MAX_CHARACTERS)
                .map(sql -> rewrite(
                        read.syntax().parse(sql).at("/select_list/0"), node -> is(node, "COLUMN_REF") ? own : null));
    }

    /** Each key of the lookup with its value in that column. It is empty if a record could find two partners. */
    private Optional<ResultTable> keysWith(JsonNode column) {
        JsonNode condition = allOf(Lists.concat(partners, List.of(read.syntax().template("_0 IS NOT NULL", theirs))));
        String pairs = read.syntax().print(with(selectFrom(List.of(theirs, column), table), "where_clause", condition));
        return read.syntax()
                .query(pairs + " ORDER BY 1 LIMIT " + (MAX_ROWS + 1))
                .filter(rows -> rows.size() <= MAX_ROWS
                        && rows.stream().map(List::getFirst).distinct().count() == rows.size()
                        && rows.columns().stream().allMatch(one -> one.type().matches("VARCHAR|BIGINT"))
                        && read.typeOf(own)
                                .equals(Optional.of(rows.columns().getFirst().type())));
    }

    /** A list in JSON is one node of the syntax tree, however long it is. */
    private static String listOf(ResultTable rows, int column) {
        ArrayNode values = array(List.of());
        rows.forEach(row -> values.addPOJO(row.get(column)));
        return "from_json(%s, '[\"%s\"]')"
                .formatted(
                        Quoting.literal(values.toString()),
                        rows.columns().get(column).type());
    }
}
