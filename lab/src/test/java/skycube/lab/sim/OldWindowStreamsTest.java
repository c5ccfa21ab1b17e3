package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** Streams that begin long before the present. */
@Execution(CONCURRENT)
class OldWindowStreamsTest {
    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @Test
    @Slow
    void everyWindowIsShownAlthoughASiteIsAway() {
        hubs.stopSite(1);
        hubs.runUntil(40);
        putSince(-1_800);

        List<Answer> shown = hubs.follow(EAST, "old", OptionalLong.of(at(-1_800)));
        hubs.run(60);

        assertThat(shown.stream()
                        .map(answer -> answer.window().start())
                        .filter(start -> start < at(0))
                        .distinct())
                .hasSize(360);
    }

    @Test
    @Slow
    void aStreamFromAYearAgoSoonReachesThePresent() {
        int yearAgo = -365 * 86_400;
        hubs.world().hubs().forEach(hub -> hub.keepFinalsFor(Duration.ofMinutes(10)));
        hubs.restartOn(EAST, hubs.machine(EAST).copyOfDisk());
        hubs.runUntil(40);
        putSince(yearAgo);
        hubs.runUntil(61);

        List<Answer> shown = hubs.follow(EAST, "old", OptionalLong.of(at(yearAgo)));
        hubs.run(20);

        assertThat(shown.stream()
                        .filter(Answer::isFinal)
                        .map(answer -> answer.window().start()))
                .contains(at(-300), at(60));
    }

    /** Its reader has those windows' finals, perhaps from the other hub, so an open revision would be a step back. */
    @Test
    @Slow
    void noWindowBeforeItsBeginningIsShown() {
        hubs.stopSite(1);
        putSince(0);
        hubs.runUntil(60);

        List<Answer> shown = hubs.follow(EAST, "old", OptionalLong.of(at(50)));
        hubs.world().sites().get(1).nodes().forEach(SimulatedNode::start);
        hubs.run(60);

        assertThat(shown.stream().map(answer -> answer.window().start()).min(Long::compare))
                .contains(at(50));
    }

    private void putSince(int second) {
        String sql = "SELECT count(*) AS n FROM requests";
        var request = new QueryRequest("old", sql, 5_000, 5_000, 5_000, false, OptionalLong.of(at(second)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }
}
