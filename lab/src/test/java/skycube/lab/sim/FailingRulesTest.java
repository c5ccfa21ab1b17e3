package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.RuleTrial.query;
import static skycube.lab.sim.RuleTrial.rule;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.RuleTrial.Requests;
import skycube.site.Retention;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;

/** The query "health" fails on each window in which a domain has no bytes. A shop fails from second 90 on. */
@Slow
class FailingRulesTest {
    private static final String HEALTH =
            "SELECT domain, count(*) AS hits, countif(status >= 500) AS errors, log10(sum(bytes)) AS size FROM requests GROUP BY 1";
    private static final String LAST_HOUR =
            "SELECT domain FROM answers.health WHERE window_end > now() - INTERVAL 1 HOUR GROUP BY 1 HAVING ";

    @Test
    void oneFailedWindowOfItsSourceCostsARuleNoLaterOne() throws InterruptedException {
        RuleTrial trial = withoutBytesAt(second -> second == 45);
        trial.putAt(22, rule("errors", LAST_HOUR + "sum(errors) >= 20", 10, 10, 0));
        trial.hubs().runUntil(105);

        assertThat(trial.pagesOf("errors")).hasSize(1);
        assertThat(trial.pagesOf("SkycubeRuleFailing")).hasSize(2);
    }

    @Test
    void aRuleWhoseSourceKeepsFailingIsSuspendedAndPagesAboutThat() throws InterruptedException {
        RuleTrial trial = withoutBytesAt(second -> second >= 45);
        QueryDefinition rule = trial.putAt(22, rule("errors", LAST_HOUR + "sum(errors) >= 20", 10, 10, 0));
        trial.hubs().runUntil(120);

        assertThat(trial.client(EAST)
                        .standing()
                        .suspensionOf(rule)
                        .orElseThrow()
                        .reason())
                .contains("logarithm");
        assertThat(trial.pagesOf("SkycubeRuleFailing")).singleElement().matches(second -> second <= 45 + 30);
    }

    @Test
    void aRuleOnLowTrafficDoesNotTakeAFailedWindowForAnEmptyOne() throws InterruptedException {
        RuleTrial trial = withoutBytesAt(second -> second == 65);
        trial.putAt(
                52,
                rule(
                        "dark",
                        LAST_HOUR.replace("1 HOUR", "20 SECOND") + "domain = 'shop' AND sum(hits) < 300",
                        10,
                        10,
                        0));
        trial.hubs().runUntil(120);

        assertThat(trial.pagesOf("dark")).isEmpty();
    }

    @Test
    @KnownBug(value = "no window is judged that begins before the oldest records", failsWith = "the pages")
    void aSlidingRuleThatReachesBackFurtherThanTheRecordsPagesOrSaysThatItCannot() throws InterruptedException {
        var trial = new RuleTrial(second -> List.of(new Requests("shop", second >= 1_500 ? 500 : 200, 1, 1)));
        trial.hubs().world().sites().forEach(site -> site.expireAfter(new Retention(960_000, 960_000, 960_000)));
        trial.putAt(
                1_500,
                rule("errors", "SELECT path FROM requests GROUP BY 1 HAVING countif(status >= 500) > 5", 1_440, 60, 0));
        trial.hubs().run(90);

        assertThat(trial.pages()).as("the pages").isNotEmpty();
    }

    private static RuleTrial withoutBytesAt(IntPredicate isEmpty) throws InterruptedException {
        var trial = new RuleTrial(second -> List.of(
                new Requests("shop", second >= 90 ? 500 : 200, 100, 20),
                new Requests("quiet", 304, 0, isEmpty.test(second) ? 1 : 0)));
        trial.putAt(20, query("health", HEALTH, 10, 10));
        return trial;
    }
}
