package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Span;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;

/** The hubs keep finals for five minutes here, and the sites keep their records for longer. */
@Execution(CONCURRENT)
class OldQuestionsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final Span OLD = new Span(VirtualTimeScheduler.EPOCH + 60_000, VirtualTimeScheduler.EPOCH + 120_000);

    private final TwoHubs hubs = new TwoHubs(new FiveMinuteFinals());
    private List<Row> expected;

    @BeforeEach
    void letTheWindowExpire() {
        register("early", COUNT + " WHERE bytes >= 0");
        hubs.run(150);
        expected = rowsOfFinal(read("early"));
        hubs.run(300);
        assertThat(read("early")).isInstanceOf(AnswerReply.Expired.class);
    }

    @Test
    void aOneShotQuestionReachesAsFarBackAsTheSites() {
        assertThat(rowsOfFinal(hubs.call(EAST, (hub, now) -> hub.lookBack(COUNT, OLD, 20_000, now))))
                .isEqualTo(expected);
    }

    @Test
    void aWindowFromBeforeItsQueryIsKeptFromWhenTheQueryWasAdded() {
        register("late", COUNT);
        read("late");
        hubs.run(30);
        assertThat(rowsOfFinal(read("late"))).isEqualTo(expected);

        hubs.run(300);
        assertThat(read("late")).isInstanceOf(AnswerReply.Expired.class);
    }

    private void register(String name, String sql) {
        var request = new QueryRequest(name, sql, 60_000, 60_000, 5_000, false, OptionalLong.of(OLD.start()), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }

    private AnswerReply read(String name) {
        return hubs.call(EAST, (hub, now) -> hub.answer(name, OLD.start(), null, now));
    }

    private static List<Row> rowsOfFinal(AnswerReply lookup) {
        assertThat(lookup)
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
        return ((AnswerReply.Found) lookup).answer().rows().page(0, 10);
    }
}
