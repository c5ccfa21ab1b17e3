package skycube.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random query in the dialect, and the same with the documented order for ties spelled out for DuckDB. */
record RandomQuery(String sql, String oracleSql, String ungatedSql, int keyCount) {
    private static final List<String> KEYS =
            List.of("domain", "path", "status", "site", "region", "parent_domain", "section", "status_class");
    private static final List<String> RARER_KEYS = List.of(
            "bytes",
            "latency_us",
            "ts",
            "event_ts",
            "date_trunc('second', ts)",
            "date_trunc('minute', event_ts)",
            "date_trunc('hour', event_ts)",
            "date_trunc('day', ts)",
            "date_trunc('week', ts)",
            "time_bucket(INTERVAL 7 SECOND, ts)",
            "time_bucket(INTERVAL '11 minutes', event_ts)",
            "time_bucket(INTERVAL '5 days', event_ts)",
            "time_bucket(INTERVAL '15001 milliseconds', ts, TIMESTAMP '2030-01-01 00:00:01')");
    private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=", "!=");

    /** The group columns come first in SELECT, so that a row's key is its first values. */
    static RandomQuery of(SplittableRandom random) {
        var draw = new Draw(random);
        List<String> keys = Stream.generate(() -> draw.one(random.nextInt(4) == 0 ? RARER_KEYS : KEYS))
                .limit(random.nextInt(random.nextInt(8) == 0 ? 12 : 4))
                .distinct()
                .toList();
        var items = new ArrayList<>(keys);
        items.add(draw.aggregate() + " AS v0");
        IntStream.range(1, 1 + random.nextInt(3)).forEach(i -> items.add(draw.value(2, keys) + " AS v" + i));
        if (random.nextInt(4) == 0) {
            items.add(draw.timeAggregate() + " AS t");
        }
        String groups = "SELECT " + String.join(", ", items) + " FROM requests"
                + (random.nextBoolean() ? " WHERE " + draw.filter(2) : "")
                + clause(" GROUP BY ", keys.stream());
        String gated = groups + (random.nextInt(3) == 0 ? " HAVING " + draw.having(2, keys) : "");
        List<String> order =
                Stream.generate(() -> draw.sort(keys)).limit(random.nextInt(3)).toList();
        String limit = random.nextBoolean() ? " LIMIT " + random.nextInt(6) : "";
        return new RandomQuery(
                gated + clause(" ORDER BY ", order.stream()) + limit,
                gated + clause(" ORDER BY ", Stream.concat(order.stream(), keys.stream())) + limit,
                groups,
                keys.size());
    }

    /** One that lists log lines. DuckDB's table has them in the order in which they were saved. */
    static RandomQuery ofLines(SplittableRandom random) {
        var draw = new Draw(random);
        List<String> columns =
                Stream.concat(KEYS.stream(), RARER_KEYS.stream().limit(4)).toList();
        List<String> items = Stream.generate(() -> draw.one(columns))
                .limit(random.nextInt(1, 6))
                .distinct()
                .toList();
        String lines = "SELECT " + String.join(", ", items) + " FROM requests"
                + (random.nextBoolean() ? " WHERE " + draw.filter(2) : "");
        List<String> order = Stream.generate(() -> draw.one(draw.one(columns), "1") + draw.one("", " DESC"))
                .limit(random.nextInt(4))
                .toList();
        String limit = " LIMIT " + draw.one("0", "1", "7", "40", "10000");
        return new RandomQuery(
                lines + clause(" ORDER BY ", order.stream()) + limit,
                lines + clause(" ORDER BY ", Stream.concat(order.stream(), Stream.of("ts, site, rowid"))) + limit,
                lines,
                items.size());
    }

    private static String clause(String keyword, Stream<String> terms) {
        String text = terms.collect(Collectors.joining(", "));
        return text.isEmpty() ? "" : keyword + text;
    }

    private record Draw(SplittableRandom random) {
        String filter(int depth) {
            return switch (random.nextInt(depth == 0 ? 3 : 0, 11)) {
                case 9, 10 -> timeTest(one("ts", "event_ts"));
                case 0 -> "(" + filter(depth - 1) + " AND " + filter(depth - 1) + ")";
                case 1 -> "(" + filter(depth - 1) + " OR " + filter(depth - 1) + ")";
                case 2 -> "NOT " + filter(depth - 1);
                case 3, 4, 5 -> textTest(one("domain", "path", "site", "region", "parent_domain", "section"));
                default -> integerTest(one("status", "status", "status_class", "latency_us"));
            };
        }

        String textTest(String column) {
            return switch (random.nextInt(4)) {
                case 0 -> column + one(" ", " NOT ") + "IN (" + text(column) + ", " + text(column) + ")";
                case 1 ->
                    column + one(" ", " NOT ") + "LIKE "
                            + one("'%a%'", "'_.%'", "'%.com'", "'/%/_'", "'%'", "'fra'", "'%e%e'");
                case 2 -> text(column) + " " + one(COMPARISONS) + " " + column;
                default -> column + " " + one(COMPARISONS) + " " + text(column);
            };
        }

        String integerTest(String column) {
            Supplier<String> number =
                    () -> one("200", "404", "500", "499.5", "4", "5", "-1", "0", "3e2", "9999999999999");
            return switch (random.nextInt(4)) {
                case 0 -> column + one(" ", " NOT ") + "IN (" + number.get() + ", " + number.get() + ")";
                case 1 -> column + one(" ", " NOT ") + "BETWEEN " + number.get() + " AND " + number.get();
                default -> column + " " + one(COMPARISONS) + " " + number.get();
            };
        }

