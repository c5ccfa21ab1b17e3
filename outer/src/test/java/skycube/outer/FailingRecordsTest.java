package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.sql.SqlException;
import skycube.testing.KnownBug;

/** At the PostgreSQL port, a record on which an expression fails is an error, as it is in plain DuckDB. */
class FailingRecordsTest {
    private final Oracle oracle = Oracle.withNulls(300, 1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(bytes * 9000000000000000) FROM requests",
                "SELECT sum(CAST(bytes AS DECIMAL(18,6)) * 100000.085000) FROM requests",
                "SELECT CAST(status AS TINYINT), count(*) FROM requests GROUP BY 1",
                "SELECT count(*) FROM requests WHERE CAST(path AS INTEGER) > 1 OR status = 200",
                "SELECT count(*) FILTER (WHERE ln(bytes - bytes) > 0) FROM requests",
                "SELECT sum(coalesce(CASE WHEN status > 0 THEN CAST(domain AS INTEGER) END, 0)) FROM requests",
                "SELECT count(*) FROM requests WHERE CAST(status AS TINYINT) IN (SELECT status FROM meanings)",
                "SELECT count(meaning) FROM requests r LEFT JOIN meanings m ON CAST(r.status AS TINYINT) = m.status",
                "SELECT sum(CAST(bytes * price AS TINYINT)) FROM requests JOIN owners USING (domain)",
                "SELECT max(n) FROM (SELECT site, max(ts + bytes * INTERVAL 1000000 DAY) AS n FROM requests GROUP BY 1)",
                "SELECT CAST(path AS INTEGER) FROM requests ORDER BY ts LIMIT 50",
                "SELECT ts FROM requests WHERE CAST(path AS INTEGER) > 0 LIMIT 5"
            })
    void itFailsTheQuestionOnlyIfThatIsAskedFor(String sql) throws Exception {
        assertThatThrownBy(() -> oracle.truth(sql))
                .hasMessageMatching("(?si).*(overflow|convert|range|cast|logarithm).*");
        assertThatThrownBy(() -> strictAnswer(sql).answer())
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("try(x)");
        assertThat(oracle.answer(sql).exact()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(bytes * latency_us) FROM requests",
                "SELECT sum(CAST(status AS TINYINT)) FILTER (WHERE status < 100), count(try(CAST(path AS INTEGER))) FROM requests",
                "SELECT count(*) FROM requests WHERE regexp_matches(path, '^\\d+$') AND CAST(path AS INTEGER) > 1",
                "SELECT count(CASE WHEN status < 100 THEN CAST(status AS TINYINT) END) FROM requests",
                "SELECT count(*) FROM requests WHERE status::SMALLINT > (SELECT avg(status::SMALLINT) FROM requests)",
                "SELECT (SELECT max(status::SMALLINT) FROM requests r WHERE r.status = m.status) FROM meanings m ORDER BY status"
            })
    void aNullOrARecordThatIsLeftOutIsNoFailure(String sql) throws Exception {
        Answer answer = strictAnswer(sql).answer();

        assertThat(answer.exact()).isTrue();
        assertThat(Oracle.rowsOf(answer)).isEqualTo(Oracle.rowsOf(oracle.answer(sql)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_timestamp(floor(date_part('epoch', ts) / 60) * 60), sum(bytes * 8), avg(bytes / latency_us) FROM requests GROUP BY 1",
                "SELECT date_trunc('minute', ts) + INTERVAL 5 SECOND * floor(date_part('second', ts) / 5), count(*) FROM requests GROUP BY 1",
                "SELECT (status // 100)::VARCHAR || 'xx', count(*) FROM requests WHERE ts::DATE > '2020-01-01' AND path LIKE '/%' GROUP BY 1",
                "SELECT regexp_extract(lower(path), 'a.'), sum(CASE WHEN status > 499 THEN 1 ELSE 0 END * 100) FROM requests GROUP BY 1"
            })
    void whatCannotFailCostsNoFurtherPart(String sql) throws Exception {
        assertThat(strictAnswer(sql).parts()).hasSameSizeAs(Oracle.cut(sql).parts());
    }

    private OneTimeSqlRunner.TypedAnswer strictAnswer(String sql) throws InterruptedException {
        return oracle.product.answer(
                new OneTimeQuestion(
                        sql,
                        OptionalLong.of(PlainSites.SPAN.start()),
                        OptionalLong.of(PlainSites.SPAN.end()),
                        60_000,
                        false,
                        true),
                () -> false);
    }

    @Test
    @KnownBug(value = "failures are counted without the CASE around a subquery", failsWith = "fails for")
    void aCaseWithASubqueryStillGuardsItsBranch() {
        assertThatCode(
                        () -> strictAnswer(
                                "SELECT count(CASE WHEN status < 100 THEN status::TINYINT + (SELECT min(status) FROM meanings) END) FROM requests"))
                .doesNotThrowAnyException();
    }

    @Test
    void anErrorThatIsNeverRaisedFailsNothing() {
        assertThatCode(
                        () -> strictAnswer(
                                "SELECT sum(CASE WHEN typeof(status) = 'DOUBLE' THEN error('a half') ELSE sqrt(status) END) FROM requests"))
                .doesNotThrowAnyException();
    }
}
