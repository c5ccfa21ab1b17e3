package skycube.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.File;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the supplied Grafana dashboard's statements over a steady traffic of one request of 100 bytes a second. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class DashboardTest {
    private static final long SEALED = DuckDatabase.NOON + 25_000;
    private static final long HOUR = 3_600_000;

    private final DuckDatabase database = new DuckDatabase();
    private final Port port = new Port(database, Port.ROOMY);

    @AfterAll
    void close() throws IOException {
        port.close();
        database.close();
    }

    @Test
    void aChartHasOnlyWholeStepsThatAreSealed() throws Exception {
        for (long to : List.of(SEALED - 8_766, SEALED + 6_000)) {
            long from = SEALED - 56_235;
            assertThat(column("Requests by status", 2, from, to)).isNotEmpty().containsOnly(1.0);
            assertThat(column("Bandwidth by region", 2, from, to)).isNotEmpty().containsOnly(800.0);
        }
    }

    /** With the default retention, only whole minutes are left after a day, and only whole hours after a week. */
    @ParameterizedTest
    @CsvSource({"2, 60", "8, 3600"})
    void anOldRangeIsAskedForInTheRollUpsUnits(int days, int seconds) throws Exception {
        long from = SEALED - Duration.ofDays(days).toMillis() + 1_234;
        long to = from + 3 * HOUR + 17_000;

        double requests = column("Requests", 0, from, to).getFirst();
        assertThat(requests % seconds).isZero();
        assertThat(requests * 1_000).isBetween(1.0 * to - from, to - from + 2_000.0 * seconds);
        assertThat(column("Requests by status", 0, from, to))
                .isNotEmpty()
                .allMatch(time -> time % (1_000L * seconds) == 0);
        assertThat(column("Requests by status", 2, from, to)).containsOnly(1.0);
        for (String title : statements().keySet()) {
            if (title.matches("Latency.*|Newest.*")) {
                assertThat(rows(title, from, to))
                        .as("the roll-up cannot answer " + title)
                        .isEmpty();
            }
        }
    }

    private List<Double> column(String title, int place, long from, long to) throws Exception {
        return rows(title, from, to).stream()
                .map(row -> Double.valueOf(row.split("\\|", -1)[place]))
                .toList();
    }

    private List<String> rows(String title, long from, long to) throws IOException, SQLException {
        String records =
                ("WITH requests AS (SELECT epoch_ms(n) AS ts, 's0' AS site, 'europe' AS region, 'a' AS domain, '/' AS path,"
                                + " 500 AS status, 5 AS status_class, 100::bigint AS bytes, 1 AS latency_us FROM range(%d, %d, 1000) AS r(n)) ")
                        .formatted((from / HOUR - 1) * HOUR, Math.min(SEALED, to + 2 * HOUR));
        String sql = statements()
                .get(title)
                .replace("now()", "epoch_ms(" + SEALED + ")")
                .replace("${__from}", "" + from)
                .replace("${__to}", "" + to)
                .replace(
                        "$__timeFilter(ts)",
                        "ts BETWEEN '%s' AND '%s'".formatted(Instant.ofEpochMilli(from), Instant.ofEpochMilli(to)))
                .replace("$__interval_ms", "10000")
                .replace("${site:sqlstring}", "'s0'");
        try (var connection = port.connect("")) {
            return Port.lines(connection, records + sql);
        }
    }

    /** By the title of each panel. */
    private static Map<String, String> statements() throws IOException {
        var statements = new LinkedHashMap<String, String>();
        try (JsonParser json = new JsonFactory().createParser(new File("../deploy/grafana/traffic.json"))) {
            for (String title = ""; json.nextToken() != null; ) {
                if (json.currentToken().isScalarValue() && "title".equals(json.currentName())) {
                    title = json.getText();
                } else if (json.currentToken().isScalarValue() && "rawSql".equals(json.currentName())) {
                    statements.put(title, json.getText());
                }
            }
        }
        return statements;
    }
}
