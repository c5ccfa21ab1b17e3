package skycube.testing;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes random queries beyond the sites' dialect. Each has an ORDER BY that leaves no ties. */
public final class RandomSelect {
    private RandomSelect() {}

    public static String of(SplittableRandom random) {
        var draw = new Draw(random);
        List<String> keys =
                Stream.generate(draw::key).limit(random.nextInt(3)).distinct().toList();
        List<String> names =
                IntStream.range(0, keys.size()).mapToObj(place -> "k" + place).toList();
        var items = new ArrayList<String>();
        keys.forEach(key -> items.add(key + " AS k" + items.size()));
        items.add(draw.wholeAggregate() + " AS v0");
        IntStream.range(1, 1 + random.nextInt(3)).forEach(place -> items.add(draw.value() + " AS v" + place));
        String groups = "SELECT " + String.join(", ", items) + " FROM " + draw.table()
                + (random.nextBoolean() ? " WHERE " + draw.test(2) : "")
                + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", names));
        String condition = random.nextInt(3) == 0
                ? draw.one(
                        "v0 > 3",
                        "round(v0 / 7) <> 1",
                        "v0 % 2 = 0",
                        "v0 IS NOT NULL",
                        "NOT coalesce(v0, 0) BETWEEN 2 AND 9")
                : "";
        String where = condition.isEmpty() ? "" : " WHERE " + condition;
        String order = " ORDER BY " + draw.one("v0 DESC", "v0", "v0 DESC NULLS FIRST", "-v0", "v0 % 3")
                + names.stream().map(name -> ", " + name).collect(joining());
        String limit = draw.one("", " LIMIT 3", " LIMIT 1", " LIMIT 2 OFFSET 1");
        return switch (random.nextInt(6)) {
            case 4 ->
                "FROM (SELECT *, row_number() OVER (" + order + ") AS place FROM (" + groups + ")" + where
                        + ") WHERE place <= 3 ORDER BY place";
            case 5 ->
                "SELECT " + (keys.isEmpty() ? "'all'" : "k0") + ", " + draw.one("sum", "max") + "(v0) FROM (" + groups
                        + ")" + where + " GROUP BY 1 ORDER BY 2, 1" + limit;
            case 0 -> "WITH t AS (" + groups + ") SELECT * FROM t" + where + order + limit;
            case 1 -> "SELECT *, v0 + 1 AS w FROM (" + groups + order + limit + ")" + where + order;
            default -> groups + where.replace("WHERE", "HAVING") + order + limit;
        };
    }

    private record Draw(SplittableRandom random) {
        String table() {
            return one(
                    "requests",
                    "requests",
                    "requests",
                    "requests LEFT JOIN meanings USING (status)",
                    "requests JOIN owners USING (domain)",
                    "requests JOIN meanings USING (status)",
                    "meanings LEFT JOIN (FROM requests WHERE " + test(1) + ") USING (status)",
                    "requests FULL JOIN meanings USING (status)",
                    "(SELECT * FROM requests WHERE " + test(1) + ") AS r",
                    "(SELECT * REPLACE (if(" + test(0) + ", latency_us, NULL) AS latency_us) FROM requests)");
        }

        String test(int depth) {
            return "("
                    + switch (random.nextInt(depth == 0 ? 5 : 0, 11)) {
                        case 0 -> test(depth - 1) + " AND " + test(depth - 1);
                        case 1 -> test(depth - 1) + " OR " + test(depth - 1);
                        case 2 -> "NOT " + test(depth - 1);
                        case 3 ->
                            number(depth - 1)
                                    + one(
                                            " > 1",
                                            " = 1",
                                            " <> 0",
                                            " IS NULL",
                                            " IN (1, 200, NULL)",
                                            " <= 2.5",
                                            " IS DISTINCT FROM 1");
                        case 4 -> label(depth - 1) + one(" = 'x'", " LIKE 'a%'", " IS NULL", " NOT IN ('y', 'a.com')");
                        case 5, 6 ->
                            one(
                                    "status >= 500",
                                    "status // 100 = 2",
                                    "latency_us / 1000 > 1.5",
                                    "500 - status > 0",
                                    "status::VARCHAR LIKE '20%'",
                                    "status::VARCHAR = '404'",
                                    "bytes::DOUBLE < 1e6",
                                    "status % 2 = 0",
                                    "status BETWEEN 204 AND '500'",
                                    "round(latency_us / 700) = 2",
                                    "bytes > latency_us",
                                    "status = NULL");
                        case 7, 8 ->
                            one(
                                    "domain = 'a.com'",
                                    "starts_with(path, '/a')",
                                    "starts_with(path, '/a_')",
                                    "contains(domain, '.b')",
                                    "lower(domain) = 'b.com'",
                                    "path NOT LIKE '%1'",
                                    "regexp_matches(path, '^/video|b$')",
                                    "regexp_matches(domain, '[A-Z]')",
                                    "domain ILIKE 'b%'",
                                    "region <> 'europe'",
                                    "'a.c' < domain",
                                    "site IN ('fra', 'gru')");
                        default ->
                            one(
                                    "ts > now() - INTERVAL 70 SECOND",
                                    "ts::DATE = current_date",
                                    "now() - ts < INTERVAL 1 MINUTE",
                                    "minute(ts) = 59",
                                    "event_ts < '2027-01-03T23:59:00.5Z'",
                                    "epoch(ts) >= 1799020750.5",
                                    "date_trunc('minute', ts) = TIMESTAMP '2027-01-03 23:59:00'",
                                    "ts > event_ts");
                    }
                    + ")";
        }

