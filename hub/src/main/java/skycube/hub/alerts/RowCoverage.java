package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    private final List<String> missing = new ArrayList<>(0);
    private final Map<AlertHolders, AlertHolders> afterTrue = new IdentityHashMap<>(1);
    private final Map<AlertHolders, Boolean> cleared = new IdentityHashMap<>(1);
    private @Nullable Boolean toleratesMissing;
    private @Nullable Boolean isComplete;

    RowCoverage(AnswerCoverageCheck window) {
        this.window = window;
    }

    void add(Answer.Coverage site) {
        covered.put(site.site(), site);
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
    Stream<String> awaited(SilentProducerHistory silence) {
        return Stream.concat(
                toleratesMissing() ? Stream.empty() : missing.stream(),
                covered.values().stream()
                        .filter(site -> silence.isWaiting(site) && !missing.contains(site.site()))
                        .map(Answer.Coverage::site));
    }

    /** Those that hold an alert once this answer has its row. A site that held it before does so while it is missing, since it may be failing still. */
    AlertHolders holdersAfter(AlertHolders earlier, SilentProducerHistory silence) {
        return afterTrue.computeIfAbsent(earlier, _ -> {
            var sites = new HashSet<String>();
            covered.keySet().stream().filter(window::mayHaveDelivered).forEach(sites::add);
            missing.stream().filter(earlier.sites()::contains).forEach(sites::add);
            var silent = new HashMap<String, Integer>();
            for (String name : sites) {
                int count = earlier.sites().contains(name)
                        ? earlier.silentAt(name)
                        : silence.knownBefore(Objects.requireNonNull(covered.get(name)), window.end());
                if (count > 0) {
                    silent.put(name, count);
                }
            }
            var holders = new AlertHolders(Set.copyOf(sites), Map.copyOf(silent));
            return afterTrue.values().stream().filter(holders::equals).findAny().orElse(holders);
        });
    }

    /** A producer that is not silent in this window may have sent while the alert was true. */
    AlertHolders withoutReturnedProducers(AlertHolders holders) {
        if (holders.silentBefore().isEmpty()) {
            return holders;
        }
        var silent = new HashMap<>(holders.silentBefore());
        silent.replaceAll((name, count) -> covered.get(name) instanceof Answer.Coverage site && !missing.contains(name)
                ? Math.min(count, site.silentProducers())
                : count);
        return silent.equals(holders.silentBefore()) ? holders : new AlertHolders(holders.sites(), silent);
    }

    /** Whether a row that is not listed is surely absent from all that those sites will ever have for this window, as far as the rule needs them. */
    boolean provesAbsenceFor(AlertHolders holders) {
        return window.hasEnded()
                && !window.hidesRows()
                && cleared.computeIfAbsent(
                        holders, _ -> holders.sites().stream().allMatch(site -> hasSpoken(site, holders)));
    }

    private boolean hasSpoken(String name, AlertHolders holders) {
        if (missing.contains(name)) {
            return toleratesMissing();
        }
        return !(covered.get(name) instanceof Answer.Coverage site)
                || (site.complete() && site.silentProducers() <= holders.silentAt(name));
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
