package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.STARVE;
import static skycube.lab.sim.TwoHubs.at;
import static skycube.lab.sim.judge.SelectedValue.HITS;
import static skycube.lab.sim.judge.SelectedValue.TOTAL_BYTES;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.world.SimulatedHub;
import skycube.testing.Slow;

/** From second 20 on, s0 is flooded with several times what its link carries. */
class QuestionsAheadOfBacklogTest {
    private static final String LINES =
            "SELECT ts, domain, path FROM requests WHERE site = 's0' ORDER BY ts DESC LIMIT 300";

    @Test
    @Slow
    void aSearchForLogLinesIsAnsweredWithinItsUsualTimeout() {
        Scenario flooded = Scenario.calm(
                        new TrafficSettings(20, 30, 1.1, false, 60),
                        StandingQuery.of(QueryModel.by("domain", HITS), 10),
                        StandingQuery.of(QueryModel.by("domain status", TOTAL_BYTES), 30),
                        StandingQuery.of(QueryModel.by("domain", TOTAL_BYTES).first(100, QueryModel.Order.DESC), 60))
                .with(FLOOD, 0, 20, 65, 600)
                .with(STARVE, 0, 20, 65, 8_000);
        var replies = new ArrayList<AnswerReply>();

        Outcome outcome = Simulation.runWith(flooded, simulation -> {
            SimulatedHub hub = simulation.world().hubs().getFirst();
            simulation
                    .world()
                    .timeline()
                    .after(
                            70_000,
                            () -> simulation.whenDone(
                                    hub.serving()
                                            .orElseThrow()
                                            .lookBack(
                                                    LINES,
                                                    new Span(at(30), at(120)),
                                                    10_000,
                                                    hub.machine().now()),
                                    replies::add));
        });

        assertThat(outcome.report()).isEmpty();
        Answer answer = ((AnswerReply.Found) replies.getFirst()).answer();
        assertThat(answer.exact()).as("exact").isTrue();
        assertThat(answer.rows().count()).isEqualTo(300);
    }
}
