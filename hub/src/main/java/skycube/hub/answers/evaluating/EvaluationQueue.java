package skycube.hub.answers.evaluating;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import skycube.hub.answers.windows.PendingAnswer;

/**
 * Queues the windows that are due to be evaluated, the longest waiting first. Costly ones have a separate queue, so
 * they hold up no cheap one.
 */
final class EvaluationQueue {
    static final long CHEAP_MILLIS = 3;

    private final Deque<PendingAnswer> cheap = new ArrayDeque<>();
    private final Deque<PendingAnswer> costly = new ArrayDeque<>();
    private final int cheapAtOnce;
    private final long costlyMillisAtOnce;

    /** The two limits bound one turn, also when thousands of windows end in the same second. */
    EvaluationQueue(int cheapAtOnce, long costlyMillisAtOnce) {
        this.cheapAtOnce = cheapAtOnce;
        this.costlyMillisAtOnce = costlyMillisAtOnce;
    }

    void add(PendingAnswer pending) {
        (pending.schedule().workMillis() <= CHEAP_MILLIS ? cheap : costly).add(pending);
    }

    /** Moves one turn's share into that list. */
    void takeInto(List<PendingAnswer> chosen, boolean hasRoomForCostly) {
        for (int left = cheapAtOnce; left > 0 && !cheap.isEmpty(); left--) {
            chosen.add(cheap.removeFirst());
        }
        for (long left = costlyMillisAtOnce; hasRoomForCostly && left > 0 && !costly.isEmpty(); ) {
            chosen.add(costly.removeFirst());
            left -= chosen.getLast().schedule().workMillis();
        }
    }
}
