package skycube.hub.alerts;

import java.util.HashMap;
import java.util.Map;
import skycube.hub.model.Answer;

/**
 * Remembers how many silent producers one rule's answers have shown at each site, so that an alert can tell those that fell silent before it was
 * true. Windows are known by their ends. For one thread at a time.
 */
final class SilentProducerHistory {
    /** The count has been shown from that window on. */
    private record Change(long window, int before, int count) {}

    private final Map<String, Change> changes = new HashMap<>();
    /** By site, the count in its last complete window. The site no longer waits for those. */
    private final Map<String, Integer> overdue = new HashMap<>();

    private boolean hasSeenAnswer;

    /** How many of the site's silent producers in that window were known to be so before this answer. */
    int knownBefore(Answer.Coverage site, long window) {
        int known = changes.get(site.site()) instanceof Change change
                ? (window >= change.window ? change.count : change.before)
                : hasSeenAnswer ? 0 : Integer.MAX_VALUE;
        return Math.min(known, site.silentProducers());
    }

    /** Whether the site holds its seals back for a producer. */
    boolean isWaiting(Answer.Coverage site) {
        return !site.complete() && site.silentProducers() > overdue.getOrDefault(site.site(), 0);
    }

    /** Call it once the answer has been judged. */
    void add(Answer answer) {
        long window = answer.window().end();
        for (Answer.Coverage site : answer.sites()) {
            int count = site.silentProducers();
            Change last = changes.get(site.site());
            if (last == null ? count > 0 : count != last.count && window >= last.window) {
                changes.put(site.site(), new Change(window, knownBefore(site, window), count));
            }
            if (site.complete() && (last != null || count > 0)) {
                overdue.put(site.site(), count);
            }
        }
        hasSeenAnswer = true;
    }
}
