package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.TestHooks;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;

/** What a hub answers in its first moments after a start, a pause or a lost disk. */
@Execution(CONCURRENT)
class ReturningHubTest implements TestHooks {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    private boolean areLoadsStuck;
    private final TwoHubs hubs = new TwoHubs(this);
    private final SimulatedProcess west = hubs.machine(WEST).machine();

    @BeforeEach
    void putQueries() {
        hubs.put(EAST, "short", COUNT);
        var request = new QueryRequest("long", COUNT, 300_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.runUntil(40);
    }

    @Test
    void afterALostDiskNoFinalIsShownAsOpenToAReaderOrAStream() {
        hubs.runUntil(120);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.awaitServing(WEST);

        List<Answer> streamed = hubs.follow(WEST, "short", OptionalLong.of(at(20)));
        List<Answer> read = readOften("short", 20);

        assertThat(read).isNotEmpty().allMatch(Answer::isFinal);
        assertThat(streamed)
                .filteredOn(answer -> answer.window().end() <= at(110))
                .hasSizeGreaterThanOrEqualTo(18)
                .allMatch(Answer::isFinal);
    }

    /** After a change of leader, the site has kept all the frames of its new chain for the hub. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyAnswerHasWhatWasSavedMeanwhileAndNamesNoHealthySite(boolean isPaused) {
        List<Answer> streamed = hubs.follow(WEST, "long", OptionalLong.empty());
        hubs.run(5);
        if (isPaused) {
            west.pause();
        } else {
            hubs.machine(WEST).kill();
        }
        hubs.world().sites().forEach(site -> {
            SimulatedNode leader = site.leader().orElseThrow();
            leader.kill();
            leader.start();
        });
        hubs.world().network().setRate("s1", "west", 2_000);
        hubs.separate("east", "west");
        hubs.runUntil(125);
        long saved = hubs.world().sites().get(1).log().position();
        hubs.runUntil(140);
        streamed.clear();

        if (isPaused) {
            assertThat(hubs.machine(WEST).waitingFor()).isEmpty();
            west.resume();
        } else {
            hubs.machine(WEST).start();
        }
        hubs.awaitServing(WEST);
        var answers = new ArrayList<>(readOften("long", 30));
        answers.addAll(streamed);

        assertThat(answers).isNotEmpty().allSatisfy(answer -> {
            assertThat(answer.missing()).isEmpty();
            assertThat(answer.sites().get(1).through()).isGreaterThanOrEqualTo(saved);
        });
    }

    @Test
    void onceItIsHealthyItKeepsNoWindowBackThoughASiteIsSlowToReport() {
        hubs.keepWatched(EAST, "long");
        hubs.machine(WEST).kill();
        hubs.run(20);
        areLoadsStuck = true;
        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);
        assertThat(hubs.hub(WEST).healthWaitsFor()).isPresent();

        assertThat(millisUntilHealthy()).isLessThan(9_000);

        long askedAt = west.now().elapsed();
        assertThat(hubs.answer(WEST, "long", 30).missing()).containsExactly("s0", "s1", "s2");
        assertThat(west.now().since(askedAt)).isLessThan(1_000);
    }

    @Test
    void aSiteThatIsAwayDoesNotKeepItUnhealthyOnceItServes() {
        hubs.stopSite(2);
        hubs.machine(WEST).kill();
        hubs.run(20);
        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);

        assertThat(millisUntilHealthy()).isLessThan(2_000);
        assertThat(hubs.answer(WEST, "long", 30).missing()).containsExactly("s2");
    }

    @Test
    void aReaderIsNotRefusedBecauseAnEarlierOneHasWaitedLong() {
        hubs.keepWatched(EAST, "long");
        hubs.machine(WEST).kill();
        hubs.run(20);
        areLoadsStuck = true;
        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);

        var early = hubs.hub(WEST).answer("long", at(30), null, west.now());
        hubs.run(4);

        assertThat(hubs.read(WEST, "long", 30)).isInstanceOf(AnswerReply.Found.class);
        assertThat(early).isCompletedWithValueMatching(AnswerReply.NotYet.class::isInstance);
    }

    @Test
    void aSiteThatStoppedDuringThePauseIsMissingInTheFirstAnswer() {
        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::kill);
        west.pause();
        hubs.run(30);
        west.resume();
        hubs.awaitServing(WEST);

        assertThat(readOften("long", 30))
                .isNotEmpty()
                .allSatisfy(answer -> assertThat(answer.missing()).containsExactly("s2"));
    }

    @Test
    void afterItsMachineWasSuspendedItHasWhatWasSavedMeanwhileOrNamesTheSite() {
        hubs.follow(WEST, "long", OptionalLong.empty());
        west.pause();
        hubs.run(20);
        hubs.stopSite(2);
        long saved = hubs.world().sites().get(1).log().position();
        hubs.run(20);

        west.resumeUnaware(40_000);
        hubs.awaitServing(WEST);

        assertThat(readOften("long", 30)).isNotEmpty().allSatisfy(answer -> {
            assertThat(answer.missing()).containsExactly("s2");
            assertThat(answer.sites().get(1).through()).isGreaterThanOrEqualTo(saved);
        });
    }

    @Test
    void aWindowThatBeganDuringALongTurnIsAnswered() {
        hubs.keepWatched(EAST, "short");
        Hub hub = hubs.hub(WEST);
        hubs.runUntil(44);
        west.pause();
        hubs.run(4);

        var reply = hub.answer("short", at(45), null, west.now());
        west.resume();
        hubs.run(1);

        assertThat(reply).isCompletedWithValueMatching(AnswerReply.Found.class::isInstance);
    }

    @Test
    void aFollowedAnswerIsNotAtHandAfterAPause() {
        hubs.follow(WEST, "long", OptionalLong.empty());
        hubs.run(6);
        Hub hub = hubs.hub(WEST);
        assertThat(hub.peek("long", at(30), west.now())).isPresent();

        west.pause();
        hubs.run(20);
        assertThat(hub.peek("long", at(30), west.now()))
                .as("before its first turn")
                .isEmpty();
        west.resume();
        assertThat(hub.peek("long", at(30), west.now())).isEmpty();
    }

    /** The answers that west gives in ten seconds. It may refuse, but not because the window has not begun. */
    private List<Answer> readOften(String query, int second) {
        var answers = new ArrayList<Answer>();
        for (long end = west.now().elapsed() + 10_000; west.now().elapsed() < end; ) {
            switch (hubs.read(WEST, query, second)) {
                case AnswerReply.Found(Answer answer) -> answers.add(answer);
                case AnswerReply other ->
                    assertThat(other)
                            .isInstanceOf(AnswerReply.NotYet.class)
                            .asString()
                            .doesNotContain("not begun");
            }
            hubs.world().timeline().runFor(50);
        }
        return answers;
    }

    private long millisUntilHealthy() {
        long began = west.now().elapsed();
        while (hubs.hub(WEST).healthWaitsFor().isPresent() && west.now().since(began) < 60_000) {
            hubs.world().timeline().runFor(50);
        }
        return west.now().since(began);
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        Cube cube = Tampering.around(
                Cube.class, parts.cube(), "load", (_, load) -> areLoadsStuck ? new CompletableFuture<>() : load.get());
        return Tampering.replace(parts, Cube.class, cube);
    }
}
