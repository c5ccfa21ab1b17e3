package skycube.shipper.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.shipper.delivery.RetryingSender.Reply;
import skycube.shipper.refusal.ShipperStopException;

class RetryingSenderTest {
    private static final Batch BATCH = new Batch("ship-1", 0, Batch.NO_SITE, new byte[0]);
    private static final Reply SAVED = new Reply(200, "{\"rejected_count\": 0}", 0);

    private final Deque<Reply> replies = new ArrayDeque<>();
    private final List<Integer> asked = new ArrayList<>();
    private final List<Long> pauses = new ArrayList<>();
    private final List<RetryingSender.Destination> nodes = List.of(node(0), node(1), node(2));
    private final RetryingSender sender = new RetryingSender(nodes, pauses::add);
    private RetryingSender.Destination leader;

    @Test
    void itLeavesAnAbsentNodeAtOnceAndStaysWithTheOneThatAnswers() throws InterruptedException {
        deliver(Reply.none("refused"), new Reply(503, "", 1_000), SAVED);
        deliver(SAVED);

        assertThat(asked).containsExactly(0, 1, 2, 2);
        assertThat(pauses).containsExactly(100L, 100L);
    }

    @Test
    void theSenderLeavesANodeThatDidNotAnswerRequestsThatWentTogether() throws InterruptedException {
        replies.addAll(List.of(SAVED, Reply.none("no reply in time")));
        sender.tryTogether(Collections.nCopies(2, BATCH));
        replies.addAll(List.of(SAVED, SAVED));
        sender.tryTogether(Collections.nCopies(2, BATCH));
        deliver(SAVED);

        assertThat(asked).containsExactly(0, 0, 1, 1, 1);
    }

    @Test
    void itMovesToTheLeaderButDoesNotReturnSoonToOneThatItCannotReach() throws InterruptedException {
        leader = nodes.get(2);
        deliver(SAVED);
        deliver(Reply.none("no route"), SAVED);
        deliver(SAVED);

        assertThat(asked).containsExactly(0, 2, 0, 0);
    }

    @Test
    void itWaitsAsLongAsItIsToldTo() throws InterruptedException {
        deliver(new Reply(429, "", 3_000), new Reply(507, "", 30_000), new Reply(503, "", 1_000), SAVED);

        assertThat(pauses).containsExactly(3_000L, 30_000L, 1_000L);
    }

    @Test
    void inALongOutageItSlowsDownButKeepsTrying() throws InterruptedException {
        replies.addAll(Collections.nCopies(500, Reply.none("refused")));
        deliver(SAVED);

        assertThat(pauses).isSorted().startsWith(100L).endsWith(4_000L).hasSize(500);
    }

    @Test
    void itGoesOnAfterABatchOfBadLinesButNotAfterAnyOtherRefusal() throws InterruptedException {
        deliver(new Reply(400, "{\"rejected_count\": 7}", 0));

        assertThatThrownBy(() -> deliver(new Reply(401, "{\"detail\": \"send the ingest token\"}", 0)))
                .hasMessageContaining("401: send the ingest token");
        assertThatThrownBy(() -> deliver(new Reply(409, "{}", 0))).hasMessageContaining("old copy");
        assertThatThrownBy(() -> deliver(new Reply(200, "<html>Welcome to nginx!", 0)))
                .isInstanceOf(ShipperStopException.class);
    }

    private void deliver(Reply... script) throws InterruptedException {
        replies.addAll(List.of(script));
        sender.deliver(BATCH);
    }

    private RetryingSender.Destination node(int number) {
        return new RetryingSender.Destination() {
            @Override
            public boolean isLedBy(RetryingSender.Destination other) {
                return other == leader;
            }

            @Override
            public Reply post(Batch batch) {
                asked.add(number);
                return replies.remove();
            }

            @Override
            public List<Reply> postTogether(List<Batch> requests) {
                return requests.stream().map(this::post).toList();
            }
        };
    }
}
