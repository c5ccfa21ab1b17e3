package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.RuleTrial.query;
import static skycube.lab.sim.RuleTrial.rule;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.RuleTrial.Requests;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** A shop has 20 requests a second, which fail during its incident. Times are seconds into the simulation. */
@Slow
class EditedRulesTest {
    private static final String ERRORS =
            "SELECT %1$s, count(*) AS n FROM requests WHERE status >= 500 GROUP BY %1$s HAVING n >= 20";
    private static final String BY_DOMAIN = ERRORS.formatted("domain");
    private static final String RATE =
            "SELECT domain, countif(status >= 500) / count(*) AS rate FROM requests GROUP BY 1 HAVING count(*) >= 50 AND rate > 0.3";

    @ParameterizedTest
    @CsvSource({"10, 10", "5, 5", "20, 20", "20, 5"})
    void theWaitRunsOnThroughAnEdit(int window, int slide) throws InterruptedException {
        RuleTrial trial = failing(40, 120);
        trial.putAt(20, rule("errors", BY_DOMAIN, 10, 10, 60));
        trial.putAt(85, rule("errors", BY_DOMAIN + " AND n > 0", window, slide, 60));
        trial.hubs().runUntil(190);

        assertThat(trial.pagesOf("errors")).hasSize(2).first().matches(second -> 100 <= second && second <= 115);
    }

    @Test
    void aPageGoesOnIfItsColumnsChangePlaces() throws InterruptedException {
        RuleTrial trial = failing(40, 200);
        trial.putAt(20, rule("errors", ERRORS.formatted("domain, path"), 10, 10, 20));
        trial.putAt(85, rule("errors", ERRORS.formatted("path, domain"), 10, 10, 20));
        trial.hubs().runUntil(140);

        assertThat(trial.pagesOf("errors")).hasSize(1);
    }

    @Test
    void theLastWindowOfADefinitionWithOtherColumnsIsJudged() throws InterruptedException {
        var trial = new RuleTrial(second -> List.of(new Requests("shop", 200, 1, second / 10 == 5 ? 1 : 20)));
        String dark = "SELECT %1$s, count(*) AS n FROM requests GROUP BY %1$s HAVING n < 100";
        trial.putAt(25, rule("dark", dark.formatted("domain"), 10, 10, 0));
        trial.putAt(53, rule("dark", dark.formatted("domain, site"), 10, 10, 0));
        trial.hubs().runUntil(100);

        assertThat(trial.pagesOf("dark")).hasSize(2).first().matches(second -> 60 <= second && second <= 75);
    }

    @Test
    void aSlidingQueryThatBecomesARulePagesAtOnce() throws InterruptedException {
        RuleTrial trial = failing(0, 200);
        trial.putAt(20, query("errors", BY_DOMAIN, 60, 5));
        trial.putAt(90, rule("errors", BY_DOMAIN, 60, 5, 0));
        trial.hubs().runUntil(105);

        assertThat(trial.pagesOf("errors")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"30, 5", "30, 30"})
    void aNewSlidingWindowIsNotJudgedOnItsFirstSeconds(int oldWindow, int oldSlide) throws InterruptedException {
        RuleTrial trial = failing(80, 84);
        trial.putAt(20, rule("rate", RATE, oldWindow, oldSlide, 0));
        trial.putAt(77, rule("rate", RATE, 60, 5, 0));
        trial.hubs().runUntil(160);

        assertThat(trial.pagesOf("rate")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RATE,
                "SELECT domain, count(DISTINCT path) AS paths FROM requests GROUP BY 1 HAVING countif(status >= 500) > 0.3 * count(*)",
                """
        SELECT domain FROM answers.health WHERE window_end > now() - INTERVAL 2 MINUTE
        GROUP BY 1 HAVING sum(errors) > 0.3 * sum(hits)"""
            })
    void aLongerWindowIsJudgedOnItsWholeSpanBeforeItsFirstOneIsFull(String sql) throws InterruptedException {
        RuleTrial trial = failing(170, 220);
        trial.putAt(
                20,
                query(
                        "health",
                        "SELECT domain, count(*) AS hits, countif(status >= 500) AS errors FROM requests GROUP BY 1",
                        5,
                        5));
        trial.putAt(100, rule("rate", RATE, 10, 10, 0));
        trial.putAt(145, rule("rate", sql, 120, 5, 0));
        trial.hubs().runUntil(240);

        assertThat(trial.pagesOf("rate")).singleElement().matches(second -> 204 <= second && second <= 170 + 36 + 15);
    }

    @Test
    void aSlidingQueryThatBecomesARuleWithOtherSqlPagesAtItsNextSlide() throws InterruptedException {
        RuleTrial trial = failing(0, 200);
        trial.putAt(20, query("errors", "SELECT domain, count(*) AS n FROM requests GROUP BY 1", 60, 5));
        trial.putAt(90, rule("errors", BY_DOMAIN, 60, 5, 0));
        trial.hubs().runUntil(105);

        assertThat(trial.pagesOf("errors")).hasSize(1);
    }

