package skycube.outer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.JsonValue;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.TableCatalog;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.SqlException;

/** Puts a query to the product's classes over {@link PlainSites}, and to DuckDB over the same records. */
public final class Oracle {
    /** Its children end with the JVM. */
    public static final DuckDbPool POOL = new DuckDbPool(DuckDbPool.Limits.of(2));

    private static final long TIMEOUT_MILLIS = 60_000;

    /** Each status is there once at most, but a domain may have two owners. */
    static final Map<String, Table> LOOKUPS = Map.of(
            "meanings",
            table(
                    "meanings",
                    "status BIGINT,meaning VARCHAR",
                    List.of(
                            List.of(200L, "fine"),
                            List.of(204L, "fine"),
                            Arrays.asList(404L, null),
                            List.of(999L, "odd"))),
            "owners",
            table(
                    "owners",
                    "domain VARCHAR,owner VARCHAR,price DOUBLE",
                    List.of(
                            List.of("a.com", "ann", 0.5),
                            List.of("a.com", "bob", 2.0),
                            List.of("www.b.com", "bob", 0.25))));

    static final TableCatalog CATALOG =
            name -> Optional.ofNullable(LOOKUPS.get(name.toString())).map(table -> new TableCatalog.Entry() {
                @Override
                public List<TypedColumn> columns() {
                    return table.columns();
                }

                @Override
                public Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to) {
                    return table.rows();
                }

                /** Only one of the two has a version, so that both ways to filter by a table are tried. */
                @Override
                public Optional<String> version() {
                    return Optional.of(name.toString()).filter("meanings"::equals);
                }

                @Override
                public boolean isUnique(String column) {
                    return column.equals("status");
                }
            });

    final PlainSites sites;
    final OneTimeSqlRunner product;
    private final Schema schema;

    Oracle(int records, long seed) {
        this(records, seed, Schema.CDN);
    }

    /** Every field is optional, and often null. */
    static Oracle withNulls(int records, long seed) {
        List<Column.Field> fields = Schema.CDN.fields().stream()
                .map(field -> new Column.Field(field.name(), field.type(), field.index(), field.isMeasure(), true))
                .toList();
        List<Column.Level> levels = Schema.CDN.levels().stream()
                .map(level ->
                        new Column.Level(level.name(), fields.get(level.source().index()), level.rule()))
                .toList();
        var oracle = new Oracle(records, seed, new Schema("requests", fields, levels));
        oracle.sites.makeNulls(new SplittableRandom(seed));
        return oracle;
    }

    private Oracle(int records, long seed, Schema schema) {
        this.schema = schema;
        sites = new PlainSites(records, seed);
        product = new OneTimeSqlRunner(schema, POOL, sites, CATALOG);
    }

    public static CutQuery cut(String sql) throws InterruptedException {
        return new Oracle(0, 0)
                .product.describe(new OneTimeQuestion(sql, PlainSites.SPAN, TIMEOUT_MILLIS), () -> false);
    }

    public static CutQuery standingCut(String sql) throws InterruptedException {
        return new Oracle(0, 0).cutAsStanding(sql);
    }

    CutQuery cutAsStanding(String sql) throws InterruptedException {
        try (var session = POOL.open(TIMEOUT_MILLIS, () -> false)) {
            return QueryCutter.standing(session, schema, CATALOG, sql, _ -> true)
                    .cut();
        }
    }

    Answer answer(String sql) throws InterruptedException {
        return product.answer(new OneTimeQuestion(sql, PlainSites.SPAN, TIMEOUT_MILLIS), () -> false)
                .answer();
    }

    List<List<Object>> truth(String sql) throws InterruptedException {
        List<Column> columns = Schema.CDN.columnsWithTimes();
        String declared = columns.stream()
                .map(column -> column.name()
                        + (column instanceof Column.Time
                                ? " TIMESTAMP"
                                : column.type() == Column.Type.TEXT ? " VARCHAR" : " BIGINT"))
                .collect(joining(","));
        try (var session = POOL.open(TIMEOUT_MILLIS, () -> false)) {
            session.load(table(
                    "requests",
                    declared,
                    sites.records.stream()
                            .map(record -> columns.stream()
                                    .map(column -> record.get(column.name()))
                                    .toList())
                            .toList()));
            LOOKUPS.values().forEach(session::load);
            String now = "epoch_ms(" + PlainSites.END + ")";
            return List.copyOf(session.query(sql.replace("now()", now)
                    .replace("current_date", "CAST(" + now + " AS DATE)")
                    .replace("approx_quantile", "quantile_disc")
                    .replace("approx_count_distinct(", "count(DISTINCT ")));
        }
    }

    /**
     * Checks the exact answer, and then the bounds of blurred ones.
     *
     * @param oracleSql the same query for DuckDB. Order counts if it ends in an ORDER BY
     */
    void check(String sql, String oracleSql) throws InterruptedException {
        CutQuery cut;
        try {
            cut = product.describe(new OneTimeQuestion(sql, PlainSites.SPAN, TIMEOUT_MILLIS), () -> false);
        } catch (RuntimeException e) {
            throw new AssertionError(sql + "\n" + e, e);
        }
        check(cut, sql, oracleSql);
    }

    /** The same for a cut that is given. */
    void check(CutQuery cut, String sql, String oracleSql) throws InterruptedException {
        List<List<Object>> truth = truth(oracleSql);
        String about = sql + "\n  parts " + cut.parts() + "\n  outer " + cut.outer() + "\n";
        List<Plan> plans =
                cut.parts().stream().map(part -> Plan.compile(schema, part)).toList();
        boolean isOrdered = oracleSql.matches("(?s).* ORDER BY [^()]*(\\([^()]*\\)[^()]*)*");
        for (int seed = 0; seed < 3; seed++) {
            sites.blur = seed == 0 ? null : new SplittableRandom(seed);
            try (var session = POOL.open(TIMEOUT_MILLIS, () -> false)) {
                LOOKUPS.values().forEach(session::load);
                List<Answer> parts = sites.answer(plans, PlainSites.SPAN, 0, () -> false);
                Answer answer = cut.hasOuter()
                        ? new OuterSqlRunner(cut, plans).answer(session, PlainSites.SPAN, parts)
                        : parts.getFirst();
                assertThat(answer.isFinal() || seed > 0).as(about).isTrue();
                if (answer.exact()) {
                    checkExact(rowsOf(answer), truth, isOrdered, about);
                }
                checkBounds(answer, truth, about);
            } catch (SqlException e) {
                throw new AssertionError(about + e, e);
            } finally {
                sites.blur = null;
            }
        }
    }

    static List<Row> rowsOf(Answer answer) {
        return answer.rows().page(0, answer.rows().count());
    }

    private static void checkExact(List<Row> rows, List<List<Object>> truth, boolean isOrdered, String about) {
        assertThat(rows).as(about + "the truth is " + truth).hasSameSizeAs(truth);
        var unmatched = new ArrayList<>(truth);
        for (Row row : rows) {
            List<List<Object>> candidates = isOrdered ? unmatched.subList(0, 1) : unmatched;
            List<Object> match = candidates.stream()
                    .filter(candidate -> holds(row, candidate))
                    .findFirst()
                    .orElse(null);
            assertThat(match).as(about + row + " is none of " + candidates).isNotNull();
            unmatched.remove(match);
        }
    }

    private static void checkBounds(Answer answer, List<List<Object>> truth, String about) {
        List<Row> rows = rowsOf(answer);
        for (Row row : rows) {
            assertThat(row.maybe() || truth.stream().anyMatch(candidate -> holds(row, candidate)))
                    .as(() -> about + row + " is sure, but not in " + truth)
                    .isTrue();
        }
        for (List<Object> wanted : truth) {
            boolean isUnlisted = answer.unlisted() != null
                    && IntStream.range(0, wanted.size())
                            .allMatch(place ->
                                    !(answer.unlisted().get(answer.columns().get(place)) instanceof Row.Bounded bounds)
                                            || holds(bounds, wanted.get(place)));
            assertThat(isUnlisted || rows.stream().anyMatch(row -> holds(row, wanted)))
                    .as(() -> about + wanted + " is neither in " + rows + " nor in " + answer.unlisted())
                    .isTrue();
        }
    }

    private static boolean holds(Row row, List<Object> truth) {
        return row.values().size() == truth.size()
                && IntStream.range(0, truth.size())
                        .allMatch(place -> holds(row.values().get(place), truth.get(place)));
    }

    /** DuckDB's own sums of doubles depend on the records' order, so doubles may differ in their last digits. */
    private static boolean holds(Row.Value value, Object truth) {
        return switch (value) {
            case Row.Exact(Double number) ->
                truth instanceof Number other
                        && Math.abs(number - other.doubleValue()) <= 1e-11 * Math.max(1e-3, Math.abs(number));
            case Row.Exact(Row.Json(String text)) -> new JsonValue(text).equals(truth);
            case Row.Exact(Long number) when truth instanceof Double other -> number.doubleValue() == other;
            case Row.Exact exact -> Objects.equals(exact.value(), truth);
            case Row.Bounded(var _, Number low, Number high) ->
                !(truth instanceof Number number) || (isAtMost(low, number) && isAtMost(number, high));
        };
    }

    private static boolean isAtMost(Number one, Number other) {
        return one == null
                || other == null
                || one.doubleValue()
                        <= other.doubleValue() + (one instanceof Double ? 1e-11 * Math.abs(one.doubleValue()) : 0);
    }

    private static Table table(String name, String columns, List<? extends List<?>> rows) {
        return new Table(
                "",
                name,
                Stream.of(columns.split(","))
                        .map(column -> new TypedColumn(column.split(" ")[0], column.split(" ")[1]))
                        .toList(),
                rows);
    }
}
