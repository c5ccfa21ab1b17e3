package skycube.hub.alerts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;

/** The answers that a rule has yet to judge: the newest revision of each window. The caller guards it. */
final class AnswerInbox {
    /** A pass over more rows than this takes long enough to delay other rules. */
    private static final int LARGE_ROWS = 20_000;

    /**
     * The hub holds open answers anyway, but only this inbox keeps a large final one in memory. A rule that falls further behind
     * skips the oldest, whose rows are far beyond its cap.
     */
    private static final int MAX_LARGE_FINALS = 2;

    /** The answers, by the ends of their windows. */
    private final TreeMap<Long, Answer> waiting = new TreeMap<>();
    /** The end of the window that was taken last. */
    private long takenUpTo = Long.MIN_VALUE;

    static boolean isLarge(Answer answer) {
        return answer.rows().count() > LARGE_ROWS;
    }

    void add(Answer answer) {
        waiting.put(answer.window().end(), answer);
        if (answer.isFinal() && isLarge(answer)) {
            List<Answer> largeFinals = waiting.values().stream()
                    .filter(each -> each.isFinal() && isLarge(each))
                    .toList();
            if (largeFinals.size() > MAX_LARGE_FINALS) {
                waiting.remove(largeFinals.getFirst().window().end());
            }
        }
    }

    /** It is the greatest long if none waits. */
    long oldestStart() {
        return waiting.isEmpty()
                ? Long.MAX_VALUE
                : waiting.firstEntry().getValue().window().start();
    }

    /** Windows take turns from the oldest to the newest, so one that is revised often keeps no other waiting. */
    @Nullable
    Answer peek() {
        Map.Entry<Long, Answer> next = waiting.higherEntry(takenUpTo);
        return next != null
                ? next.getValue()
                : waiting.isEmpty() ? null : waiting.firstEntry().getValue();
    }

    /** Removes the answer that {@link #peek} gave, or a later revision of it, and returns that. */
    Answer take(Answer peeked) {
        takenUpTo = peeked.window().end();
        Answer newest = waiting.remove(takenUpTo);
        if (waiting.isEmpty()) {
            takenUpTo = Long.MIN_VALUE;
        }
        return newest != null ? newest : peeked;
    }
}
