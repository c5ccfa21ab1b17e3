package skycube.hub.answers.evaluating;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import skycube.cube.Now;
import skycube.hub.answers.windows.PendingAnswer;

/**
 * Queues the windows that are due to be evaluated, the longest waiting first. Costly ones have a separate queue, so
 * they hold up no cheap one.
 */
final class EvaluationQueue {
    static final long CHEAP_MILLIS = 3;

    private static final long USUAL_TURN_MILLIS = 250;
    private static final int MOST_SHARES = 4;

    private final Deque<PendingAnswer> cheap = new ArrayDeque<>();
    private final Deque<PendingAnswer> costly = new ArrayDeque<>();
    private final int cheapAtOnce;
    private final long costlyMillisAtOnce;
    private long takenAt = Long.MAX_VALUE;

    /** The two limits bound one turn, also when thousands of windows end in the same second. */
    EvaluationQueue(int cheapAtOnce, long costlyMillisAtOnce) {
        this.cheapAtOnce = cheapAtOnce;
        this.costlyMillisAtOnce = costlyMillisAtOnce;
    }

    void add(PendingAnswer pending) {
        (pending.schedule().workMillis() <= CHEAP_MILLIS ? cheap : costly).add(pending);
    }

    /**
     * Moves one turn's share into that list. That grows with the time between turns, or a hub whose frames take long would leave its
     * windows ever less of its time, and those that have ended would pile up in its memory.
     */
    void takeInto(List<PendingAnswer> chosen, boolean hasRoomForCostly, Now now) {
        long shares = Math.clamp(now.since(takenAt) / USUAL_TURN_MILLIS, 1, MOST_SHARES);
        takenAt = now.elapsed();
        for (long left = shares * cheapAtOnce; left > 0 && !cheap.isEmpty(); left--) {
            chosen.add(cheap.removeFirst());
        }
        for (long left = shares * costlyMillisAtOnce; hasRoomForCostly && left > 0 && !costly.isEmpty(); ) {
            chosen.add(costly.removeFirst());
            left -= chosen.getLast().schedule().workMillis();
        }
    }
}
