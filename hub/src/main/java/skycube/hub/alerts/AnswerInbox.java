package skycube.hub.alerts;

import java.util.List;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.WindowSeries;
import skycube.hub.model.Answer;

/**
 * The answers that a rule has yet to judge: the newest revision of each window. Of a sliding rule's windows that have not ended, only the
 * oldest is handed out, since the others hold too little of their time. Each of those waits here for its turn. The caller guards it.
 */
final class AnswerInbox {
    /** A pass over more rows than this takes long enough to delay other rules. */
    private static final int LARGE_ROWS = 20_000;

    /**
     * The hub holds open answers anyway, but only this inbox keeps a large final one in memory. A rule that falls further behind
     * skips the oldest, whose rows are far beyond its cap.
     */
    private static final int MAX_LARGE_FINALS = 2;

    /** The answers, by the starts of their windows. */
    private final TreeMap<Long, Answer> waiting = new TreeMap<>();
    /** The start of the window that was taken last. */
    private long takenUpTo = Long.MIN_VALUE;

    private final LongFunction<WindowSeries> windowsAt;

    /** @param windowsAt gives the windows of the definition that has a start */
    AnswerInbox(LongFunction<WindowSeries> windowsAt) {
        this.windowsAt = windowsAt;
    }

    static boolean isLarge(Answer answer) {
        return answer.rows().count() > LARGE_ROWS;
    }

    void add(Answer answer) {
        waiting.put(answer.window().start(), answer);
        if (answer.isFinal() && isLarge(answer)) {
            List<Answer> largeFinals = waiting.values().stream()
                    .filter(each -> each.isFinal() && isLarge(each))
                    .toList();
            if (largeFinals.size() > MAX_LARGE_FINALS) {
                waiting.remove(largeFinals.getFirst().window().start());
            }
        }
    }

    /** It is the greatest long if none waits. */
    long oldestStart() {
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.firstKey();
    }

    /** Windows take turns from the oldest to the newest, so one that is revised often keeps no other waiting. */
    @Nullable
    Answer peek(long time) {
        return Stream.concat(waiting.tailMap(takenUpTo, false).values().stream(), waiting.values().stream())
                .filter(answer -> dueAt(answer) <= time)
                .findFirst()
                .orElse(null);
    }

    /** From when some answer may be judged. It is the greatest long if none waits. */
    long nextDueAt() {
        long earliest = Long.MAX_VALUE;
        for (var answers = waiting.values().iterator(); earliest != Long.MIN_VALUE && answers.hasNext(); ) {
            earliest = Math.min(earliest, dueAt(answers.next()));
        }
        return earliest;
    }

    /** A window is due once it lacks one slide at most. Sites that have sealed it know that better than this hub's clock. */
    private long dueAt(Answer answer) {
        WindowSeries windows = windowsAt.apply(answer.window().start());
        boolean isDueAnyway = !windows.overlaps() || answer.isFinal() || AnswerCoverageCheck.isSealed(answer);
        return isDueAnyway ? Long.MIN_VALUE : answer.window().end() - windows.slide();
    }

    /** Removes the answer that {@link #peek} gave, or a later revision of it, and returns that. */
    Answer take(Answer peeked) {
        takenUpTo = peeked.window().start();
        Answer newest = waiting.remove(takenUpTo);
        if (waiting.isEmpty()) {
            takenUpTo = Long.MIN_VALUE;
        }
        return newest != null ? newest : peeked;
    }
}
