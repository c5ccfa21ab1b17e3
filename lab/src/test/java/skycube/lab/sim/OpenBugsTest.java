package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;

/** Those of the known issues that a simulated cluster shows. Each test states what should happen, and fails. */
@Execution(CONCURRENT)
class OpenBugsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    @Test
    @KnownBug(value = "hubs that are apart each take it for the first request", failsWith = "the newer query")
    void aDeletionByNameThatIsRepeatedAtAHubThatIsApartSparesItsQuery() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(TwoHubs.WEST, "s0");
        hubs.run(20);
        hubs.put(TwoHubs.WEST, "q", COUNT);
        hubs.put(EAST, "q", COUNT + " WHERE status = 500");
        deleteByName(hubs, TwoHubs.WEST); // The client does not get this reply.

        deleteByName(hubs, EAST);

        assertThat(hubs.hub(EAST).query("q")).as("the newer query").isPresent();
    }

    @Test
    @KnownBug(value = "each start of a hub begins a new range of ids", failsWith = "entries")
    void oneTimeQuestionsLeaveNoMoreInTheCatalogHoweverOftenAHubStarts() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        var span = new Span(TwoHubs.at(5), TwoHubs.at(10));
        for (int start = 0; start < 5; start++) {
            hubs.machine(EAST).kill();
            hubs.machine(EAST).start();
            hubs.awaitServing(EAST);
            hubs.<AnswerReply>call(EAST, (hub, now) -> hub.lookBack(COUNT, span, 10_000, now));
            hubs.run(5);
        }

        assertThat(hubs.world().sites().getFirst().nodes().getFirst().catalog().withoutFleet())
                .as("entries")
                .hasSizeLessThan(5);
    }

    @Test
    @KnownBug(value = "only a final follows a final, and that takes a quorum", failsWith = "the reply to after")
    void afterAFinalIsAnsweredAtAHubThatHearsItsSiteButNoQuorum() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.put(EAST, "q", COUNT + " WHERE site = 's0'");
        hubs.cutOff(TwoHubs.WEST);
        hubs.runUntil(50);
        Answer shown = hubs.answer(EAST, "q", 25);
        assertThat(shown.isFinal()).isTrue();
        hubs.join("west", "s0");
        hubs.run(30);
        assertThat(hubs.answer(TwoHubs.WEST, "q", 25).sites()).isEqualTo(shown.sites());

        AnswerReply next =
                hubs.call(TwoHubs.WEST, (hub, now) -> hub.answer("q", TwoHubs.at(25), shown.revision(), now));

        assertThat(next).as("the reply to after").isInstanceOf(AnswerReply.Found.class);
    }

    private static DeletionResult deleteByName(TwoHubs hubs, int at) {
        return hubs.call(at, (hub, now) -> hub.delete("q", OptionalLong.empty(), now));
    }
}