        String timeTest(String subject) {
            return switch (random.nextInt(4)) {
                case 0 -> subject + one(" ", " NOT ") + "IN (" + time() + ", " + time() + ")";
                case 1 -> subject + one(" ", " NOT ") + "BETWEEN " + time() + " AND " + time();
                case 2 -> time() + " " + one(COMPARISONS) + " " + subject;
                default -> subject + " " + one(COMPARISONS) + " " + time();
            };
        }

        String time() {
            return random.nextBoolean()
                    ? "epoch_ms(" + Request.random(random).booked() + ")"
                    : "TIMESTAMP '"
                            + one(
                                    "2027-01-04",
                                    "2027-01-03 23:59:05",
                                    "2027-01-03T23:58:30.001",
                                    "2027-01-04 00:00:00.0005",
                                    "1960-01-01",
                                    "9999-12-31")
                            + "'";
        }

        String timeAggregate() {
            return one("min", "max") + one("(ts)", "(event_ts)") + one("", " FILTER (WHERE " + filter(0) + ")");
        }

        String text(String column) {
            return "'" + String.valueOf(Request.random(random).get(column)).replace("'", "''") + "'";
        }

        String aggregate() {
            String column = one("bytes", "latency_us", "status");
            String fraction = one("0", "0.07", "0.5", "0.55", "0.99", "1.0");
            String call = switch (random.nextInt(6)) {
                case 5 ->
                    one("median(%s)", "quantile_disc(%s, %s)", "quantile_cont(%s, %s)")
                            .formatted(column, fraction);
                case 0, 1 -> "count(*)";
                case 2, 3 -> one("sum", "sum", "min", "max", "avg") + "(" + column + ")";
                default ->
                    one("percentile_disc(", "percentile_disc(", "percentile_cont(") + fraction
                            + ") WITHIN GROUP (ORDER BY " + column + one("", " DESC") + ")";
            };
            return call + (random.nextInt(3) == 0 ? " FILTER (WHERE " + filter(1) + ")" : "");
        }

        String function(int depth, List<String> keys) {
            if (random.nextInt(8) == 0) {
                return one(
                                "CAST(%s AS FLOAT)",
                                "round(CAST(%s AS FLOAT) / count(*) * 100.0, 1)", "(CAST(%s AS FLOAT) - 0.3)")
                        .formatted(aggregate())
                        .transform(text -> "CAST(" + text + " AS DOUBLE)");
            }
            String template = one(
                    "round(%s)",
                    "round(%s, 2)",
                    "round(%s, -1)",
                    "floor(%s)",
                    "ceil(%s)",
                    "abs(%s)",
                    "CAST(%s AS HUGEINT)",
                    "CAST(%s AS DOUBLE)",
                    "CAST(%s AS DECIMAL(38, 1))",
                    "divide(%s, %s)",
                    "coalesce(%s, %s)",
                    "greatest(%s, %s)",
                    "least(%s, %s)",
                    "nullif(%s, %s)",
                    "if(%s > 3, %s, %s)");
            return template.formatted(
                    Stream.generate(() -> value(depth - 1, keys)).limit(3).toArray());
        }

        String value(int depth, List<String> keys) {
            if (depth > 0 && random.nextInt(4) == 0) {
                return function(depth, keys);
            }
            return switch (random.nextInt(depth == 0 ? 4 : 0, 9)) {
                case 0, 1, 2 ->
                    "(" + value(depth - 1, keys) + one(" + ", " - ", " / ", " / ") + value(depth - 1, keys) + ")";
                case 3 -> one("100.0 * ", "-", "0.1 * ", "3 * ", "count(*) * ") + "(" + value(depth - 1, keys) + ")";
                case 4 -> one("2", "0.3", "1.5e0", "0", keys.contains("status") ? "status" : "10");
                case 5 -> one("", "100.0 * ") + "count(*) FILTER (WHERE status >= 500) / count(*)";
                default -> aggregate();
            };
        }

        String having(int depth, List<String> keys) {
            String key = keys.isEmpty() ? "status" : one(keys);
            return switch (random.nextInt(depth == 0 ? 3 : 0, 9)) {
                case 8 -> timeTest(timeAggregate());
                case 0, 1 -> "(" + having(depth - 1, keys) + one(" AND ", " OR ") + having(depth - 1, keys) + ")";
                case 2 -> "NOT " + having(depth - 1, keys);
                case 3 -> keys.isEmpty() ? "v0 IN (1, 2)" : keyTest(key);
                case 4 -> "v0 BETWEEN 2 AND 500.5";
                default -> value(1, keys) + " " + one(COMPARISONS) + " " + one("3", "0.5", "v0", "1000");
            };
        }

        String keyTest(String key) {
            if (key.matches(".*\\b(event_)?ts\\b.*")) {
                return timeTest(key);
            }
            return key.matches("status.*|bytes|latency_us") ? integerTest(key) : textTest(key);
        }

        String sort(List<String> keys) {
            String key = keys.isEmpty() ? "1" : one(keys);
            return one("v0", "v0", "count(*)", key, timeAggregate(), aggregate() + " - " + value(1, keys))
                    + one(" DESC", " DESC", "", " ASC NULLS LAST");
        }

        String one(String... choices) {
            return one(List.of(choices));
        }

        String one(List<String> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
