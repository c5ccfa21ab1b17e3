package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.sql.Row;

/** Many records have the greatest rank here. DuckDB may pick any of them, but takes all values from that one. */
class TiedRecordsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT arg_max(domain, RANK), arg_max(path, RANK), arg_max(bytes, RANK), arg_max(status, RANK) FROM requests",
                "SELECT arg_min(bytes, RANK), min_by(path, RANK), arg_min(domain, RANK), arg_min(status, RANK) FROM requests GROUP BY site",
                "SELECT first(domain ORDER BY RANK DESC), first(path ORDER BY RANK DESC), last(bytes ORDER BY RANK), arg_max(status, RANK) FROM requests"
            })
    void callsWithOneRankingTakeTheirValuesFromOneRecord(String picks) throws Exception {
        var oracle = new Oracle(300, 1);
        String sql = picks.replace("RANK", "(latency_us % 2)");
        List<List<Object>> records = oracle.truth("SELECT domain, path, bytes, status FROM requests");

        assertThat(Oracle.rowsOf(oracle.answer(sql))).isNotEmpty().allSatisfy(row -> {
            List<Object> values = row.values().stream().map(Row.Value::shown).toList();
            assertThat(records).anyMatch(record -> record.containsAll(values));
        });
    }
}
