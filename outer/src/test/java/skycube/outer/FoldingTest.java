package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ViewDerivation;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.testing.Slow;

/** What crosses the links depends on the parts alone, so these tests look at those. */
class FoldingTest {
    private static final String TOP = " FROM requests GROUP BY domain ORDER BY n DESC LIMIT 10";

    static Stream<List<String>> spellings() {
        String errors = "SELECT domain, count(*) FILTER (WHERE status >= 500) AS n" + TOP;
        String bytes = "SELECT domain, sum(bytes) AS n" + TOP;
        String busy = "SELECT domain, count(*) AS n FROM requests WHERE status < 500 GROUP BY domain HAVING n >= 400";
        return Stream.of(
                List.of(errors, "SELECT domain, sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END) AS n" + TOP),
                List.of(errors, "SELECT domain, count(CASE WHEN status > 499 THEN path END) AS n" + TOP),
                List.of(errors, "SELECT domain, countif(status // 100 >= 5) AS n" + TOP),
                List.of(errors, "SELECT domain, sum((status::INTEGER >= 500)::INTEGER) AS n" + TOP),
                List.of(
                        errors,
                        "SELECT domain, sum(bad) AS n FROM (SELECT *, if(status < 500, 0, 1) AS bad FROM requests) GROUP BY ALL ORDER BY 2 DESC LIMIT 10"),
                List.of(
                        bytes,
                        "SELECT domain::VARCHAR AS domain, CAST(round(sum(bytes::BIGINT)) AS BIGINT) AS n" + TOP),
                List.of(
                        bytes,
                        "WITH a AS (FROM requests), b AS (SELECT domain, sum(bytes) AS n FROM a GROUP BY 1) SELECT * FROM b ORDER BY n DESC LIMIT 5 + 5"),
                List.of(
                        busy,
                        "SELECT * FROM (SELECT r.domain, count() AS n FROM requests r WHERE NOT r.status >= 500 GROUP BY 1) WHERE n >= 400"),
                List.of(
                        "SELECT count(*) AS n FROM requests WHERE path LIKE '/a%' AND (domain LIKE '%bot%' OR domain LIKE '%.de')",
                        "SELECT count(1) AS n FROM requests WHERE starts_with(path, '/a') AND regexp_matches(domain, 'bot|\\.de$')"));
    }

