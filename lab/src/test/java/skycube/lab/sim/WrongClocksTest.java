package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.site.LeaseRequest;
import skycube.testing.Slow;
import skycube.wire.FleetSite;

/** A hub's clock, or a site leader's, is far off. That must cost no final answer and delay no query. */
@Execution(CONCURRENT)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WrongClocksTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final long MINUTE = 60_000;
    private static final long DAY = 1_440 * MINUTE;
    private static final long YEAR = 365 * DAY;

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {});
    private final SimulatedHub east = hubs.machine(EAST);
    private final List<SimulatedSite> sites = hubs.world().sites();
    private final long finalStart;

    WrongClocksTest() {
        hubs.put(EAST, "count", COUNT);
        finalStart = Span.sliceOf(now()) + 5_000;
        hubs.run(25);
    }

    @ParameterizedTest
    @ValueSource(longs = {-30_000, -12_000, -7_000})
    void aSealThatALeaseHoldsDoesNotVouchForAHubsSlowClock(long offMillis) {
        east.machine().setClockOff(offMillis);
        sites.getFirst().changeLease(new LeaseRequest.Renew("silent", 1, now(), "edge", now()));

        for (int second = 0; second < 60; second++) {
            hubs.run(1);
            assertThat(hubs.hub(EAST).time(east.machine().now())).isGreaterThan(now() - 5_000);
        }
    }

    @Test
    void aWindowThatHasBegunIsNot404ThoughTheOnlySitesSealFitsAHubsSlowClock() {
        var alone = new TwoHubs(TestHooks.UNTOUCHED, 1);
        alone.put(EAST, "count", COUNT);
        alone.run(25);
        alone.machine(EAST).machine().setClockOff(-7_000);
        long time = alone.world().timeline().now();
        alone.world().sites().getFirst().changeLease(new LeaseRequest.Renew("silent", 1, time, "edge", time));

        for (int step = 0; step < 100; step++) {
            alone.world().timeline().runFor(250);
            long start = Span.sliceOf(alone.world().timeline().now() - 2_000);
            assertThat(alone.hub(EAST)
                            .answer(
                                    "count",
                                    start,
                                    null,
                                    alone.machine(EAST).machine().now())
                            .getNow(new AnswerReply.NotYet("it waits")))
                    .isNotInstanceOf(AnswerReply.NotFound.class);
        }
    }

    @Test
    void windowsThatWereOpenWhenTheTimeWentBackStillBecomeFinal() {
        hubs.separate("s1", "east", "west");
        hubs.runUntil(70);
        List<Answer> stream = hubs.follow(EAST, "count", OptionalLong.of(TwoHubs.at(50)));

        hubs.setAllClocksOff(-300_000);
        hubs.run(10);
        hubs.setAllClocksOff(0);
        hubs.join("s1", "east", "west");
        hubs.run(60);

        assertThat(stream)
                .anyMatch(answer -> answer.isFinal() && answer.window().start() == TwoHubs.at(50));
    }

    @Test
    void aHubAndALeaderThatShareAWrongClockExpireNothing() {
        east.machine().setClockOff(40 * DAY);
        sites.getFirst().leader().orElseThrow().machine().setClockOff(40 * DAY);
        hubs.run(10);
        assertTheFinalIsKept();

        east.machine().setClockOff(0);
        stop(sites);
        hubs.cutOff(EAST);
        restartEast(0);
        assertTheFinalIsKept();
    }

    @Test
    void aHubThatIsCutOffGoesOnByTheSitesTime() {
        east.machine().setClockOff(40 * DAY);
        hubs.run(5);
        hubs.cutOff(EAST);
        hubs.run(25);

        assertTheFinalIsKept();
        assertThat(read(Span.sliceOf(now()) + 10 * MINUTE)).isNotInstanceOf(AnswerReply.Found.class);
    }

    @Test
    void aHubThatStartsAloneOnAWrongClockKeepsItsFinalsAndDatesNoQuery() {
        hubs.cutOff(EAST);
        restartEast(YEAR);
        assertTheFinalIsKept();
        assertThat(hubs.put(EAST, "new", COUNT)).isInstanceOf(RegistrationResult.Unconfirmed.class);
        long openedTooSoon = Span.sliceOf(now()) + YEAR - MINUTE;

        hubs.reconnect(EAST);

        assertANewQueryBeginsNow(EAST, "new");
        assertThat(read(openedTooSoon)).isNotInstanceOf(AnswerReply.Found.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR, 10 * MINUTE, -YEAR})
    void whileNoSiteRunsAHubOnAWrongClockGoesByTheOtherHubThatHasHeardThem(long offMillis) {
        stop(sites);
        restartEast(offMillis);

        assertTheHubsTimeIsRight(EAST);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR, 10 * MINUTE, -YEAR})
    void twoHubsThatHaveHeardNoSiteAndDisagreeGoByTheEarlierTimeThatHasNotPassed(long offMillis) {
        restartBothWithoutSites(offMillis);

        assertTheHubsTimeIsRight(WEST);
        assertTheHubsTimeIsRight(EAST);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR, 10 * MINUTE, -YEAR})
    void theOnlySitesLeaderDoesNotDateQueriesByItsWrongClockWhileItHoldsTheSeal(long offMillis) {
        stop(sites.subList(1, sites.size()));
        SimulatedSite only = sites.getFirst();
        SimulatedNode wrong = only.nodes().stream()
                .filter(node -> node != only.leader().orElseThrow())
                .findFirst()
                .orElseThrow();
        wrong.machine().setClockOff(offMillis);
        hubs.run(20);
        while (only.leader().orElseThrow() != wrong) {
            SimulatedNode old = only.leader().orElseThrow();
            old.kill();
            hubs.run(4);
            if (only.leader().orElseThrow() != wrong) {
                old.start();
            }
        }

        for (int second = 0; second < 20; second++) {
            assertTheHubsTimeIsRight(EAST);
            hubs.run(1);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {10 * MINUTE, -10 * MINUTE})
    void theNewestWindowIsChosenByTheSitesTime(long offMillis) {
        east.machine().setClockOff(offMillis);
        hubs.run(5);

        assertThat(hubs.hub(EAST).time(east.machine().now())).isBetween(now() - 2_000, now() + 2_000);
    }

    @Test
    void anEmptiedHubWhoseClockIsBehindTheOthersDoesNotSayThatAFinalWindowHasNotBegun() {
        stop(sites);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        east.kill();
        east.replaceDisk(new SimulatedHubStore());
        east.machine().setClockOff(-50 * MINUTE);
        east.start();
        hubs.run(20);

        assertThat(read(finalStart)).isInstanceOfAny(AnswerReply.Found.class, AnswerReply.NotYet.class);
    }

    @Test
    void aRegionThatIsEditedAtAHubOnAWrongClockWaitsForASiteToTellTheTime() {
        east.setFile(TopologyEdits.withOtherRegion(hubs.world().layout(), "s0"));
        restartBothWithoutSites(YEAR);
        sites.forEach(site -> site.nodes().forEach(SimulatedNode::start));
        hubs.run(20);

        assertThat(hubs.hub(WEST).fleet().site("s0").orElseThrow().regionChanges())
                .singleElement()
                .extracting(FleetSite.RegionChange::from)
                .satisfies(from -> assertThat(from).isLessThan(now() + 15_000));
    }

    @Test
    @Slow
    void aHubOnAWrongClockLeavesTheOtherHubsOneTimeQuestionAlone() {
        restartBothWithoutSites(DAY);
        var span = new Span(finalStart - 5_000, finalStart + 10_000);
        CompletableFuture<AnswerReply> reply = hubs.hub(WEST)
                .lookBack(COUNT, span, 2 * MINUTE, hubs.machine(WEST).machine().now());
        hubs.run(65);
        sites.forEach(site -> site.nodes().forEach(SimulatedNode::start));
        hubs.run(40);

        assertIsFinal(reply.getNow(null));
    }

    private void restartBothWithoutSites(long eastOffMillis) {
        stop(sites);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        restartEast(eastOffMillis);
    }

    private void restartEast(long offMillis) {
        east.kill();
        east.machine().setClockOff(offMillis);
        east.start();
        hubs.run(20);
    }

    private static void stop(List<SimulatedSite> stopped) {
        stopped.forEach(site -> site.nodes().forEach(SimulatedNode::kill));
    }

    private void assertANewQueryBeginsNow(int hub, String name) {
        long before = now();
        assertThat(hubs.put(hub, name, COUNT))
                .isInstanceOfSatisfying(
                        RegistrationResult.Registered.class,
                        added -> assertThat(added.query().definition().windows().first())
                                .isBetween(before - 2_000, now() + 7_000));
    }

    /** That time dates a new query. Without a quorum of the sites, the hub takes none. */
    private void assertTheHubsTimeIsRight(int hub) {
        assertThat(hubs.hub(hub).time(hubs.machine(hub).machine().now())).isBetween(now() - 2_000, now() + 2_000);
    }

    private void assertTheFinalIsKept() {
        assertIsFinal(read(finalStart));
    }

    private static void assertIsFinal(AnswerReply lookup) {
        assertThat(lookup)
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
    }

    private AnswerReply read(long start) {
        return hubs.call(EAST, (hub, now) -> hub.answer("count", start, null, now));
    }

    private long now() {
        return hubs.world().timeline().now();
    }
}
