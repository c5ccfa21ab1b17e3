package skycube.lab.cluster;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;

/** Draws statements that grow as they are spelled out, or that reach for what is not their token's. The seed decides them all. */
final class RandomStatements {
    /** It stands for the time from which a statement reads the records. */
    static final String SINCE = "SINCE";

    private static final String RECORDS = "requests WHERE ts >= " + SINCE;
    private static final List<String> LETTERS = List.of("x", "''", "\\", "é", "\t");

    /** In each of these, @ stands for a text. */
    private static final List<String> WRAPPERS = List.of(
            "nullif(@, '')",
            "coalesce(@, domain)",
            "try(@)",
            "upper(@)",
            "(@ || path)",
            "[@][1]",
            "{a: @}.a",
            "(SELECT @)",
            "split_part(@, 'q', 1)",
            "CASE @ WHEN 'a' THEN 'b' WHEN 'c' THEN path ELSE domain END",
            "(@ BETWEEN 'a' AND domain)::TEXT",
            "(@ IN ('a', 'b', path))::TEXT",
            "if(status = 200, @, 'b')",
            "array_to_string([@], ',')",
            "round_even(length(@), 1)::TEXT",
            "greatest(@, 'a')",
            "fmod(length(@), 7)::TEXT",
            "list_transform(['a'], x -> @)[1]");

    private static final List<String> USES = List.of(
            "SELECT length(@) FROM (SELECT 'a' AS domain, 'b' AS path, 1 AS status)",
            "SELECT length(@) FROM (SELECT relname AS domain, 'b' AS path, 1 AS status FROM pg_class)",
            "SELECT count(*) FROM " + RECORDS + " AND @ <> domain",
            "SELECT count(*) FROM " + RECORDS + " AND path LIKE @",
            "SELECT @, min(domain) FROM " + RECORDS + " GROUP BY 1",
            "SELECT stddev(length(@)), countif(status = 1) FROM " + RECORDS,
            "SELECT domain, path, status FROM " + RECORDS + " GROUP BY ALL HAVING @ > ''",
            "SELECT domain FROM " + RECORDS + " ORDER BY @ LIMIT 5");

    /** In each of these, @ stands for a table. */
    private static final List<String> READS = List.of(
            "FROM @",
            "FROM pg_namespace, @",
            "SELECT current_user, (SELECT list(t)::TEXT FROM @ t)",
            "FROM (SUMMARIZE FROM @), pg_class",
            "WITH RECURSIVE \"@\" AS (SELECT t::TEXT AS x FROM @ t UNION SELECT '') FROM \"@\"");

    private static final List<String> ARGUMENTS =
            List.of("", "1", "'QueryLog'", "'QueryLog', storage = 'stdout'", "'plans'", "'FROM _staging.t0'");

    private final SplittableRandom random;
    private final List<String> tableFunctions;
    private final List<String> views;

    RandomStatements(long seed) throws InterruptedException {
        random = new SplittableRandom(seed);
        try (var pool = new DuckDbPool(DuckDbPool.Limits.of(1));
                DuckDbSession session = pool.open(120_000, () -> false)) {
            tableFunctions = session
                    .query(
                            "SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type LIKE 'table%' ORDER BY 1")
                    .stream()
                    .map(row -> String.valueOf(row.getFirst()))
                    .toList();
        }
        views = tableFunctions.stream()
                .filter(name -> name.startsWith("duckdb_"))
                .toList();
    }

    /** One for each of DuckDB's table functions. */
    List<String> callsOfTableFunctions() {
        return tableFunctions.stream()
                .map(name -> pick(READS).replace("@", name + "(" + pick(ARGUMENTS) + ")"))
                .toList();
    }

    String next() {
        return switch (random.nextInt(8)) {
            case 0 -> pick(READS).replace("@", pick(List.of("plans", pick(views), "_staging.t" + random.nextInt(3))));
            case 1 -> doubledByWith();
            case 2 -> doubledByAliases();
            case 3 ->
                pick(USES)
                        .replace(
                                "@",
                                "concat("
                                        + (pick(List.of("1", "path", "[1]", "repeat('x',99999)")) + ",")
                                                .repeat(size(12_000))
                                        + "1)");
            default -> pick(USES).replace("@", nested(size(400)));
        };
    }

    private String nested(int depth) {
        List<String> wrappers = List.of(pick(WRAPPERS), pick(WRAPPERS));
        String value = text();
        for (int level = 0; level < depth; level++) {
            value = pick(wrappers).replace("@", value);
        }
        return value;
    }

    private String doubledByWith() {
        int steps = size(40);
        String step = pick(List.of(
                "SELECT x || x AS x FROM @",
                "SELECT {a: x, b: x} AS x FROM @",
                "FROM @ UNION ALL FROM @",
                "SELECT *, * FROM @"));
        return IntStream.range(0, steps)
                .mapToObj(n -> ", t" + (n + 1) + " AS (" + step.replace("@", "t" + n) + ")")
                .collect(joining(
                        "",
                        "WITH t0 AS (SELECT " + text() + " AS x FROM " + RECORDS + ")",
                        " SELECT max(x) FROM t" + steps));
    }

    private String doubledByAliases() {
        return IntStream.range(0, size(40))
                .mapToObj(n -> ", least(a%d, a%<d) AS a%d".formatted(n, n + 1))
                .collect(joining("", "SELECT " + text() + " AS a0", ", count(*) FROM " + RECORDS + " GROUP BY ALL"));
    }

    private String text() {
        return switch (random.nextInt(5)) {
            case 0 -> "domain";
            case 1 -> "repeat('" + pick(LETTERS) + "', " + (1 << random.nextInt(16, 25)) + ")";
            default -> "'" + pick(LETTERS).repeat(random.nextInt(28_000)) + "'";
        };
    }

    /** Each order of magnitude is as likely as the next. */
    private int size(int most) {
        return (int) Math.pow(most, random.nextDouble(0.25, 1));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