    @Test
    void aRuleWaitsForCompleteWindowsOnceItsSourceHasGainedAnUpperLimit() throws InterruptedException {
        RuleTrial trial = failing(0, 0);
        String odd = "SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n ";
        trial.putAt(20, query("odd", odd + "> 1000", 20, 20));
        trial.putAt(25, rule("any", "SELECT domain FROM answers.odd WHERE window_end = now() GROUP BY 1", 20, 20, 0));
        trial.putAt(55, query("odd", odd + "< 300", 20, 20));
        trial.hubs().runUntil(120);

        assertThat(trial.pagesOf("any")).isEmpty();
    }

    @Test
    void aRuleOnAMaximumWaitsForCompleteWindowsOnceItsSourceHasAMinimumInThatPlace() throws InterruptedException {
        var trial = new RuleTrial(second ->
                List.of(new Requests("shop", second >= 60 && second % 20 < 12 ? 500 : 200, 1, 20)));
        String extreme = "SELECT domain, %s(status) AS x FROM requests GROUP BY 1";
        trial.putAt(20, query("edited", extreme.formatted("max"), 20, 20));
        trial.putAt(21, query("kept", extreme.formatted("max"), 20, 20));
        String high = "SELECT domain FROM answers.%s WHERE window_end = now() GROUP BY 1 HAVING max(x) >= 500";
        trial.putAt(25, rule("of_edited", high.formatted("edited"), 20, 20, 0));
        trial.putAt(26, rule("of_kept", high.formatted("kept"), 20, 20, 0));
        trial.putAt(45, query("edited", extreme.formatted("min"), 20, 20));
        trial.hubs().runUntil(120);

        assertThat(trial.pagesOf("of_kept")).first().matches(second -> second < 75);
        assertThat(trial.pagesOf("of_edited")).isEmpty();
    }

    /** The percentile keeps the source's open window from being exact. */
    @Test
    void rulesOnAMaximumAndAPercentileOfAnswersPageWhileTheirWindowIsOpen() throws InterruptedException {
        var trial = new RuleTrial(second -> List.of(new Requests("shop", 200, second >= 62 ? 900_000 : 1_000, 20)));
        trial.putAt(
                20,
                query(
                        "sizes",
                        "SELECT domain, max(bytes) AS top, quantile_disc(bytes, 0.99) AS p99 FROM requests GROUP BY 1",
                        30,
                        30));
        String high = "SELECT domain FROM answers.sizes GROUP BY 1 HAVING max(%s) > 100000";
        trial.putAt(25, rule("top", high.formatted("top"), 30, 30, 0));
        trial.putAt(26, rule("p99", high.formatted("p99"), 30, 30, 0));
        trial.hubs().runUntil(77);

        assertThat(trial.pagesOf("top")).hasSize(1);
        assertThat(trial.pagesOf("p99")).hasSize(1);
    }

    @Test
    void oldAndNewWindowsThatEndSideBySideDoNotEndEachOthersPage() throws InterruptedException {
        var trial = new RuleTrial(_ -> List.of(new Requests("shop", 200, 1, 10)));
        String few = "SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n < %d";
        trial.putAt(20, rule("few", few.formatted(1_000), 60, 5, 0));
        trial.putAt(87, rule("few", few.formatted(10), 10, 5, 0));
        trial.hubs().runUntil(180);

        assertThat(trial.pagesOf("few")).hasSize(2).last().matches(second -> 150 <= second && second <= 165);
    }

    @Test
    void aRhythmThatHasNoMoreWindowsHoldsNoPageWhileAnOlderOneStillHas() throws InterruptedException {
        RuleTrial trial = failing(135, 150);
        trial.putAt(20, rule("errors", BY_DOMAIN + " AND n > 1000", 120, 120, 0));
        trial.putAt(125, rule("errors", BY_DOMAIN, 10, 10, 0));
        trial.putAt(143, rule("errors", BY_DOMAIN, 5, 5, 0));
        trial.hubs().runUntil(175);

        assertThat(trial.pagesOf("errors")).hasSize(2);
    }

    @Test
    @KnownBug("windows that are not due yet are taken to cover the time before the rule's first")
    void aQueryThatBecomesARuleSoonAfterItsWindowGrewPagesAtItsNextSlide() throws InterruptedException {
        RuleTrial trial = failing(0, 200);
        trial.putAt(20, query("errors", BY_DOMAIN, 5, 5));
        trial.putAt(32, query("errors", BY_DOMAIN, 120, 5));
        trial.putAt(47, rule("errors", BY_DOMAIN, 120, 5, 0));
        trial.hubs().runUntil(80);

        assertThat(trial.pagesOf("errors")).hasSize(1);
    }

    @Test
    @KnownBug("lead-in windows that are skipped break each run")
    void manyRulesWhoseWindowsGrowTogetherOutlastTheirWait() throws InterruptedException {
        RuleTrial trial = failing(70, 200);
        for (int number = 0; number < 40; number++) {
            trial.putAt(20, rule("r" + number, BY_DOMAIN, 5, 5, 20));
        }
        for (int number = 0; number < 40; number++) {
            trial.putAt(40, rule("r" + number, BY_DOMAIN, 300, 5, 20));
        }
        trial.hubs().runUntil(160);

        assertThat(trial.pages()).hasSize(40);
    }

    private static RuleTrial failing(int from, int until) {
        return new RuleTrial(
                second -> List.of(new Requests("shop", from <= second && second < until ? 500 : 200, 1, 20)));
    }
}
