package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.RuleTrial.query;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.RuleTrial.Requests;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/** The site s0 has nearly all records, and s2 all those of the region r1. At second 100, s2 goes away and s0 loses half of its traffic. */
@Slow
class RegionalRulesTest {
    private static final String OVER_ANSWERS =
            "SELECT domain, sum(hits) AS n FROM answers.health WHERE window_end = now() AND %s GROUP BY 1 HAVING ";
    private static final String OVER_RECORDS = "SELECT domain, count(*) AS n FROM requests WHERE %s GROUP BY 1 HAVING ";

    private final RuleTrial trial =
            new RuleTrial(second -> List.of(new Requests("shop", 200, 1, second < 100 ? 40 : 20)));

    @Test
    void aRuleGoesByTheSitesThatCanBeInItsRowsHoweverItPicksThem() throws InterruptedException {
        trial.hubs().world().timeline().every(1_000, () -> {
            if (trial.now() < 100) {
                trial.save(2, List.of(new Requests("shop", 500, 1, 2)));
            }
        });
        trial.putAt(16, query("health", "SELECT region, domain, count(*) AS hits FROM requests GROUP BY ALL", 10, 10));
        add("away", OVER_ANSWERS.formatted("region = 'r1'") + "n > 5", 0.2);
        add("spelled", OVER_RECORDS.formatted("region ILIKE 'R1'") + "n > 5", 0.2);
        add("filtered", OVER_RECORDS.formatted("status > 0") + "countif(region = 'r1') > 5", 0.2);
        add("doubtful", OVER_ANSWERS.formatted("concat(region, domain) = 'r1shop'") + "n > 5", 0.2);
        add("elsewhere", OVER_ANSWERS.formatted("region = 'r0'") + "n < 300", 0);
        add("spelled-elsewhere", OVER_RECORDS.formatted("upper(region) = 'R0'") + "n < 300", 0);
        add("everywhere", OVER_ANSWERS.formatted("true") + "n < 300", 0.2);
        trial.hubs().runUntil(100);
        trial.hubs().stopSite(2);
        trial.hubs().runUntil(170);

        for (String waiting : List.of("away", "spelled", "filtered", "doubtful")) {
            assertThat(trial.pagesOf(waiting)).as(waiting).singleElement().matches(second -> second < 100);
        }
        for (String goingOn : List.of("elsewhere", "spelled-elsewhere", "everywhere")) {
            assertThat(trial.pagesOf(goingOn)).as(goingOn).singleElement().matches(second -> second > 100);
        }
    }

    private void add(String name, String sql, double tolerance) throws InterruptedException {
        var alert = Optional.of(new AlertRule(0, new TreeMap<>(), new TreeMap<>(), tolerance));
        trial.putAt(31, new QueryRequest(name, sql, 10_000, 10_000, 1_000, false, OptionalLong.empty(), "test", alert));
    }
}
