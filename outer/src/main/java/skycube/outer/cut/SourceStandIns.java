package skycube.outer.cut;

import static java.util.stream.Collectors.joining;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.tableAliasOf;
import static skycube.outer.tree.Trees.texts;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Quoting;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.SourceColumn.Role;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;
import skycube.sql.ValueTrend;

/**
 * Puts a <em>stand-in</em> in the place of each read of {@code answers.NAME}: an aggregation over records that has the table's columns.
 * Keys, bounds and upper limits are then traced through the query as through any other. The SQL that runs has the source's rows in that place.
 *
 * <p>A stand-in has the columns as they will be in a final, since the reader's own answer carries the doubts. In the rows that it
 * reads, {@code c0} and {@code c1} are the window's start and end, and {@code c4} is {@code maybe}.
 */
final class SourceStandIns {
    /** The names of the records that stand-ins aggregate begin with this. */
    static final String RECORDS = "_read";

    /** @param select the stand-in */
    private record Read(TableName source, JsonNode select) {}

    private final DuckDbSyntaxService syntax;
    private final DuckDbSession session;
    private final Map<TableName, SourceTable> sources = new LinkedHashMap<>();
    private final List<Read> reads = new ArrayList<>();

    SourceStandIns(DuckDbSyntaxService syntax, DuckDbSession session, Map<TableName, TableCatalog.Entry> tables) {
        this.syntax = syntax;
        this.session = session;
        tables.forEach((name, table) -> {
            if (table instanceof SourceTable source) {
                sources.put(name, source);
            }
        });
    }

    List<SourceTable> sources() {
        return List.copyOf(sources.values());
    }

    JsonNode putInto(JsonNode query) {
        Trees.find(query, Normalizer::isRecords).ifPresent(records -> {
            throw new UnsupportedQueryException(
                    records,
                    "a standing query reads either records or answers. Put this read into a standing query of its own, and read that one's answers here");
        });
        return rewrite(query, node -> {
            if (is(node, "BASE_TABLE") && sources.get(Normalizer.nameOf(node)) instanceof SourceTable source) {
                reads.add(new Read(Normalizer.nameOf(node), standIn(source)));
                return subqueryTable(
                        reads.getLast().select(), tableAliasOf(node), texts(node.get("column_name_alias")));
            }
            List<String> names = namesOf(node);
            return names.size() == 3 && sources.containsKey(new TableName(names.get(0), names.get(1)))
                    ? with(
                            node,
                            "column_names",
                            elements(node.get("column_names")).subList(1, 3))
                    : null;
        });
    }

    /**
     * @param query what {@link #putInto} has given
     * @param now see {@link DerivedCut#now}
     * @param fragments it gets the SQL that runs in the place of each stand-in
     */
    List<DerivedCut.Source> findUses(
            JsonNode query, String now, Map<JsonNode, OuterSqlFragment> fragments, Consumer<String> warn) {
        var uses = new ArrayList<DerivedCut.Source>();
        sources.forEach((name, table) -> {
            List<JsonNode> own = reads.stream()
                    .filter(read -> read.source().equals(name))
                    .map(Read::select)
                    .toList();
            DerivedCut.Source use = new SourceUseFinder(syntax, table, own).find(name.name(), query, now);
            OuterSqlFragment fragment = fragmentOf(uses.size(), use);
            own.forEach(select -> fragments.put(select, fragment));
            uses.add(use);
            if (use.merges().isEmpty()) {
                warn.accept(
                        "each revision reads all its windows of " + name
                                + " anew. To read only what is new, take just sum, min or max of its values, and only compare a window's time with constants");
            }
        });
        return uses;
    }

    /** Declares that source's tables, and returns the SQL that runs in the place of its stand-ins. */
    private OuterSqlFragment fragmentOf(int number, DerivedCut.Source source) {
        List<SourceColumn> columns = source.columns();
        session.declare("", DerivedCut.tableOfRows(number), source.columnsOfRows());
        session.declare("", DerivedCut.tableOfInexactWindows(number), source.columnsOfInexactWindows());
        String items = itemsOf(columns, place -> "r." + SourceColumn.nameAt(place));
        return new OuterSqlFragment(
                Optional.of(syntax.parse("SELECT " + items + " FROM " + DerivedCut.tableOfRows(number) + " r")),
                _ -> Optional.of(withBounds(number, source, items)),
                List.of(),
                CutQuery.Membership.UNKNOWN);
    }

