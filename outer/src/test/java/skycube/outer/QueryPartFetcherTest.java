package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.sql.Row;

class QueryPartFetcherTest {
    private static final String TOP = "(SELECT domain AS d FROM requests GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 7)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | requests WHERE domain IN %s
        true  | requests JOIN %s AS series_limit ON domain = d
        true  | %s AS top(domain) JOIN requests USING (domain)
        true  | requests WHERE domain IN (FROM %s WHERE d = 'none')
        true  | requests WHERE domain NOT IN %s
        true  | requests WHERE domain IN %s OR status = 404
        false | requests LEFT JOIN %s ON domain = d
        false | requests WHERE domain IN (SELECT upper(d) COLLATE NOCASE FROM %s)
        """)
    void aChartOfTheTopKeysAsksOnlyForThose(boolean isRestricted, String from) throws Exception {
        String sql = "SELECT date_trunc('minute', ts), domain, count(*) FROM " + from.formatted(TOP)
                + " GROUP BY ALL ORDER BY ALL";
        var oracle = new Oracle(300, 1);

        assertThat(valuesOf(oracle.answer(sql))).isEqualTo(oracle.truth(sql));
        assertThat(oracle.sites.askedPlans.getLast().sql().contains(" WHERE ")).isEqualTo(isRestricted);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE bytes = (SELECT max(bytes) FROM requests)",
                "WHERE latency_us > (SELECT quantile_cont(latency_us, 0.9) FROM requests) AND status = 200",
                "WHERE ts >= (SELECT max(ts) FROM requests WHERE status = 500) - INTERVAL 20 SECOND",
                "WHERE status NOT IN (SELECT status FROM requests WHERE latency_us < 30 AND status > 0)",
                "JOIN " + TOP + " AS top ON domain = d",
                "JOIN meanings USING (status) WHERE domain IN " + TOP,
                "WHERE path = (SELECT path FROM requests WHERE domain IN " + TOP
                        + " AND path > '' GROUP BY 1 ORDER BY sum(bytes) DESC, 1 LIMIT 1)"
            })
    void aSubqueryPicksLogLinesAndTheRecordsOfATotal(String picking) throws Exception {
        for (Oracle oracle : List.of(new Oracle(300, 1), Oracle.withNulls(300, 1))) {
            String lines = "SELECT ts, path, latency_us FROM requests " + picking + " ORDER BY ALL LIMIT 9";
            String total = "SELECT count(*) FROM requests " + picking;

            assertThat(valuesOf(oracle.answer(lines))).isNotEmpty().isEqualTo(oracle.truth(lines));
            assertThat(valuesOf(oracle.answer(total))).isEqualTo(oracle.truth(total));
            assertThat(oracle.sites.askedPlans.getLast().sql())
                    .doesNotContainPattern("GROUP BY.*(bytes|latency_us|ts|path)");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT path FROM requests %s LIMIT 5", "SELECT path, count(*) FROM requests %s GROUP BY 1"})
    void rowsThatAnEstimateHasPickedAreInDoubt(String form) throws Exception {
        var oracle = new Oracle(300, 1);
        oracle.sites.blur = new SplittableRandom(1);

        Answer answer = oracle.answer(form.formatted("WHERE domain IN " + TOP));

        assertThat(answer.exact()).isFalse();
        assertThat(Oracle.rowsOf(answer)).isNotEmpty().allMatch(Row::maybe);
    }

    @Test
    void logLinesThatTooManyValuesPickAreRefused() {
        assertThatThrownBy(() -> new Oracle(3_000, 1)
                        .answer("SELECT path FROM requests WHERE bytes IN (SELECT bytes + 1 FROM requests) LIMIT 5"))
                .hasMessageContaining("1,000 values");
    }

    private static List<List<Object>> valuesOf(Answer answer) {
        return Oracle.rowsOf(answer).stream()
                .map(row -> row.values().stream().map(Row.Value::shown).toList())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM requests WHERE date_diff('minute', ts, now()) <= 1",
                "WITH span AS (SELECT now() - INTERVAL 1 MINUTE AS since) SELECT count(*) FROM requests, span WHERE ts >= since",
                "SELECT max(n) FROM (SELECT date_trunc('minute', ts) AS t, count(*) AS n FROM requests GROUP BY 1) WHERE t >= now() - INTERVAL 1 MINUTE"
            })
    void aLimitOnTheTimeBeginsTheSpanWhereverItIsWritten(String sql) throws Exception {
        var oracle = new Oracle(300, 1);

        Answer answer = oracle.product
                .answer(new OneTimeQuestion(sql, OptionalLong.empty(), OptionalLong.empty(), 60_000), () -> false)
                .answer();

        assertThat(answer.window().start()).isEqualTo(PlainSites.END - 60_000);
        assertThat(valuesOf(answer)).isEqualTo(oracle.truth(sql));
    }
}
