package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Schema;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.TableCatalog;

/** A table with times is asked for no more than WHERE needs, and never for less. */
class TableTimesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FROM t WHERE start >= epoch_ms(5000) AND start < epoch_ms(9000) | 5000 to 9001
            FROM t x LEFT JOIN range(3) ON true WHERE x.finish BETWEEN epoch_ms(5000) AND epoch_ms(9000) | 4000 to 8001
            FROM t WHERE epoch_ms(5000) < start | 5000 to
            FROM t WHERE start = epoch_ms(5000) UNION ALL FROM t WHERE start = epoch_ms(7000) | 5000 to 7001
            FROM t WHERE start = epoch_ms(5000) UNION ALL FROM t | to
            FROM t WHERE start > epoch_ms(5000) OR true | to
            FROM t WHERE start <> epoch_ms(5000) | to
            FROM t a, t b WHERE a.start > epoch_ms(5000) | to
            FROM (SELECT lag(start) OVER () AS start FROM t) WHERE start > epoch_ms(5000) | to
            FROM answers.t WHERE answers.t.start > epoch_ms(5000) | 5000 to
            FROM t, (SELECT {t: {start: epoch_ms(7000)}} AS s) WHERE s.t.start > epoch_ms(5000) | to
            FROM answers.t x, (SELECT {x: {start: epoch_ms(7000)}} AS s) WHERE s.x.start > epoch_ms(5000) | to
            """)
    void theLimitsComeFromTheWhereRightAboveEachRead(String sql, String limits) throws Exception {
        var asked = new ArrayList<String>();
        TableCatalog catalog = _ -> Optional.of(new TableCatalog.Entry() {
            @Override
            public List<TypedColumn> columns() {
                return List.of(new TypedColumn("start", "TIMESTAMP"), new TypedColumn("finish", "TIMESTAMP"));
            }

            @Override
            public Map<String, Long> timeColumns() {
                return Map.of("start", 0L, "finish", 1_000L);
            }

            @Override
            public List<List<Object>> rows(OptionalLong from, OptionalLong to) {
                asked.add(((from.isPresent() ? from.getAsLong() : "") + " to " + (to.isPresent() ? to.getAsLong() : ""))
                        .strip());
                return List.of();
            }
        });

        new OneTimeSqlRunner(Schema.CDN, Oracle.POOL, new PlainSites(0, 0), catalog)
                .answer(new OneTimeQuestion(sql, OptionalLong.empty(), OptionalLong.empty(), 1_000), () -> false);

        assertThat(asked).containsExactly(limits);
    }
}
