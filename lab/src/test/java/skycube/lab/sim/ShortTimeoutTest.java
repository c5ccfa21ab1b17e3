package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.TestHooks;

class ShortTimeoutTest {
    private static final String TOP_LIST =
            "SELECT domain, min(bytes) AS least FROM requests GROUP BY domain ORDER BY least DESC LIMIT 30";

    @ParameterizedTest
    @ValueSource(ints = {2_000, 5_000, 6_000, 7_000})
    void aQuestionThatTimesOutHasEverySiteThatHasReportedHoweverWideItsBounds(int timeoutMillis) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, new TrafficSettings(200, 3_000, 1.1, false, 12));
        hubs.runUntil(39);

        AnswerReply reply =
                hubs.call(EAST, (hub, now) -> hub.lookBack(TOP_LIST, new Span(at(5), at(40)), timeoutMillis, now));

        Answer answer = ((AnswerReply.Found) reply).answer();
        assertThat(answer.missing()).isEmpty();
        assertThat(answer.sites()).hasSize(3);
    }
}
