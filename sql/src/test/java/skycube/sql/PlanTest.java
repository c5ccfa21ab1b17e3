package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Schema;

class PlanTest {
    @Test
    void aTopListIsExactOnceTheCapIsBelowItsLastRow() {
        Plan plan = Plan.compile(
                Schema.CDN,
                "SELECT domain, count(*) AS hits, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests GROUP BY domain ORDER BY hits DESC LIMIT 2");
        var keys = new Keys();
        Stream.of("c", "a", "b")
                .forEach(domain -> keys.add(new Key().text(domain).toArray()));
        long[][] totals = {{10, 8, 20}, {1, 0, 5}};

        Result result =
                plan.evaluate(new Groups(keys, totals, totals, new Groups.Bounds(new long[2], new long[] {9, 9})));

        assertThat(result.exact()).isTrue();
        assertThat(result.page(0, 10)).containsExactly(row("b", 20L, 0.25), row("c", 10L, 0.1));
    }

    private static Row row(Object... values) {
        return new Row(Stream.of(values).<Row.Value>map(Row.Exact::new).toList(), false);
    }
}