    @ParameterizedTest
    @MethodSource("spellings")
    void anotherSpellingHasTheSameViewAndPrunesAlike(List<String> pair) throws Exception {
        Plan plain = Plan.compile(Schema.CDN, pair.getFirst());
        CutQuery cut = Oracle.cut(pair.getLast());
        Plan respelled = onlyPart(cut);

        assertThat(cut.outer()).isEmpty();
        assertThat(respelled.view()).isEqualTo(plain.view());
        assertThat(respelled.limit()).isEqualTo(plain.limit());
        assertThat(respelled.hasHaving()).isEqualTo(plain.hasHaving());
        assertThat(respelled.outputs()).isEqualTo(plain.outputs());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT domain, round(sum(bytes / 1024), 1) AS n" + TOP,
                "SELECT domain, sum(CASE WHEN status = 200 THEN bytes ELSE 0 END) * 8 // 60 AS n" + TOP,
                "SELECT domain, sum(bytes)::FLOAT / 1024 AS n" + TOP,
                "SELECT domain, count(*) AS n FROM requests WHERE status IN (SELECT status FROM meanings WHERE meaning = 'fine') GROUP BY 1 ORDER BY n DESC LIMIT 10",
                "SELECT status, meaning, count(*) AS n FROM requests JOIN meanings USING (status) WHERE meaning <> 'odd' GROUP BY ALL ORDER BY n DESC LIMIT 1",
                "SELECT ts, meaning FROM requests JOIN meanings USING (status) WHERE meaning LIKE 'f%' LIMIT 10",
                "SELECT ts FROM requests WHERE status = (SELECT max(status) FROM meanings) LIMIT 10",
                "SELECT * FROM (SELECT * FROM requests) AS virtual_table WHERE 1 <> 1",
                "SELECT left(path, 3) AS prefix, meaning, count(*) AS n FROM requests r JOIN meanings m ON r.status = m.status GROUP BY ALL ORDER BY n DESC, 1, 2 LIMIT 5",
                "SELECT ts, meaning FROM requests LEFT JOIN meanings USING (status) WHERE meaning IS NULL ORDER BY meaning, ts LIMIT 5",
                "SELECT upper(domain), format_bytes(count(*)), count(*) AS n" + TOP,
                "SELECT 'top' AS list, domain, count(*) AS n" + TOP + " OFFSET 5",
                "SELECT upper(domain), n FROM (SELECT domain, count(*) AS n" + TOP + ") ORDER BY 1",
                "SELECT sum(n) FROM (SELECT domain, count(*) AS n" + TOP + ")",
                "SELECT regexp_replace(path, '[0-9]+$', 'x') AS page, count(*) AS n, median(latency_us) FROM requests GROUP BY page HAVING n > 10 ORDER BY n DESC, page LIMIT 20",
                "SELECT domain, countif(path ILIKE '%.TS') AS n FROM requests WHERE length(domain) > 9 GROUP BY 1 ORDER BY n DESC LIMIT 3",
                "SELECT floor(latency_us / 100) AS band, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC LIMIT 3",
                "SELECT status, meaning, count(*) AS n FROM requests LEFT JOIN meanings USING (status) GROUP BY ALL ORDER BY n DESC LIMIT 10"
            })
    void aTopListIsPrunedAtTheSitesWhateverLiesAboveIt(String sql) throws Exception {
        CutQuery cut = Oracle.cut(sql);

        assertThat(onlyPart(cut).limit()).isPresent();
        assertThat(cut.warnings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT domain, count(*) AS n, round(100.0 * count(*) / sum(count(*)) OVER (), 2) FROM requests WHERE status < 500 GROUP BY 1 ORDER BY n DESC, 1 LIMIT 3",
                "SELECT rank() OVER (ORDER BY count(*) DESC) AS place, domain FROM requests GROUP BY domain ORDER BY place, domain LIMIT 4",
                "FROM (SELECT path, sum(bytes), row_number() OVER (ORDER BY sum(bytes) DESC) AS place FROM requests GROUP BY 1) WHERE place <= 3 ORDER BY path",
                "SELECT path, sum(bytes) AS n FROM requests GROUP BY 1 QUALIFY row_number() OVER (ORDER BY n DESC) < 3",
                "WITH t AS (SELECT path, sum(bytes) AS n FROM requests GROUP BY 1) SELECT path, lag(n) OVER (ORDER BY n DESC), sum(n) OVER (ORDER BY n DESC ROWS UNBOUNDED PRECEDING) / sum(n) OVER () FROM t ORDER BY n DESC LIMIT 3 OFFSET 1",
                "SELECT DISTINCT domain, count(*) AS n FROM requests GROUP BY 1 HAVING domain ILIKE '%B%' ORDER BY n DESC, 1 LIMIT 2",
                "SELECT domain FROM requests GROUP BY 1 HAVING sum(bytes) IS NOT NULL AND bool_or(status = 503) ORDER BY count(*) DESC, 1 LIMIT 2",
                "SELECT domain, sum(n), max(worst) FROM (SELECT domain, path, count(*) AS n, max(latency_us) AS worst FROM requests GROUP BY ALL) WHERE path <> '/' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
                "SELECT domain, sum(greatest(bytes, 1024)), sum(least(100, latency_us)) FROM requests GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
            })
    @Slow
    void aTopListInAnotherSpellingIsPrunedAndKeepsItsMeaning(String sql) throws Exception {
        CutQuery cut = Oracle.cut(sql);

        assertThat(Plan.compile(Schema.CDN, cut.parts().get(cut.membership().part()))
                        .limit())
                .isPresent();
        assertThat(cut.warnings()).isEmpty();
        new Oracle(300, 1).check(sql, sql);
        new Oracle(0, 1).check(sql, sql);
    }

    @Test
    void havingPrunesEvenIfTheHubMustTestTheKeys() throws Exception {
        Plan part = onlyPart(
                Oracle.cut(
                        "SELECT domain, count(*) AS n FROM requests WHERE domain IN (SELECT domain FROM owners) GROUP BY 1 HAVING n > 99 ORDER BY n DESC LIMIT 3"));

        assertThat(part.hasHaving()).isTrue();
        assertThat(part.limit()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "floor(extract(epoch FROM ts) / 300) * 300 | 300000",
                "date_trunc('month', ts) | 86400000",
                "strftime(ts, '%H:%M') | 60000",
                "time_bucket(INTERVAL 1 HOUR, event_ts, INTERVAL 20 MINUTE) | 1200000",
                "time_bucket(INTERVAL 1 DAY, event_ts::TIMESTAMPTZ, 'Asia/Kolkata') | 900000",
                "time_bucket('7 seconds', ts, TIMESTAMP '2001-01-01 00:00:03')::VARCHAR | 1000",
                "epoch_ms(ts) - epoch_ms(ts) % 30000 | 30000",
                "trunc(epoch(ts) / 30) * 30 | 30000",
                "date_diff('minute', ts, TIMESTAMP '2027-01-04 00:00:13') | 60000",
                "DATE_TRUNC('hour', event_ts) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM event_ts) / 5) | 300000",
                "date_trunc('day', ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata') | 900000",
                "hour(ts + INTERVAL 30 MINUTE) | 1800000"
            })
    void timeCrossesInTheCoarsestStepsThatWillDo(String group, long millis) throws Exception {
        assertThat(onlyPart(Oracle.cut("SELECT " + group + ", count() FROM requests GROUP BY 1"))
                        .groupBy())
                .singleElement()
                .isInstanceOfSatisfying(
                        Column.Time.class, time -> assertThat(time.step()).isEqualTo(millis));
    }

    @Test
    void aLookupThatKeepsAllItsRowsStillHasTheSitesTotalAndFilter() throws Exception {
        Plan part = onlyPart(
                Oracle.cut(
                        "SELECT owner, sum(bytes), count(path) FROM owners o LEFT JOIN requests r ON o.domain = r.domain AND status = 200 GROUP BY 1"));

        assertThat(part.view())
                .isEqualTo(Plan.compile(
                                Schema.CDN, "SELECT domain, sum(bytes) FROM requests WHERE status = 200 GROUP BY 1")
                        .view());
    }

    @ParameterizedTest
    @CsvSource({
        "count(*) > price, false",
        "countif(status >= 500) / count(*) > price AND count(*) > 50, false",
        "count(*) < price, true",
        "price - sum(bytes) > 0, true"
    })
    void aThresholdFromALookupIsAnUpperLimitOnlyIfMoreRecordsCanBreakIt(String having, boolean isUpperLimit)
            throws Exception {
        CutQuery cut = Oracle.standingCut(
                "SELECT domain FROM requests JOIN owners USING (domain) GROUP BY domain, price HAVING " + having);

        assertThat(cut.membership().hasUpperLimit()).isEqualTo(isUpperLimit);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        false | SELECT domain FROM requests GROUP BY 1 HAVING count(*) > 0.2 * (SELECT count(*) FROM requests)
        true  | SELECT domain FROM requests GROUP BY 1 HAVING count(*) < 0.2 * (SELECT count(*) FROM requests)
        true  | SELECT domain FROM requests GROUP BY 1 HAVING (SELECT count(*) FROM requests) < 100
        false | SELECT domain, count(*) / sum(count(*)) OVER () AS share FROM requests GROUP BY 1 QUALIFY share > 0.2
        true  | SELECT domain, count(*) / sum(count(*)) OVER () AS share FROM requests GROUP BY 1 QUALIFY share < 0.2
        false | SELECT site, domain FROM requests GROUP BY 1, 2 QUALIFY rank() OVER (PARTITION BY site ORDER BY count(*) DESC) = 1
        true  | SELECT site, domain FROM requests GROUP BY 1, 2 QUALIFY rank() OVER (PARTITION BY site ORDER BY count(*)) = 1
        false | SELECT domain FROM (SELECT domain, path, count(*) AS n FROM requests GROUP BY ALL) WHERE n > 9 GROUP BY 1 HAVING count(*) > 5
        true  | SELECT domain FROM (SELECT domain, path, count(*) AS n FROM requests GROUP BY ALL) WHERE n = 1 GROUP BY 1 HAVING count(*) > 5
        true  | SELECT domain FROM (SELECT domain, path, count(*) AS n FROM requests GROUP BY ALL) GROUP BY 1 HAVING max(n) < 5
        false | FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1), (SELECT count(*) AS total FROM requests) WHERE n > total / 5
        false | SELECT upper(site), sum(bytes) AS bytes FROM requests WHERE bytes < 99 GROUP BY 1 HAVING countif(status = 404) / nullif(count(*), 0) < 0.5
        true  | SELECT upper(site), count(*) FROM requests GROUP BY 1 ORDER BY 2 LIMIT 1
        true  | SELECT upper(site) FROM requests GROUP BY 1 HAVING -1 * count(*) > -5
        true  | SELECT domain FROM owners WHERE domain NOT IN (SELECT domain FROM requests)
        true  | SELECT owner FROM owners LEFT JOIN requests USING (domain) WHERE status IS NULL GROUP BY 1
        """)
    void aRuleWaitsForCompleteWindowsOnlyIfWantOfRecordsCanMakeItTrue(boolean waits, String sql) throws Exception {
        assertThat(Oracle.standingCut(sql).membership().hasUpperLimit()).isEqualTo(waits);
    }

    @Test
    void theHubWorksOutExpressionsThatAreTooManyForTheSites() throws Exception {
        String sql = IntStream.range(0, 9)
                .mapToObj("countif(length(path) = %d)"::formatted)
                .collect(Collectors.joining(", ", "SELECT ", " FROM requests"));

        assertThat(onlyPart(Oracle.cut(sql)).view().computedColumns()).isEmpty();
        assertThat(Oracle.cut(sql).warnings()).anyMatch(warning -> warning.contains("no room"));
        new Oracle(300, 1).check(sql, sql);
    }

    @Test
    void aQueryThatShipsEveryKeyIsWarnedOf() throws Exception {
        assertThat(Oracle.cut("SELECT count(DISTINCT path) FROM requests").warnings())
                .anyMatch(warning -> warning.contains("every key") && warning.contains("path"))
                .anyMatch(warning -> warning.contains("further keys"));
    }

    @Test
    void boundsAreCarriedPastWhatOnlyTheHubCanCompute() throws Exception {
        var oracle = new Oracle(300, 1);
        oracle.sites.blur = new SplittableRandom(1);

        List<Row> aligned = Oracle.rowsOf(oracle.answer(
                "SELECT upper(path), round(count(*) / 3, 1), format_bytes(count(*)) FROM requests GROUP BY path"));
        List<Row> regrouped = Oracle.rowsOf(oracle.answer("SELECT status % 2, count(*) FROM requests GROUP BY 1"));

        assertThat(aligned)
                .noneMatch(Row::maybe)
                .allMatch(row -> row.values().getLast().equals(new Row.Bounded(null, null, null)));
        assertThat(aligned).anyMatch(row -> row.values().get(1) instanceof Row.Bounded(var _, Number _, Number _));
        assertThat(regrouped)
                .hasSize(2)
                .noneMatch(Row::maybe)
                .allMatch(row -> row.values().getLast() instanceof Row.Bounded(var _, Number _, var _));
    }

    @Test
    void aSpanThatIsLeftOutComesFromWhereAndTheNewestSeal() throws Exception {
        var oracle = new Oracle(300, 1);
        String sql =
                "SELECT count(*) FROM requests WHERE ts > now() - INTERVAL 62 SECOND AND ts < now() - INTERVAL 21 SECOND";

        Answer answer = oracle.product
                .answer(new OneTimeQuestion(sql, OptionalLong.empty(), OptionalLong.empty(), 1_000), () -> false)
                .answer();

        assertThat(answer.window()).isEqualTo(new Span(PlainSites.END - 65_000, PlainSites.END));
        assertThat(oracle.sites.askedSpans).containsExactly(new Span(PlainSites.END - 65_000, PlainSites.END - 20_000));
        assertThat(Oracle.rowsOf(answer).getFirst().values().getFirst().shown())
                .isEqualTo(oracle.truth(sql).getFirst().getFirst());
        assertThatThrownBy(() -> oracle.product.answer(
                        new OneTimeQuestion(
                                "SELECT count(*) FROM requests", OptionalLong.empty(), OptionalLong.empty(), 1_000),
                        () -> false))
                .hasMessageContaining("needs a beginning");
    }

    private static Plan onlyPart(CutQuery cut) {
        assertThat(cut.parts()).hasSize(1);
        return Plan.compile(Schema.CDN, cut.parts().getFirst());
    }

    @Test
    void theRollUpAnswersTotalsOfAChoiceBetweenMeasures() throws Exception {
        View rollUp = Plan.compile(Schema.CDN, "SELECT status, sum(bytes), sum(latency_us) FROM requests GROUP BY 1")
                .view();
        String sql = "SELECT sum(%1$s), avg(%1$s), count(%1$s) FROM requests"
                .formatted("CASE status WHEN 200 THEN bytes WHEN 404 THEN latency_us ELSE 0 END");

        assertThat(ViewDerivation.of(rollUp, onlyPart(Oracle.cut(sql)).view())).isPresent();
        Oracle.withNulls(300, 1).check(sql, sql);
    }
}
