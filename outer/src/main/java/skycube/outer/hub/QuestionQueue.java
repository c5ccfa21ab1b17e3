package skycube.outer.hub;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.duckdb.SharedCapacity;
import skycube.hub.model.Answer;
import skycube.outer.PartAnswerSource;
import skycube.outer.UnansweredException;

/**
 * Limits how many one-time questions a hub puts to the sites at once. A question beyond its owner's share waits its turn, and
 * one that equals a question under way takes that one's answers. Safe for any thread.
 */
final class QuestionQueue {
    /** Equal questions have equal timeouts, so one that waits for an earlier one does not outlast its own. */
    record Question(String owner, List<String> parts, Span span, long timeoutMillis, boolean waitsForMissing) {}

    /** Puts a question to the sites, and blocks until it has an answer for each part. */
    interface Sites {
        List<Answer> ask(long timeoutMillis, BooleanSupplier isAbandoned);
    }

    private static final class Round {
        private final List<BooleanSupplier> askersHaveLeft = new CopyOnWriteArrayList<>();
        private final CountDownLatch ended = new CountDownLatch(1);
        /** It is read after the end, and is null if the round failed. */
        private @Nullable List<Answer> answers;

        private boolean isAbandoned() {
            return askersHaveLeft.stream().allMatch(BooleanSupplier::getAsBoolean);
        }
    }

    private final SharedCapacity places;
    private final Map<Question, Round> underWay = new ConcurrentHashMap<>();

    QuestionQueue(int places) {
        this.places = new SharedCapacity(places);
    }

    /** The time that the question waits counts against its timeout. */
    List<Answer> answer(Question question, BooleanSupplier isAbandoned, Sites sites) throws InterruptedException {
        long began = System.nanoTime();
        var own = new Round();
        own.askersHaveLeft.add(isAbandoned);
        Round earlier = underWay.putIfAbsent(question, own);
        if (earlier == null) {
            try {
                List<Answer> answers = askInTurn(question.owner(), question.timeoutMillis(), own::isAbandoned, sites);
                own.answers = answers;
                return answers;
            } finally {
                underWay.remove(question);
                own.ended.countDown();
            }
        }
        earlier.askersHaveLeft.add(isAbandoned);
        earlier.ended.await();
        long leftMillis = Math.max(0, question.timeoutMillis() - millisSince(began));
        List<Answer> shared = earlier.answers;
        // A question that joined late has time left that the sites may use. With less than half, they would get no
        // further.
        if (shared != null
                && (leftMillis <= question.timeoutMillis() / 2
                        || shared.stream().allMatch(PartAnswerSource::isSettled))) {
            return shared;
        }
        return askInTurn(question.owner(), leftMillis, isAbandoned, sites);
    }

    private List<Answer> askInTurn(String owner, long timeoutMillis, BooleanSupplier isAbandoned, Sites sites)
            throws InterruptedException {
        long leftMillis = timeoutMillis;
        // Only a question that has to wait reads the clock, so that a simulated one replays exactly.
        if (!places.tryTake(owner, 1)) {
            long began = System.nanoTime();
            if (!places.awaitPlace(owner, timeoutMillis, isAbandoned)) {
                throw new UnansweredException(
                        UnansweredException.Reason.NOT_YET,
                        "the question waited behind others until its timeout; give a longer \"timeout\", or ask the other hub");
            }
            leftMillis = Math.max(0, timeoutMillis - millisSince(began));
        }
        try {
            return sites.ask(leftMillis, isAbandoned);
        } finally {
            places.giveBack(owner, 1);
        }
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
