package skycube.hub.alerts;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import skycube.hub.alerts.AlertRowScan.Sighting;
import skycube.hub.alerts.TrueWindowRuns.Run;

/**
 * The alert with one set of labels, whichever definitions of its rule give those. Windows are known by their ends, and come in any order.
 *
 * <p>It fires once a run of windows that surely have the row has outlasted the rule's wait. A window that proves the row absent ends
 * all that came up to it, so later windows must outlast the wait by themselves. An alert that ends without having fired is no
 * longer shown, but keeps its runs, since windows that come late may yet make one long enough.
 */
final class GroupAlert {
    private static final long NONE = Long.MIN_VALUE;

    private static final String MISSING_SITES = "missing_sites";

    /** The rule of the newest window that has surely had the row, or else of the first to list it, and the row's group under that rule. */
    private Rule rule;

    private List<String> group;
    private final SortedMap<String, String> labels;
    private final boolean isFirstOfGroup;
    private final RunsOfEachRhythm runs = new RunsOfEachRhythm();
    private SortedMap<String, String> values = new TreeMap<>();
    private long since;
    /** The newest window that has listed the row, and whether that was with a doubt. */
    private long listedIn = NONE;

    private boolean isInDoubt;
    /** The newest window that has surely had the row, and the sites that it was true for then. */
    private long lastTrueIn = NONE;

    private Set<String> holders = Set.of();
    /** The last window of the newest run that has outlasted the wait. It is set while the alert fires. */
    private long firedIn = NONE;

    /** The newest window that has proved the row absent, until {@link #settle} acts on that. */
    private long clearedIn = NONE;
    /** The newest window that it has acted on. */
    private long endedIn = NONE;

    /** The newest window with the row that this hub has {@linkplain RuleEvaluationContext#hasMissed missed}. */
    private long missedUpTo = NONE;
    /** What it knows may be long over, so it fires only once a new window has been judged. */
    private boolean awaitsNewWindow;

    GroupAlert(Rule rule, List<String> group, long time) {
        this.rule = rule;
        labels = rule.labelsOf(group);
        isFirstOfGroup = group.size() == rule.shape().groupColumns().size();
        this.group = group;
        since = time;
    }

    GroupAlert(Rule rule, StoredRuleState.Entry stored) {
        this(rule, stored.group(), stored.since());
        holders = stored.sites();
        values = stored.values();
        lastTrueIn = stored.lastTrueIn();
        listedIn = lastTrueIn;
        firedIn = stored.hasFired() ? lastTrueIn : NONE;
        runs.of(rule).restore(since, lastTrueIn);
        runs.of(rule).doubtOpenWith(lastTrueIn, rule.windows().length());
        onHubReturned();
    }

    /** Its group in the answers that this rule judges. It is empty if none of their rows can have its labels. */
    Optional<List<String>> groupUnder(Rule other) {
        return other.translate(group, rule);
    }

    /** False if its row has a number, since another has the same group columns. */
    boolean isFirstOfGroup() {
        return isFirstOfGroup;
    }

    void onHubReturned() {
        awaitsNewWindow = true;
    }

    /** See {@link RuleState#onTakenBack}. */
    void onTakenBack(long window) {
        missedUpTo = Math.min(missedUpTo, window - 1);
    }

    /** Whether only a proof of the row's absence can end it. */
    boolean needsProof() {
        return isFiring() || lastTrueIn > endedIn;
    }

    /** Whether it fires only until a new window confirms what a {@linkplain RuleEvaluationContext#hasMissed missed} one has proved. */
    boolean isProbablyOver() {
        return isFiring() && clearedIn >= firedIn;
    }

    boolean isShown() {
        return needsProof() || listedIn > endedIn;
    }

    boolean isWorthKeeping() {
        return isShown() || !runs.isEmpty();
    }

    /** Whether that window goes on from the newest that has had the row. */
    boolean isContinuedBy(long window) {
        return needsProof() && window >= lastTrueIn;
    }

    /** Whether that site keeps it firing, although the newest ended window up to that one has not had its row. */
    boolean isHeldBy(String site, AnswerCoverageCheck window) {
        long ended =
                window.end() - (window.hasEnded() ? 0 : window.rule().windows().slide());
        return isFiring() && lastTrueIn < ended && holders.contains(site);
    }

