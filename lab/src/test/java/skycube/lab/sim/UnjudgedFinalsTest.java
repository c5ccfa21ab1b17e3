package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/** The only traffic, and so the only incident, is at s0 for one window. */
class UnjudgedFinalsTest implements TestHooks, AlertingHub.Witness {
    /** It comes first, since the hubs begin to run as they are made. */
    private int incident = 40;

    private final TwoHubs hubs = new TwoHubs(this);
    private final List<AlertingHub> alerting = new ArrayList<>();
    private final List<AlertmanagerNotice> pages = new ArrayList<>();

    @BeforeEach
    void addRule() {
        hubs.world().hubs().forEach(hub -> alerting.add(new AlertingHub(hubs.world(), hub, this, () -> true)));
        String sql = "SELECT count(*) AS n FROM requests HAVING n > 0";
        var rule = Optional.of(new AlertRule(0, new TreeMap<>()));
        var request = new QueryRequest("rule", sql, 10_000, 10_000, 2_000, false, OptionalLong.empty(), "test", rule);
        var _ = hubs.hub(EAST).register(request, hubs.machine(EAST).machine().now());
        hubs.runUntil(30);
    }

    @Test
    void aHubThatWasKilledBetweenMakingAFinalAndJudgingItPagesAfterItsNextStart() {
        makeFinalsAtEastWithoutJudgingThem();
        hubs.machine(EAST).kill();
        alerting.get(EAST).releaseWorkers();
        assertThat(pages).isEmpty();

        hubs.machine(EAST).start();
        hubs.run(60);

        assertThat(pages).isNotEmpty();
    }

    @Test
    void aHubThatHasCopiedFinalsWhichTheOtherNeverJudgedPagesForThem() {
        makeFinalsAtEastWithoutJudgingThem();
        hubs.machine(WEST).start();
        hubs.run(5);
        assertThat(hubs.isFinal(WEST, "rule", 40)).isTrue();
        assertThat(pages).isEmpty();

        hubs.machine(EAST).kill();
        hubs.run(30);

        assertThat(pages).isNotEmpty();
    }

    @Test
    void aLateWindowThatARestartedHubHasLeftToTheOtherPagesIfThatOneHangs() {
        hubs.separate("s0", "east", "west");
        hubs.runUntil(80);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.runUntil(110);
        alerting.forEach(AlertingHub::holdWorkers);
        hubs.join("s0", "east");
        hubs.runWhile(() -> !hubs.isFinal(EAST, "rule", 40) || !hubs.isFinal(EAST, "rule", 50));
        alerting.get(EAST).releaseWorkers();
        hubs.run(2);
        assertThat(pages).isEmpty();

        hubs.cutOff(WEST);
        hubs.run(30);

        assertThat(pages).isNotEmpty();
    }

    @Test
    void aRollingRestartRepeatsNoPageThatTheOtherHubHasSent() {
        assertNoRepeatIfWestStopsAfterTheLastSiteReturns(22);
    }

    @Test
    void aRollingRestartRepeatsNoPageThoughTheSecondHubStopsWithinSeconds() {
        assertNoRepeatIfWestStopsAfterTheLastSiteReturns(8);
    }

    private void assertNoRepeatIfWestStopsAfterTheLastSiteReturns(int seconds) {
        restartEastAfterAnIncidentWhileASiteIsAway();
        hubs.run(8);
        hubs.join("s1", "east", "west");
        hubs.run(seconds);

        assertNoRepeatIfWestStopsNow();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 8})
    @Slow
    void aQuickRollingRestartRepeatsNoPageWhileASiteStaysAway(int seconds) {
        restartEastAfterAnIncidentWhileASiteIsAway();
        hubs.run(seconds);

        assertNoRepeatIfWestStopsNow();
    }

    private void assertNoRepeatIfWestStopsNow() {
        hubs.machine(WEST).kill();
        hubs.run(60);

        assertThat(pages).isEmpty();
    }

    private void restartEastAfterAnIncidentWhileASiteIsAway() {
        incident = 60;
        hubs.separate("s1", "east", "west");
        hubs.machine(EAST).kill();
        hubs.runUntil(180);
        assertThat(pages.getLast().endsAt()).isLessThan(TwoHubs.at(180));
        pages.clear();
        hubs.machine(EAST).start();
        hubs.awaitServing(EAST);
    }

    @Test
    @Slow
    void aHubThatHasJudgedAFinalDoesNotPageForItAgainAfterARestart() {
        killBothUntil(100);
        hubs.machine(EAST).start();
        hubs.runUntil(300);
        assertThat(pages.getLast().endsAt()).isLessThan(TwoHubs.at(300));
        pages.clear();

        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(60);

        assertThat(pages).isEmpty();
    }

    private void makeFinalsAtEastWithoutJudgingThem() {
        killBothUntil(100);
        alerting.get(EAST).holdWorkers();
        hubs.machine(EAST).start();
        hubs.runWhile(() -> hubs.machine(EAST).serving().isEmpty() || !hubs.isFinal(EAST, "rule", 80));
        hubs.run(3);
    }

    private void killBothUntil(int second) {
        hubs.machine(EAST).kill();
        hubs.machine(WEST).kill();
        hubs.runUntil(second);
    }

    @Override
    public boolean isIdle(String site, long time) {
        return !site.equals("s0") || time < TwoHubs.at(incident + 1) || time >= TwoHubs.at(incident + 9);
    }

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        if (notice.labels().containsValue("rule")) {
            pages.add(notice);
        }
    }

    @Override
    public void onOffered(String rule, Answer answer) {}
}
