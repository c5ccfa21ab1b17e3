package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Holds answers against a DuckDB that has the records which the sites export. */
final class RecordsOracle implements AutoCloseable {
    private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");

    /** @param lookups each one's CSV, by its name */
    RecordsOracle(Cluster cluster, Path folder, long from, long to, Map<String, String> lookups) throws Exception {
        var sites = new ArrayList<String>();
        for (var place : cluster.clients().places()) {
            Path file = folder.resolve(place.site() + ".ndjson");
            Files.copy(
                    cluster.clients()
                            .node(cluster.leaderOf(place.site()))
                            .open("/v1/records?from=" + from + "&to=" + to),
                    file);
            sites.add("SELECT *, '%s' AS site, '%s' AS region FROM '%s'".formatted(place.site(), place.region(), file));
        }
        execute("SET threads = 1; SET ieee_floating_point_ops = false; CREATE TABLE saved AS "
                + String.join(" UNION ALL ", sites));
        for (var lookup : lookups.entrySet()) {
            Path file = Files.writeString(folder.resolve(lookup.getKey() + ".csv"), lookup.getValue());
            execute("CREATE TABLE %s AS FROM read_csv('%s', header = true)".formatted(lookup.getKey(), file));
        }
    }

    /** @param sql its order must leave no ties */
    void check(JsonNode answer, String sql) throws SQLException {
        List<Map<String, Object>> truth = truthOf(answer, sql);
        List<JsonNode> rows = answer.get("rows").valueStream().toList();
        boolean isRight = answer.get("exact").asBoolean()
                ? rows.size() == truth.size()
                        && IntStream.range(0, rows.size()).allMatch(row -> holds(rows.get(row), truth.get(row)))
                : rows.stream()
                                .allMatch(row ->
                                        row.has("_maybe") || truth.stream().anyMatch(one -> holds(row, one)))
                        && truth.stream()
                                .allMatch(one -> mayBeUnlisted(one, answer)
                                        || rows.stream().anyMatch(row -> holds(row, one)));
        assertThat(isRight)
                .as(() -> "%s%n%.3000s%nbut the truth is %.3000s".formatted(sql, answer, truth))
                .isTrue();
    }

    @Override
    public void close() throws SQLException {
        duck.close();
    }

    private List<Map<String, Object>> truthOf(JsonNode answer, String sql) throws SQLException {
        String covered = answer.get("sites")
                .propertyStream()
                .map(site -> " OR (site = '%s' AND position <= %s)"
                        .formatted(site.getKey(), site.getValue().get("through")))
                .collect(Collectors.joining());
        execute("""
                CREATE OR REPLACE TABLE requests AS
                SELECT * REPLACE (epoch_ms(booked) AS ts), epoch_ms(ts) AS event_ts, regexp_extract(path, '^[^/]*(/[^/]*)?') AS section
                FROM saved WHERE booked >= %s AND booked < %s AND (false %s)
                """.formatted(answer.at("/window/start"), answer.at("/window/end"), covered));
        var truth = new ArrayList<Map<String, Object>>();
        try (var statement = duck.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                truth.add(new LinkedHashMap<>());
                for (JsonNode column : answer.get("columns")) {
                    truth.getLast()
                            .put(
                                    column.asText(),
                                    plain(rows.getObject(truth.getLast().size() + 1)));
                }
            }
        }
        return truth;
    }

    private static Object plain(Object value) {
        return switch (value) {
            case Timestamp time ->
                time.toLocalDateTime().toInstant(ZoneOffset.UTC).toEpochMilli();
            case LocalDate day -> day.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
            case null, default -> value;
        };
    }

    private static boolean mayBeUnlisted(Map<String, Object> truth, JsonNode answer) {
        return answer.hasNonNull("unlisted")
                && answer.get("unlisted")
                        .propertyStream()
                        .allMatch(bounds -> isWithin(truth.get(bounds.getKey()), bounds.getValue()));
    }

    private static boolean holds(JsonNode row, Map<String, Object> truth) {
        return truth.entrySet().stream()
                .allMatch(value -> row.path("_bounds").has(value.getKey())
                        ? isWithin(value.getValue(), row.get("_bounds").get(value.getKey()))
                        : isEqual(value.getValue(), row.get(value.getKey())));
    }

    private static boolean isEqual(Object truth, JsonNode shown) {
        return switch (truth) {
            case null -> shown.isNull();
            case Number number ->
                shown.isNumber() && Math.abs(shown.asDouble() - number.doubleValue()) <= slackOf(number);
            default -> !shown.isNull() && truth.toString().equals(shown.asText());
        };
    }

    private static boolean isWithin(Object truth, JsonNode bounds) {
        return !(truth instanceof Number number)
                || (bounds.get(0).asDouble(Double.NEGATIVE_INFINITY) <= number.doubleValue() + slackOf(number)
                        && number.doubleValue() - slackOf(number)
                                <= bounds.get(1).asDouble(Double.POSITIVE_INFINITY));
    }

    /** DuckDB's own sums of doubles depend on the records' order. */
    private static double slackOf(Number truth) {
        return truth instanceof Double ? 1e-11 * Math.max(1e-3, Math.abs(truth.doubleValue())) : 0;
    }

    private void execute(String sql) throws SQLException {
        try (var statement = duck.createStatement()) {
            statement.execute(sql);
        }
    }
}
