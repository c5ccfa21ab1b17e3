package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** A final must be kept for as long as it is promised, since it cannot be made again once one of its sites is written off. */
@Execution(CONCURRENT)
class KeptFinalsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final int WINDOW_SECONDS = 60;
    private static final int HOUR = 3_600;

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {
        /** Records would be late once a test has put the clocks forward. */
        @Override
        public boolean isIdle(String site, long time) {
            return time > at(130);
        }
    });

    @Test
    @Slow
    void aLongerRetentionAlsoHoldsForWindowsFromBeforeTheirQueryWasAdded() {
        hubs.keepFinalsFor(Duration.ofHours(4));
        leapTo(3 * HOUR);
        Answer first = putAndAwaitFinal("q", COUNT);
        writeOffS1();
        hubs.keepFinalsFor(Duration.ofHours(6));

        leapTo(7 * HOUR + 600);

        assertBothHubsStillGive(first);
    }

    @Test
    @Slow
    void hubsThatAreEmptiedInTurnKeepFinalsOfWindowsThatAreOlderThanTheRetention() {
        hubs.keepFinalsFor(Duration.ofHours(1));
        leapTo(3 * HOUR);
        Answer first = putAndAwaitFinal("q", COUNT);
        writeOffS1();

        for (int hub : List.of(EAST, WEST)) {
            hubs.restartOn(hub, new SimulatedHubStore());
            hubs.run(30);
            assertThat(hubs.status(hub).isCopyingFinals()).isFalse();
        }

        assertBothHubsStillGive(first);
    }

    @ParameterizedTest(name = "the other hub is away meanwhile: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void suchAFinalReachesTheHubAtWhichNobodyHasReadIt(boolean isAway) {
        hubs.keepFinalsFor(Duration.ofHours(1));
        leapTo(3 * HOUR);
        if (isAway) {
            hubs.machine(WEST).kill();
        }
        put("q", COUNT, WINDOW_SECONDS);
        hubs.read(EAST, "q", WINDOW_SECONDS);
        hubs.run(30);
        Answer first = hubs.answer(EAST, "q", WINDOW_SECONDS);
        if (isAway) {
            hubs.machine(WEST).start();
        }
        writeOffS1();

        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(30);

        assertBothHubsStillGive(first);
    }

    @Test
    @Slow
    void aFinalIsNotMadeAgainBecauseAnotherQueryStillOwesAnOlderWindow() {
        hubs.keepFinalsFor(Duration.ofHours(1));
        hubs.stopSite(2);
        put("waiting", COUNT, 0);
        Answer first = putAndAwaitFinal("q", COUNT + " WHERE site <> 's2'");
        writeOffS1();
        leapTo(3 * HOUR);
        // The edit needs the vote of s2. The hubs refuse an emptied site's reports, so the other query goes on waiting.
        SimulatedSite s2 = hubs.world().sites().get(2);
        hubs.producer(2).onLogReplaced();
        var emptied = new SimulatedLog();
        hubs.producer(2).history().onRestore(emptied);
        s2.replaceLog(emptied);
        s2.nodes().forEach(SimulatedNode::start);
        hubs.keepFinalsFor(Duration.ofHours(6));

        assertThat(hubs.answer(EAST, "waiting", WINDOW_SECONDS).isFinal()).isFalse();
        assertBothHubsStillGive(first);
    }

    @Test
    @Slow
    void aHubCopiesAgainWhenTheOtherIsBackOnItsOwnDiskAfterAWhileOnAnEmptyOne() {
        Answer first = putAndAwaitFinal("q", COUNT);
        writeOffS1();
        SimulatedHubStore own = hubs.machine(WEST).copyOfDisk();
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(60);
        assertThat(hubs.read(EAST, "q", WINDOW_SECONDS)).isInstanceOf(AnswerReply.Expired.class);

        hubs.restartOn(WEST, own);
        hubs.run(30);

        assertBothHubsStillGive(first);
    }

    @Test
    @Slow
    void aHubThatWasLongAwaySaysThatItIsCopyingUntilItHasTheFinalsThatItMissed() {
        var request = new QueryRequest("q", COUNT, 5_000, 5_000, 5_000, false, OptionalLong.of(at(0)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.machine(WEST).kill();
        leapTo(2 * HOUR);
        assertThat(hubs.answer(EAST, "q", HOUR).isFinal()).isTrue();
        hubs.stopSite(1);

        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);
        for (int tenths = 0; tenths < 600 && hubs.status(WEST).isCopyingFinals(); tenths++) {
            hubs.world().timeline().runFor(100);
        }
        hubs.machine(EAST).kill();

        assertThat(hubs.status(WEST).isCopyingFinals()).isFalse();
        assertThat(hubs.read(WEST, "q", 0))
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
    }

    @Test
    @Slow
    void aRetentionThatIsMadeLongerDuringAnUpgradeDoesNotMakeADeletedFinalAgain() {
        hubs.keepFinalsFor(Duration.ofHours(1));
        put("q", COUNT, WINDOW_SECONDS);
        hubs.runUntil(130);
        writeOffS1();
        leapTo(3 * HOUR);
        for (SimulatedHub hub : hubs.world().hubs()) {
            hub.kill();
            // Earlier releases had no note of how far finals have expired.
            hub.disk().write(List.of(new Store.Delete(new byte[] {'C'})));
            hub.keepFinalsFor(Duration.ofHours(6));
        }

        hubs.world().hubs().forEach(SimulatedHub::start);
        hubs.run(30);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.hub(hub).fleet().finalsMillis()).isEqualTo(6_000L * HOUR);
            assertThat(hubs.read(hub, "q", WINDOW_SECONDS)).isInstanceOf(AnswerReply.Expired.class);
            assertThat(hubs.answer(hub, "q", 2 * HOUR + 600).isFinal()).isTrue();
        }
    }

    private Answer putAndAwaitFinal(String name, String sql) {
        put(name, sql, WINDOW_SECONDS);
        hubs.runUntil(2 * WINDOW_SECONDS);
        List.of(EAST, WEST).forEach(hub -> hubs.read(hub, name, WINDOW_SECONDS));
        hubs.run(30);
        Answer answer = hubs.answer(EAST, name, WINDOW_SECONDS);
        assertThat(answer.isFinal()).isTrue();
        return answer;
    }

    private void put(String name, String sql, int since) {
        long millis = 1_000L * WINDOW_SECONDS;
        var request = new QueryRequest(name, sql, millis, millis, 5_000, false, OptionalLong.of(at(since)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.run(2);
    }

    private void writeOffS1() {
        hubs.stopSite(1);
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(0), now));
        hubs.run(20);
    }

    private void assertBothHubsStillGive(Answer first) {
        for (int hub : List.of(EAST, WEST)) {
            hubs.read(hub, "q", WINDOW_SECONDS);
            hubs.run(20);
            assertThat(hubs.read(hub, "q", WINDOW_SECONDS))
                    .isInstanceOfSatisfying(
                            AnswerReply.Found.class,
                            found -> assertThat(found.answer().sites()).isEqualTo(first.sites()));
        }
    }

    private void leapTo(int second) {
        hubs.runUntil(140);
        hubs.setAllClocksOff(at(second) - hubs.world().timeline().now());
        hubs.run(90);
    }
}