    void onListed(Sighting row, RowCoverage sites, long time) {
        AnswerCoverageCheck window = sites.window();
        if (!isShown()) {
            since = time;
        }
        if (window.end() >= listedIn) {
            listedIn = window.end();
            isInDoubt = !row.isSure();
            values = row.values();
            noteMissing(sites);
        }
        if (!row.isSure()) {
            runs.of(window.rule()).onDoubt(window.end());
            return;
        }
        runs.of(window.rule()).onTrue(window.end(), time);
        missedUpTo = window.isMissed() ? Math.max(missedUpTo, window.end()) : missedUpTo;
        if (window.end() >= lastTrueIn) {
            holders = sites.holdersAfter(needsProof() ? holders : Set.of());
            lastTrueIn = window.end();
            group = groupUnder(window.rule()).orElseThrow();
            rule = window.rule();
            awaitsNewWindow = window.isMissed();
        }
        clearedIn = window.end() == clearedIn ? NONE : clearedIn;
    }

    void onUnlisted(RowCoverage sites, long time) {
        AnswerCoverageCheck window = sites.window();
        if (window.end() >= lastTrueIn) {
            noteMissing(sites);
        }
        if (window.hidesRows()) {
            runs.of(window.rule()).onDoubt(window.end());
        } else {
            runs.of(window.rule()).onAbsent(window.end(), time);
        }
        if (needsProof()) {
            boolean isOver =
                    sites.provesAbsenceAt(holders, trueFrom()) && runs.onProvedAbsent(window.rule(), window.end());
            clearedIn = isOver ? Math.max(clearedIn, window.end()) : clearedIn;
        } else if (window.end() == listedIn || (window.end() > listedIn && window.isSettled())) {
            listedIn = NONE;
        }
    }

    /**
     * Fires or ends the alert, after {@link #onListed} or {@link #onUnlisted} has had that window's answer.
     *
     * @param onResolved is told which window has resolved a firing alert
     */
    void settle(AnswerCoverageCheck window, long time, LongConsumer onResolved) {
        boolean isNews = !window.isMissed() && (window.isSettled() || window.end() == clearedIn);
        if (isFiring()) {
            fireIfDue(time);
        }
        // Missed windows come in any order. If a later one has the row, the other hub still holds the page, and this
        // one must not end it.
        if (clearedIn != NONE && (isNews || !isFiring())) {
            if (isFiring() && clearedIn >= firedIn) {
                firedIn = NONE;
                runs.forgetUpTo(clearedIn);
                onResolved.accept(clearedIn);
            }
            listedIn = clearedIn >= lastTrueIn ? NONE : listedIn;
            endedIn = Math.max(endedIn, clearedIn);
            clearedIn = NONE;
        }
        awaitsNewWindow &= !isNews;
        fireIfDue(time);
    }

    /** When it fires unless an answer comes first; the greatest long if it takes an answer. */
    long firesAt() {
        return runs.sureRuns().stream()
                .filter(run -> !isFiring() && mayRaise(run))
                .mapToLong(run -> run.outlasts(rule.settings().forMillis()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void fireIfDue(long time) {
        if (!isFiring() && needsProof()) {
            since = runs.around(lastTrueIn).map(Run::since).orElse(since);
        }
        for (Run run : runs.sureRuns()) {
            if ((isFiring() || mayRaise(run)) && run.outlasts(rule.settings().forMillis()) <= time) {
                since = isFiring() ? since : run.since();
                firedIn = Math.max(firedIn, run.last());
            }
        }
    }

    Alert snapshot() {
        Alert.State state = isFiring() ? Alert.State.FIRING : isInDoubt ? Alert.State.UNDECIDED : Alert.State.PENDING;
        SortedMap<String, String> annotations = values;
        if (!rule.settings().annotations().isEmpty()) {
            annotations = new TreeMap<>(values);
            annotations.putAll(rule.settings().annotations());
        }
        return new Alert(labels, state, annotations, since, isFiring() ? firedIn : lastTrueIn, holders);
    }

    StoredRuleState.Entry toStored() {
        return new StoredRuleState.Entry(group, holders, since, lastTrueIn, isFiring(), values);
    }

    /** The start of the first window that has had the row, since the alert began or in its newest run. */
    private long trueFrom() {
        long slide = rule.windows().slide();
        long first = lastTrueIn - Math.max(0, lastTrueIn - since) / slide * slide;
        return Math.min(first, runs.around(lastTrueIn).map(Run::first).orElse(first))
                - rule.windows().length();
    }

    private void noteMissing(RowCoverage sites) {
        if (sites.window().rule().settings().tolerateMissing() > 0
                && !sites.missing().isEmpty()) {
            values = new TreeMap<>(values);
            values.put(MISSING_SITES, String.join(", ", sites.missing()));
        }
    }

    private boolean isFiring() {
        return firedIn != NONE;
    }

    /** The other hub has paged for a run of missed windows, and still holds that page only if nothing has followed the run. */
    private boolean mayRaise(Run run) {
        return !awaitsNewWindow && (run.last() > missedUpTo || (run.last() == lastTrueIn && needsProof()));
    }
}
