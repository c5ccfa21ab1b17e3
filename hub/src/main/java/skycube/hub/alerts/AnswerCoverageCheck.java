package skycube.hub.alerts;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.hub.model.Answer;

/**
 * Checks which sites one answer covers, on behalf of a rule's alerts. Most of them share one set of sites, so each set
 * is checked once. For one thread.
 */
final class AnswerCoverageCheck {
    private final Answer answer;
    private final Set<String> contributors;
    private final Set<String> silent;
    private final boolean hasEnded;
    private final boolean isSettled;
    private final boolean isMissed;
    private final Map<Set<String>, Set<String>> widened = new IdentityHashMap<>();
    private final Map<Set<String>, Boolean> cleared = new IdentityHashMap<>();

    AnswerCoverageCheck(Answer answer, RuleEvaluationContext hub, long slideMillis) {
        this.answer = answer;
        isMissed = hub.hasMissed(answer.window(), slideMillis);
        var missing = Set.copyOf(answer.missing());
        // A site that has long been missing stays in an answer's sites. It counts only if it had sent records ahead.
        var empty = Set.copyOf(answer.sitesWithoutRecords());
        contributors = answer.sites().stream()
                .filter(site -> !missing.contains(site.site())
                        || !empty.contains(site.site())
                        || hub.heardAt().getOrDefault(site.site(), Long.MIN_VALUE)
                                > answer.window().start())
                .map(Answer.Coverage::site)
                .collect(Collectors.toUnmodifiableSet());
        silent = new HashSet<>(missing);
        answer.sites().stream()
                .filter(site -> !site.complete() || site.silentProducers() > 0)
                .forEach(site -> silent.add(site.site()));
        hasEnded = answer.isFinal()
                || end() <= hub.time()
                || answer.sites().stream().anyMatch(Answer.Coverage::complete);
        isSettled =
                hasEnded && answer.sites().stream().allMatch(site -> site.complete() || missing.contains(site.site()));
    }

    long end() {
        return answer.window().end();
    }

    boolean isCompleteEverywhere() {
        return hasEnded && answer.missing().isEmpty() && answer.sites().stream().allMatch(Answer.Coverage::complete);
    }

    /** Whether the window has ended, and waits for no site but the missing ones. */
    boolean isSettled() {
        return isSettled;
    }

    /** The sites that may have delivered records of the window. */
    Set<String> sitesWithRecords() {
        var sites = new HashSet<>(contributors);
        answer.sites().stream().filter(Answer.Coverage::complete).forEach(site -> sites.add(site.site()));
        return sites;
    }

    /** Whether a row that is not listed may belong to the answer all the same. */
    boolean hidesRows() {
        return answer.unlisted() != null;
    }

    /** See {@link RuleEvaluationContext#hasMissed}. */
    boolean isMissed() {
        return isMissed;
    }

    /**
     * The sites that an alert is true for once this answer has its row. One that it was true for before stays among them while
     * it is missing, since it may be failing still.
     */
    Set<String> sitesAfter(Set<String> earlier) {
        return widened.computeIfAbsent(earlier, _ -> {
            var sites = new HashSet<>(contributors);
            answer.missing().stream().filter(earlier::contains).forEach(sites::add);
            return sites.size() == contributors.size() ? contributors : Set.copyOf(sites);
        });
    }

    /**
     * Whether a row that is not listed is surely absent from all that those sites will ever have for this window. A site that
     * the answer does not name at all is retired or written off.
     */
    boolean provesAbsenceAt(Set<String> sites) {
        return hasEnded && !hidesRows() && cleared.computeIfAbsent(sites, _ -> Collections.disjoint(silent, sites));
    }
}
