package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;

/**
 * What one answer covers of the sites that can be in some of its rows. A site that it does not name at all is retired, written off or drained.
 * Most alerts share their holders, so each of those is checked once. For one thread.
 */
final class RowCoverage {
    private final AnswerCoverageCheck window;
    private final Map<String, Answer.Coverage> covered = new LinkedHashMap<>();
    /** Those that have sealed the window without a silent producer's records. */
    private final List<Answer.Coverage> markedSites = new ArrayList<>(0);

    private final List<String> missing = new ArrayList<>(0);
    private final Map<Set<String>, Set<String>> widened = new IdentityHashMap<>(1);
    private final Map<Set<String>, Boolean> cleared = new IdentityHashMap<>(1);
    private @Nullable Boolean toleratesMissing;
    private @Nullable Boolean isComplete;

    RowCoverage(AnswerCoverageCheck window) {
        this.window = window;
    }

    void add(Answer.Coverage site) {
        covered.put(site.site(), site);
        if (site.complete() && site.silentProducers() > 0) {
            markedSites.add(site);
        }
    }

    void addMissing(String site) {
        missing.add(site);
    }

    AnswerCoverageCheck window() {
        return window;
    }

    List<String> missing() {
        return missing;
    }

    /** Whether the window has ended, and is complete for all these sites but those that the rule may do without. */
    boolean isComplete() {
        if (isComplete == null) {
            isComplete = window.hasEnded()
                    && covered.values().stream().allMatch(site -> site.complete() || missing.contains(site.site()))
                    && toleratesMissing();
        }
        return isComplete;
    }

    /** The sites that keep the window from becoming {@linkplain #isComplete complete} for longer than a moment. */
    Stream<String> awaited() {
        return Stream.concat(
                toleratesMissing() ? Stream.empty() : missing.stream(),
                covered.values().stream()
                        .filter(site -> window.isWaitingForProducer(site) && !missing.contains(site.site()))
                        .map(Answer.Coverage::site));
    }

    /** The sites that hold an alert once this answer has its row. One that held it before does so while it is missing, since it may be failing still. */
    Set<String> holdersAfter(Set<String> earlier) {
        return widened.computeIfAbsent(earlier, _ -> {
            Set<String> holders = Stream.concat(
                            covered.keySet().stream().filter(window::mayHaveDelivered),
                            missing.stream().filter(earlier::contains))
                    .collect(Collectors.toUnmodifiableSet());
            return widened.values().stream().filter(holders::equals).findAny().orElse(holders);
        });
    }

    /**
     * Whether a row that is not listed is surely absent from all that those sites will ever have for this window, as far as the rule needs them.
     *
     * @param trueFrom the start of the alert's first window. A producer that has sent nothing since is not waited for
     */
    boolean provesAbsenceAt(Set<String> holders, long trueFrom) {
        return window.hasEnded()
                && !window.hidesRows()
                && cleared.computeIfAbsent(holders, _ -> holders.stream().allMatch(this::hasSpoken))
                && markedSites.stream()
                        .filter(site -> holders.contains(site.site()))
                        .allMatch(site ->
                                window.overdueAt(site.site()).explain(site.silentProducers(), window.end(), trueFrom));
    }

    private boolean hasSpoken(String name) {
        return missing.contains(name)
                ? toleratesMissing()
                : !(covered.get(name) instanceof Answer.Coverage site) || site.complete();
    }

    private boolean toleratesMissing() {
        if (toleratesMissing == null) {
            toleratesMissing = missing.isEmpty()
                    || window.tolerates(
                            missing,
                            Stream.concat(covered.keySet().stream(), missing.stream())
                                    .distinct()
                                    .toList());
        }
        return toleratesMissing;
    }
}