    private JsonNode standIn(SourceTable source) {
        List<SourceColumn> columns = source.layout();
        IntFunction<String> name = place -> columns.get(place).role() == Role.TIME
                ? columns.get(place).name()
                : source.locations().columns().get(columns.get(place).name()) instanceof Column.Location location
                        ? lower(location.name())
                        : SourceColumn.nameAt(place);
        var taken = new HashSet<String>();
        List<TypedColumn> fields = IntStream.range(0, columns.size())
                .mapToObj(place -> new TypedColumn(
                        CutQuery.freeName(name.apply(place), taken),
                        columns.get(place).type()))
                .toList();
        String table = RECORDS + reads.size();
        session.declare(Normalizer.RECORDS, table, fields);
        String items = itemsOf(
                columns,
                place -> (switch (columns.get(place).role()) {
                            case TOTAL -> "CAST(sum(r.%s) AS %s)";
                            case VALUE -> aggregateLike(columns.get(place).trend());
                            default -> "r.%s";
                        })
                        .formatted(fields.get(place).name(), fields.get(place).type()));
        return syntax.parse("SELECT " + items + " FROM " + Normalizer.RECORDS + "." + table + " r GROUP BY ALL");
    }

    /** Nothing is known of how first() grows. */
    private static String aggregateLike(ValueTrend trend) {
        return switch (trend) {
            case MAXIMUM -> "max(r.%s)";
            case MINIMUM -> "min(r.%s)";
            case TYPICAL -> "CAST(avg(r.%s) AS %s)";
            case UNKNOWN -> "first(r.%s)";
        };
    }

    private static String itemsOf(List<SourceColumn> columns, IntFunction<String> value) {
        return columns.stream()
                .map(column -> (column.role() == Role.STATE
                                ? "CAST(" + (column.name().equals("final") ? 1 : 0) + " AS " + column.type() + ")"
                                : value.apply(column.valuePlace()))
                        + " AS " + Quoting.identifier(column.name()))
                .collect(joining(", "));
    }

    private BoundedQuery withBounds(int number, DerivedCut.Source source, String items) {
        List<SourceColumn> columns = source.columns();
        List<Optional<Ends>> ends = columns.stream()
                .map(column -> endsOf(column.valuePlace(), columns))
                .toList();
        String inexact = DerivedCut.tableOfInexactWindows(number);
        JsonNode query = syntax.parse("SELECT %s FROM (FROM %s %s) r LEFT JOIN %s i USING (c0, c1)"
                .formatted(items, DerivedCut.tableOfRows(number), unlistedRows(number, source), inexact));
        JsonNode isSure = syntax.template("NOT r.c4");
        return new BoundedQuery(
                with(
                        query,
                        "select_list",
                        Lists.concat(
                                elements(query.get("select_list")),
                                GroupTable.named("_end", BoundedQuery.furtherColumns(ends, isSure)))),
                ends,
                columns.size(),
                Optional.of(
                        syntax.template("NOT EXISTS (FROM " + inexact + " WHERE has_unlisted AND NOT one_per_group)")));
    }

    private Optional<Ends> endsOf(int value, List<SourceColumn> columns) {
        int low = Lists.placeWhere(columns, column -> column.role() == Role.LOW && column.valuePlace() == value);
        if (low < 0) {
            return Optional.empty();
        }
        boolean isTotal = columns.get(value).role() == Role.TOTAL;
        // An extreme, a mean or a percentile that has had one record is never null again.
        String orInInexactWindow = isTotal
                ? " OR r.c%2$d > 0"
                : columns.get(value).trend() == ValueTrend.UNKNOWN
                        ? ""
                        : " OR (r.c%1$d IS NOT NULL AND r.c%2$d IS NOT NULL)";
        Function<String, JsonNode> sql = text -> syntax.template(text.formatted(value, low, low + 1));
        return Optional.of(new Ends(
                sql.apply(isTotal ? "coalesce(r.c%2$d, 0)" : "r.c%2$d"),
                sql.apply(isTotal ? "coalesce(r.c%3$d, CASE WHEN i.has_unlisted IS NULL THEN 0 END)" : "r.c%3$d"),
                sql.apply("(i.has_unlisted IS NULL AND r.c%1$d IS NOT NULL)" + orInInexactWindow),
                Constant.isNumberType(columns.get(value).type()),
                isTotal));
    }

    /** Each group gets a row in doubt for each window that may have left it unlisted, so that its sums have upper bounds. */
    private static String unlistedRows(int number, DerivedCut.Source source) {
        if (source.merges().isEmpty()) {
            return "";
        }
        List<String> keys = IntStream.range(0, source.merges().size())
                .filter(place -> source.merges().get(place) == OutputMergeRule.KEY)
                .mapToObj(SourceColumn::nameAt)
                .toList();
        return """
                UNION ALL SELECT i.* EXCLUDE (has_unlisted, one_per_group) REPLACE (true AS c4%s)
                FROM (SELECT DISTINCT 0%s FROM %3$s) k CROSS JOIN (FROM %4$s WHERE has_unlisted AND one_per_group) i
                ANTI JOIN %3$s s ON s.c0 = i.c0%5$s""".formatted(
                        keys.stream().map(", k.%1$s AS %1$s"::formatted).collect(joining()),
                        keys.stream().map(", %s"::formatted).collect(joining()),
                        DerivedCut.tableOfRows(number),
                        DerivedCut.tableOfInexactWindows(number),
                        keys.stream()
                                .map(" AND s.%1$s IS NOT DISTINCT FROM k.%1$s"::formatted)
                                .collect(joining()));
    }
}
