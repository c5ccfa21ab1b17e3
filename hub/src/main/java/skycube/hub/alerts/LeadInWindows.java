package skycube.hub.alerts;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.model.Answer;
import skycube.wire.QueryDefinition;

/**
 * Keeps a sliding rule judged after an edit. The new definition's first window begins with the edit, and may be full only long after the last old
 * one has ended. The windows that end in between are its <em>lead-in</em>. No query has those, so each is asked once it has ended, like a one-time
 * question. Only the hub's thread uses it.
 */
final class LeadInWindows {
    private static final Logger LOG = LoggerFactory.getLogger(LeadInWindows.class);

    /** Each makes every site read a window's length of its cube. */
    private static final int MAX_UNDER_WAY = 4;

    /** A window is asked again for this long after its end, until the sites in reach have sealed it. Older ones give way to the newest. */
    private static final long PATIENCE_MILLIS = 30_000;

    /** The lead-in of that definition has the windows that end after the one time and before its first. */
    record Gap(QueryDefinition definition, long after) {}

    private record Question(Gap gap, Span window, CompletableFuture<Answer> reply) {}

    private final AnswerFeed feed;
    private final Map<RuleRunner, Question> underWay = new LinkedHashMap<>();
    /** The end of the last window with which each rule is done. The rule that has waited longest comes first. */
    private final Map<RuleRunner, Long> doneUpTo = new LinkedHashMap<>();

    LeadInWindows(AnswerFeed feed) {
        this.feed = feed;
    }

    void poll(Collection<RuleRunner> rules, Now now) {
        long time = feed.time(now);
        underWay.entrySet().removeIf(asked -> passOn(asked.getKey(), asked.getValue(), time));
        var gaps = new LinkedHashMap<RuleRunner, Gap>();
        rules.forEach(rule -> rule.gapAt(time).ifPresent(gap -> gaps.put(rule, gap)));
        doneUpTo.keySet().retainAll(gaps.keySet());
        gaps.keySet().forEach(rule -> doneUpTo.putIfAbsent(rule, Long.MIN_VALUE));
        doneUpTo.forEach((rule, done) -> {
            if (underWay.size() < MAX_UNDER_WAY && !underWay.containsKey(rule)) {
                askNext(rule, requireNonNull(gaps.get(rule)), done, time, now);
            }
        });
    }

    private void askNext(RuleRunner rule, Gap gap, long done, long time, Now now) {
        WindowSeries windows = gap.definition.windows();
        long after = Math.max(Math.max(gap.after, done), time - Math.max(PATIENCE_MILLIS, windows.slide()));
        long end = Math.floorDiv(after, windows.slide()) * windows.slide() + windows.slide();
        if (end <= time && end < windows.first() + windows.length()) {
            var window = new Span(end - windows.length(), end);
            underWay.put(rule, new Question(gap, window, feed.ask(gap.definition, window, now)));
        }
    }

    /** Returns whether the question is over. */
    private boolean passOn(RuleRunner rule, Question question, long time) {
        if (!question.reply.isDone()) {
            return false;
        }
        boolean isSealed = false;
        if (question.reply.isCompletedExceptionally()) {
            LOG.debug("The rule {} lacks the window {}", rule.name(), question.window, question.reply.exceptionNow());
        } else {
            rule.offerLeadIn(question.gap.definition, question.reply.resultNow());
            isSealed = AnswerCoverageCheck.isSealed(question.reply.resultNow());
        }
        if (isSealed || time > question.window.end() + PATIENCE_MILLIS) {
            doneUpTo.remove(rule);
            doneUpTo.put(rule, question.window.end());
        }
        return true;
    }
}
