package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** A site's leader still hears the hubs, but can no longer send to them. */
class CutWayUpTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    @Test
    @Slow
    void aSlowlyRefreshedQueryStaysFreshWhenTheWayUpIsCutJustBeforeItsReport() {
        assertThat(LongStream.of(5_400, 5_550, 5_700, 6_900, 7_050, 7_200)
                        .boxed()
                        .flatMap(CutWayUpTest::sitesMissingIfCutAfter))
                .as("the late sites")
                .isEmpty();
    }

    /** The leader of s2 can send no more, from that long after its report. It has just spoken, to confirm another query. */
    private static Stream<String> sitesMissingIfCutAfter(long millis) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        var slow = new QueryRequest("q", COUNT, 120_000, 20_000, 10_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(slow, now));
        hubs.runUntil(30);
        List<Answer> shown = hubs.follow(EAST, "q", OptionalLong.empty());
        hubs.run(1);
        long through = shown.getLast().sites().getLast().through();
        hubs.runWhile(() -> shown.getLast().sites().getLast().through() == through);

        SimulatedProcess leader =
                hubs.world().sites().getLast().leader().orElseThrow().machine();
        hubs.world()
                .timeline()
                .after(
                        millis,
                        () -> hubs.world()
                                .hubs()
                                .forEach(hub -> hubs.world().network().cut(leader, hub.machine())));
        hubs.world().timeline().runFor(millis - 400);
        hubs.put(EAST, "other", COUNT + " WHERE status = 500");
        hubs.run(15);
        return shown.stream().flatMap(answer -> answer.missing().stream());
    }
}