        /** Its values are whole or halves, so that their sums are exact in any order. */
        String number(int depth) {
            return switch (random.nextInt(depth == 0 ? 5 : 0, 9)) {
                case 0, 1 ->
                    "CASE WHEN " + test(depth - 1) + " THEN " + number(depth - 1)
                            + one(" ELSE " + number(depth - 1), " ELSE 0", "") + " END";
                case 2 -> "(" + number(depth - 1) + one(" + ", " - ") + number(depth - 1) + ")";
                case 3 -> "coalesce(" + number(depth - 1) + ", 7)";
                case 4 -> "CAST(" + test(depth - 1) + " AS INTEGER)";
                case 5 -> one("1", "0", "1.5", "-2");
                default ->
                    one(
                            "bytes",
                            "latency_us",
                            "status",
                            "bytes * 8",
                            "latency_us / 2",
                            "status // 100",
                            "nullif(status, 200)",
                            "bytes::BIGINT",
                            "length(path)",
                            "latency_us * 0.5");
            };
        }

        String label(int depth) {
            return "CASE WHEN " + test(depth) + " THEN " + one("'x'", "domain") + one(" ELSE 'y'", " ELSE path", "")
                    + " END";
        }

        String key() {
            return random.nextInt(6) == 0
                    ? one(label(0), test(0))
                    : one(
                            "domain",
                            "domain",
                            "path",
                            "status",
                            "site",
                            "section",
                            "lower(domain)",
                            "status::VARCHAR",
                            "status * 2 + 1",
                            "domain || '!'",
                            "date_trunc('minute', ts)",
                            "date_trunc('month', event_ts)",
                            "event_ts::DATE",
                            "floor(epoch(ts) / 20) * 20",
                            "floor(extract(epoch FROM ts) / 7)",
                            "time_bucket(INTERVAL 45 SECOND, ts)",
                            "strftime(ts, '%H:%M')",
                            "hour(event_ts)",
                            "date_trunc('hour', event_ts + INTERVAL 30 MINUTE)",
                            "epoch_ms(ts) // 30000",
                            "latency_us // 1000");
        }

        /** Both sides sort and filter by it, so its last digits must not depend on the order of a sum. */
        String wholeAggregate() {
            return filtered(one(
                    "count(*)",
                    "count(*)",
                    "count(" + number(1) + ")",
                    "countif(" + test(1) + ")",
                    "sum(CASE WHEN " + test(1) + " THEN 1 ELSE 0 END)",
                    "sum(bytes)",
                    "sum(if(" + test(0) + ", bytes, 0))",
                    "count(DISTINCT " + one("path", "latency_us", "(domain, status)", label(0)) + ")",
                    "max(status)"));
        }

        String aggregate() {
            return filtered(one(
                            "sum(%s)",
                            "sum(%s)",
                            "avg(%s)",
                            "min(%s)",
                            "max(%s)",
                            "quantile_disc(%s, 0.9)",
                            "median(CAST(%s AS DOUBLE))",
                            "percentile_disc(0.25) WITHIN GROUP (ORDER BY %s + 0 DESC)",
                            "sum(DISTINCT %s)")
                    .replace("%s", number(2)));
        }

        String filtered(String call) {
            return call + (random.nextInt(4) == 0 ? " FILTER (WHERE " + test(1) + ")" : "");
        }

        String value() {
            return switch (random.nextInt(8)) {
                case 0 -> "round(" + wholeAggregate() + " * 100.0 / count(*), 2)";
                case 1 -> "CAST(" + wholeAggregate() + " / nullif(" + wholeAggregate() + ", 0) AS BIGINT)";
                case 2 -> "CASE WHEN count(*) > 4 THEN " + aggregate() + " ELSE 0 END";
                case 3 ->
                    one(
                            "sum(count(*)) OVER ()",
                            "format_bytes(count(*) * 999)",
                            "min(path)",
                            "bool_or(" + test(0) + ")",
                            "bool_and(" + test(0) + ")",
                            "max(ts) - min(ts)",
                            "last(path ORDER BY ts, path)",
                            "first(status ORDER BY " + number(1) + " + 0 * bytes DESC, status)",
                            wholeAggregate() + " - " + wholeAggregate(),
                            "var_pop(latency_us)");
                default -> aggregate();
            };
        }

        String one(String... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
