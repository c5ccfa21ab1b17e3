package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.alerts.MadeUpAnswer.WINDOW_MILLIS;
import static skycube.hub.alerts.MadeUpAnswer.window;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.Column;
import skycube.cube.WindowSeries;
import skycube.hub.model.SiteShares;
import skycube.testing.KnownBug;
import skycube.wire.AlertRule;
import skycube.wire.OverdueProducers;

/** The site b has a tenth of the records. In a rule by site, the column "domain" stands for the site. */
class AbsentSitesTest {
    private static final Map<String, Column.Location> BY_SITE = Map.of("domain", Column.Location.site);
    private static final Map<String, Long> RATES = Map.of("a", 90L, "b", 10L);

    private SiteShares shares = new SiteShares(Map.of("a", RATES, "b", RATES));
    private OverdueProducers overdue = OverdueProducers.NONE;
    private RuleState state = state(false, Map.of(), 0);

    @Test
    void aRuleBySiteJudgesEachRowByItsOwnSiteAndSaysWhichItWaitsFor() {
        state = state(true, BY_SITE, 0);

        judge(12, window(0).complete("a").missingWithRecords("b").with("a").with("b"));
        assertThat(firing()).containsExactly("a");
        assertThat(state.waitingFor()).containsExactly("b");

        judge(22, window(1).complete("a").missing("b"));
        assertThat(firing()).isEmpty();
        judge(32, window(2).asFinal());
        assertThat(state.waitingFor()).isEmpty();
    }

    @Test
    void anAbsentSiteHoldsOnlyItsOwnRow() {
        state = state(false, BY_SITE, 0);
        judge(1, window(0).with("a").with("b"));
        judge(32, window(2).complete("a").missing("b"));

        assertThat(firing()).containsExactly("b");
        assertThat(state.waitingFor()).containsExactly("b");
    }

    @Test
    void aRuleThatIsJudgedAtOnceWaitsOnlyOnceItHasNoSiteLeft() {
        judge(1, window(0).missing("b"));
        assertThat(state.waitingFor()).isEmpty();

        judge(2, window(0).missing("a").missing("b"));
        assertThat(state.waitingFor()).containsExactly("a", "b");
    }

    @Test
    void withinItsToleranceARuleFiresAndResolvesAndNamesTheMissingSites() {
        state = state(true, Map.of(), 0.1);

        judge(12, window(0).complete("a").missing("b").with("x"));
        assertThat(state.alerts().getFirst().annotations())
                .isEqualTo(Map.of("missing_sites", "b", "n", "7", "runbook", "wiki"));
        assertThat(state.waitingFor()).isEmpty();

        judge(22, window(1).complete("b").missing("a"));
        assertThat(firing()).containsExactly("x");
        judge(32, window(2).complete("a").missing("b"));
        assertThat(firing()).isEmpty();
    }

    @Test
    void aSiteOfUnknownShareIsWaitedFor() {
        shares = new SiteShares(Map.of("a", Map.of("a", 90L)));
        state = state(true, Map.of(), 0.9);

        judge(12, window(0).complete("a").missing("b").with("x"));

        assertThat(firing()).isEmpty();
        assertThat(state.waitingFor()).containsExactly("b");
    }

    @Test
    void aProducerThatLastSentBeforeAnAlertsFirstWindowDoesNotHoldItEvenAfterARestart() {
        overdue = new OverdueProducers(1, 10_000, 100_000);
        judge(13, window(1).silentProducersAt("b", 1, false).with("x"));
        state = new RuleState(
                state.rule(),
                StoredRuleState.read(new ByteReader(state.toStored().toBytes())),
                _ -> Optional.of(state.rule()));

        judge(32, window(2).complete("a").silentProducerAt("b"));

        assertThat(firing()).isEmpty();
    }

    @Test
    @KnownBug(value = "finals do not say which sites had records in a row", failsWith = "the alerts that b holds")
    void aSiteThatHadNoRecordsWhileARuleWasTrueDoesNotHoldItsAlert() {
        judge(12, window(0).asFinal().withoutRecordsAt("b").with("x"));
        judge(30, window(1).complete("a").missing("b"));

        assertThat(firing()).as("the alerts that b holds").isEmpty();
    }

    @Test
    void aMarkedWindowResolvesOnlyOnceItsSiteHasSaidWhoWasOverdueAtThatSeal() {
        overdue = new OverdueProducers(1, 10_000, 25_000);
        judge(13, window(1).silentProducersAt("b", 1, false).with("x"));
        judge(32, window(2).complete("a").silentProducerAt("b"));
        assertThat(firing()).containsExactly("x");

        overdue = overdue.asOf(30_000);
        judge(34, window(3).silentProducersAt("b", 1, false));

        assertThat(firing()).isEmpty();
    }

    @Test
    void aProducerThatFallsSilentDuringAnAlertHoldsItBesideOneThatWasSilentBefore() {
        overdue = new OverdueProducers(1, 5_000, 100_000);
        judge(13, window(1).silentProducersAt("b", 1, false).with("x"));
        judge(23, window(2).silentProducersAt("b", 2, false).with("x"));
        judge(52, window(4).complete("a").silentProducersAt("b", 2, false));
        assertThat(state.waitingFor()).containsExactly("b");

        judge(62, window(5).complete("a").silentProducersAt("b", 2, true));
        overdue = new OverdueProducers(2, 15_000, 100_000);
        judge(72, window(6).complete("a").silentProducersAt("b", 2, true));

        assertThat(firing()).containsExactly("x");
    }

    @Test
    void aSilentProducerWhoseLastRecordsComeOnlyAfterAnOutageHoldsTheAlert() {
        overdue = new OverdueProducers(1, 15_000, 100_000);
        judge(90, window(2).complete("a").silentProducerAt("b").with("x"));
        judge(90, window(1).complete("a").silentProducerAt("b").with("x"));
        judge(92, window(8).complete("a").silentProducerAt("b"));

        assertThat(firing()).containsExactly("x");
    }

    @Test
    void aDrainedSitesSealAheadNeitherEndsAWindowNorMakesASlidingOneDue() {
        state = state(true, BY_SITE, 0);
        judge(51, window(5).complete("b").with("b"));
        var inbox = new AnswerInbox(_ -> new WindowSeries(WINDOW_MILLIS, WINDOW_MILLIS / 2, 0));
        inbox.add(window(5).complete("b").build());

        assertThat(firing()).isEmpty();
        assertThat(inbox.peek(51_000)).isNull();
    }

    private void judge(int second, MadeUpAnswer answer) {
        var fleet = new FleetFacts(Map.of(), Map.of(), shares, Map.of("b", overdue));
        state.judge(
                state.rule(),
                answer.build(),
                new RuleEvaluationContext(1_000L * second, 0, 0, fleet, false, false),
                RuleState.MAX_ALERTS);
    }

    private List<String> firing() {
        return state.alerts().stream()
                .filter(alert -> alert.state() == Alert.State.FIRING)
                .map(alert -> alert.labels().get("domain"))
                .toList();
    }

    private static RuleState state(boolean hasUpperLimit, Map<String, Column.Location> locations, double tolerance) {
        var settings = new AlertRule(0, new TreeMap<>(), new TreeMap<>(Map.of("runbook", "wiki")), tolerance);
        var shape = new AnswerFeed.Shape(List.of("domain"), hasUpperLimit, locations);
        return new RuleState(new Rule("rule", settings, shape, new WindowSeries(WINDOW_MILLIS, WINDOW_MILLIS, 0), 0));
    }
}
