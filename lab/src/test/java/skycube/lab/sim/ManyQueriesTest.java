package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;

/** More queries than a hub evaluates or stores in one turn, whose windows all end together. */
class ManyQueriesTest {
    private static final int SITES = 12;
    private static final int QUERIES = 2_200;

    @Test
    void allBecomeFinalUnreadAndTheirListAddsUpTheSites() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, SITES);
        for (int n = 0; n < QUERIES; n++) {
            var request = new QueryRequest(
                    "q" + n,
                    "SELECT count(*) + %d AS hits FROM requests".formatted(n),
                    20_000,
                    20_000,
                    5_000,
                    false,
                    OptionalLong.empty(),
                    "test");
            var _ = hubs.hub(EAST)
                    .register(request, hubs.machine(EAST).machine().now());
        }
        hubs.runUntil(55);

        for (int n = 0; n < QUERIES; n++) {
            assertThat(storedHits(hubs, n)).isEqualTo(storedHits(hubs, 0) + n);
        }
        var bySite = hubs.hub(EAST).query("q0").orElseThrow().bytesPerMinute();
        long sum = bySite.values().stream().mapToLong(Long::longValue).sum();
        assertThat(storedHits(hubs, 0)).isPositive();
        assertThat(bySite).hasSize(SITES).doesNotContainValue(0L);
        assertThat(hubs.hub(EAST).queries())
                .hasSize(QUERIES)
                .allMatch(query -> query.bytesPerMinute().equals(Map.of("*", sum)));
    }

    /** No time passes, so the reader cannot have caused the answer. */
    private static long storedHits(TwoHubs hubs, int query) {
        AnswerReply reply = hubs.hub(EAST)
                .answer(
                        "q" + query,
                        TwoHubs.at(20),
                        null,
                        hubs.machine(EAST).machine().now())
                .resultNow();
        Answer answer = ((AnswerReply.Found) reply).answer();
        assertThat(answer.isFinal()).isTrue();
        return (Long) ((Row.Exact) answer.rows().page(0, 1).getFirst().values().getFirst()).value();
    }
}
