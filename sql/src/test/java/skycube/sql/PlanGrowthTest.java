package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;

class PlanGrowthTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "HAVING hits < 100", "HAVING 100 >= hits", "HAVING NOT (hits > 100)", "HAVING hits BETWEEN 10 AND 100",
                "HAVING errors = 0", "HAVING errors <= 0", "HAVING hits <> 5", "HAVING sum(bytes) / 60 < 1000.5",
                "HAVING hits - errors < 100", "HAVING 100 - hits > 0", "HAVING 100 / hits > 1",
                        "HAVING -1 * hits > -100",
                "HAVING errors > 5 OR hits < 10", "ORDER BY hits LIMIT 3"
            })
    void moreOfTheSameTrafficCanEndTheseRows(String clause) {
        assertThat(planWith(clause).hasUpperLimit()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "HAVING hits > 100",
                "HAVING hits >= 50 AND errors / hits > 0.1",
                "HAVING errors / hits < 0.1",
                "HAVING errors > 0.05 * hits",
                "HAVING errors * 20 >= hits",
                "HAVING errors / (hits + 1) > 0.1",
                "HAVING errors > 0.05 * hits + 10",
                "HAVING errors <> 0",
                "HAVING avg(latency_us) < 5",
                "HAVING max(latency_us) > 5",
                "HAVING errors / hits = 1",
                "HAVING domain = 'a'",
                "ORDER BY hits",
                "ORDER BY hits DESC LIMIT 3",
                "ORDER BY errors / hits LIMIT 3"
            })
    void itCannotEndThese(String clause) {
        assertThat(planWith(clause).hasUpperLimit()).isFalse();
    }

    private static Plan planWith(String clause) {
        return Plan.compile(
                Schema.CDN,
                "SELECT domain, count(*) AS hits, count(*) FILTER (WHERE status >= 500) AS errors FROM requests GROUP BY domain "
                        + clause);
    }
}
