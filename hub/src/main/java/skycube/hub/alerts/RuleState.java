package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.hub.alerts.AlertRowScan.Sighting;
import skycube.hub.model.Answer;

/**
 * The alerts of one query: a state machine that is given answers, in any order of their windows, and is told the time. Each answer comes
 * with the rule of its own definition, and the state follows from their verdicts alone, so an edit changes nothing in it. For one thread at a time.
 */
final class RuleState {
    static final int MAX_ALERTS = 1_000;

    private static final int MAX_UNEXPLAINED = 3;

    private record Judged(Rule rule, Answer answer, RuleEvaluationContext hub) {}

    private final Rule firstRule;
    /** By their {@linkplain #keyOf keys}, oldest first. */
    private final Map<List<String>, GroupAlert> alerts = new LinkedHashMap<>();
    /** By the end of each window since the newest that is settled, how many of its true rows have no alert. */
    private final TreeMap<Long, Integer> leftOut = new TreeMap<>();

    /** By their ends, the newest windows with an {@linkplain AnswerCoverageCheck#hasUnexplainedMark unexplained mark}. The explanation comes a moment later. */
    private final TreeMap<Long, Judged> unexplained = new TreeMap<>();

    private final ResolvedGroups resolved;
    /** The start of the newest window that it has been given, its rule, and the sites that it waits for. */
    private long newestWindow = Long.MIN_VALUE;

    private Rule newestRule;

    private List<String> waitingFor = List.of();
    private long newestSettled = Long.MIN_VALUE;
    private long newestFinal = Long.MIN_VALUE;
    private long returnedAt = Long.MIN_VALUE;

    RuleState(Rule rule) {
        this(rule, new StoredRuleState(new ResolvedGroups(rule.createdAt()), List.of()), _ -> Optional.empty());
    }

    /** @param ruleOf gives the rule of the newest window that has had a stored alert's row */
    RuleState(Rule firstRule, StoredRuleState stored, Function<StoredRuleState.Entry, Optional<Rule>> ruleOf) {
        this.firstRule = firstRule;
        newestRule = firstRule;
        resolved = stored.resolved();
        for (StoredRuleState.Entry alert : stored.alerts()) {
            ruleOf.apply(alert).ifPresent(rule -> alerts.put(keyOf(alert.group(), rule), new GroupAlert(rule, alert)));
        }
    }

    /** It is equal for groups that have equal labels: the group under the first rule, or else a longer list with all the labels. */
    private List<String> keyOf(List<String> group, Rule rule) {
        return firstRule.translate(group, rule).orElseGet(() -> {
            var key = new ArrayList<>(firstRule.shape().groupColumns());
            rule.labelsOf(group).forEach((name, value) -> Collections.addAll(key, name, value));
            return key;
        });
    }

    /** Is told when the hub last came back from an absence. What was pending before that may be long over. */
    void setReturnedAt(long time) {
        if (time != returnedAt) {
            returnedAt = time;
            alerts.values().forEach(GroupAlert::onHubReturned);
        }
    }

    /** The windows from that end on are no longer left to the other hub. */
    void onTakenBack(long end) {
        alerts.values().forEach(alert -> alert.onTakenBack(end));
    }

    /** @param room how many alerts the rule may have, up to {@link #MAX_ALERTS}. For want of room it loses no true one, but for a group's second or later row. */
    void judge(Rule rule, Answer answer, RuleEvaluationContext hub, int room) {
        unexplained.remove(answer.window().end());
        judgeExplained(hub, room);
        judgeOne(rule, answer, hub, room);
    }

    boolean awaitsExplanation() {
        return !unexplained.isEmpty();
    }

    /** Judges the windows with unexplained marks again, if a site has said more of its producers since. */
    void judgeExplained(RuleEvaluationContext hub, int room) {
        for (Judged earlier : List.copyOf(unexplained.values())) {
            if (!earlier.hub.fleet().overdue().equals(hub.fleet().overdue())) {
                judgeOne(earlier.rule, earlier.answer, hub.ofAnswerJudgedIn(earlier.hub), room);
            }
        }
    }

    private void judgeOne(Rule rule, Answer answer, RuleEvaluationContext hub, int room) {
        var coverageCheck = new AnswerCoverageCheck(answer, rule, hub);
        if (!coverageCheck.needsCompleteWindow()
                || (coverageCheck.hasEnded()
                        && (answer.isFinal()
                                || coverageCheck.ofAllRows().stream().anyMatch(RowCoverage::isComplete)))) {
            judgeRows(answer, coverageCheck, hub, room);
        }
        if (answer.window().start() >= newestWindow) {
            newestWindow = answer.window().start();
            newestRule = rule;
            boolean mayWait = !answer.missing().isEmpty()
                    || answer.sites().stream().anyMatch(coverageCheck::isWaitingForProducer);
            waitingFor = mayWait ? awaitedSites(coverageCheck) : List.of();
        }
        boolean mayResolveLater = !alerts.isEmpty() && coverageCheck.hasUnexplainedMark();
        unexplained.compute(coverageCheck.end(), (_, _) -> mayResolveLater ? new Judged(rule, answer, hub) : null);
        if (unexplained.size() > MAX_UNEXPLAINED) {
            unexplained.pollFirstEntry();
        }
    }

    /** That of the newest window. */
    Rule rule() {
        return newestRule;
    }

    /** See {@link RuleAlerts#waitingFor}. */
    List<String> waitingFor() {
        return waitingFor;
    }

    /** A rule that is judged at once waits only for the sites that hold its firing alerts, as long as it has any site. */
    private List<String> awaitedSites(AnswerCoverageCheck window) {
        var sites = new TreeSet<String>();
        if (window.rule().shape().hasUpperLimit() || window.lacksAllSites()) {
            window.ofAllRows().forEach(row -> row.awaited().forEach(sites::add));
        } else {
            var awaited = new IdentityHashMap<RowCoverage, List<String>>();
            alerts.values()
                    .forEach(alert ->
                            awaited
                                    .computeIfAbsent(
                                            sitesOf(alert, window),
                                            row -> row.awaited().toList())
                                    .stream()
                                    .filter(site -> alert.isHeldBy(site, window))
                                    .forEach(sites::add));
        }
        return List.copyOf(sites);
    }

    private void judgeRows(Answer answer, AnswerCoverageCheck coverageCheck, RuleEvaluationContext hub, int room) {
        Rule rule = coverageCheck.rule();
        boolean judgesAll = !coverageCheck.needsCompleteWindow();
        boolean mayRaise = !coverageCheck.isMissed() || coverageCheck.end() >= newestFinal;
        var rows = new AlertRowScan(
                answer,
                rule.shape().groupColumns(),
                alerts.values().stream()
                        .flatMap(alert -> alert.groupUnder(rule).stream())
                        .collect(Collectors.toSet()),
                group -> mayRaise
                        && resolved.mayRaise(() -> keyOf(group, rule), coverageCheck.end())
                        && (judgesAll || coverageCheck.of(group).isComplete()));
        alerts.entrySet()
                .removeIf(alert ->
                        (judgesAll || sitesOf(alert.getValue(), coverageCheck).isComplete())
                                && !update(alert.getKey(), alert.getValue(), rows, coverageCheck, hub));
        resolved.trimTo(room);
        int sure = rows.sureNewcomers().size() + rows.numberedNewcomers().size();
        makeRoom(sure + rows.doubtfulNewcomers().size(), room, GroupAlert::isShown);
        makeRoom(sure, room, GroupAlert::needsProof);
        makeRoom(rows.sureNewcomers().size(), room, GroupAlert::isFirstOfGroup);
        int refused = admit(rows.sureNewcomers(), coverageCheck, hub, room)
                + admit(rows.numberedNewcomers(), coverageCheck, hub, room);
        admit(rows.doubtfulNewcomers(), coverageCheck, hub, room);
        noteLeftOut(coverageCheck, refused + rows.furtherNewcomers());
        newestFinal = answer.isFinal() ? Math.max(newestFinal, coverageCheck.end()) : newestFinal;
        fireDue(hub.time());
    }

    private static RowCoverage sitesOf(GroupAlert alert, AnswerCoverageCheck window) {
        return alert.groupUnder(window.rule()).map(window::of).orElseGet(window::ofAllSites);
    }

    void fireDue(long time) {
        alerts.values().forEach(alert -> alert.fireIfDue(time));
    }

    /** When {@link #fireDue} next has something to do, if no answer comes first. */
    long nextFiring() {
        return alerts.values().stream().mapToLong(GroupAlert::firesAt).min().orElse(Long.MAX_VALUE);
    }

    List<Alert> alerts() {
        return alerts.values().stream()
                .filter(GroupAlert::isShown)
                .map(GroupAlert::snapshot)
                .toList();
    }

    /** The labels of the alerts that {@linkplain GroupAlert#isProbablyOver are probably over}. */
    Set<SortedMap<String, String>> probablyOver() {
        return alerts.values().stream()
                .filter(GroupAlert::isProbablyOver)
                .map(alert -> alert.snapshot().labels())
                .collect(Collectors.toSet());
    }

    /** How many more alerts there would be without the cap, in the recent window that has the most. */
    int more() {
        return leftOut.values().stream().mapToInt(Integer::intValue).max().orElse(0);
    }

    /** How many groups it keeps in memory. */
    int size() {
        return alerts.size() + resolved.size();
    }

    /** Returns whether the alert lives on. */
    private boolean update(
            List<String> key,
            GroupAlert alert,
            AlertRowScan rows,
            AnswerCoverageCheck coverageCheck,
            RuleEvaluationContext hub) {
        RowCoverage sites = sitesOf(alert, coverageCheck);
        if (!(alert.groupUnder(coverageCheck.rule()).map(rows::of).orElse(null) instanceof Sighting row)) {
            alert.onUnlisted(sites, hub.time());
        } else if (alert.isContinuedBy(coverageCheck.end()) || resolved.mayRaise(() -> key, coverageCheck.end())) {
            // This alert may follow a resolved one, which an older window must not revive through it.
            alert.onListed(row, sites, hub.time());
        }
        alert.settle(coverageCheck, hub.time(), window -> resolved.add(key, window));
        return alert.isWorthKeeping();
    }

    private void makeRoom(int newcomers, int room, Predicate<GroupAlert> stays) {
        var oldestFirst = alerts.values().iterator();
        while (newcomers > 0 && alerts.size() + newcomers > room && oldestFirst.hasNext()) {
            if (!stays.test(oldestFirst.next())) {
                oldestFirst.remove();
            }
        }
    }

    /** Returns for how many there was no room. */
    private int admit(
            Map<List<String>, Sighting> newcomers,
            AnswerCoverageCheck coverageCheck,
            RuleEvaluationContext hub,
            int room) {
        int refused = 0;
        for (Map.Entry<List<String>, Sighting> newcomer : newcomers.entrySet()) {
            if (alerts.size() < room) {
                var alert = new GroupAlert(coverageCheck.rule(), newcomer.getKey(), hub.time());
                alert.onListed(newcomer.getValue(), coverageCheck.of(newcomer.getKey()), hub.time());
                alerts.putIfAbsent(keyOf(newcomer.getKey(), coverageCheck.rule()), alert);
            } else {
                refused++;
            }
        }
        return refused;
    }

    private void noteLeftOut(AnswerCoverageCheck coverageCheck, int count) {
        newestSettled = coverageCheck.isSettled() ? Math.max(newestSettled, coverageCheck.end()) : newestSettled;
        leftOut.compute(coverageCheck.end(), (_, _) -> count > 0 ? count : null);
        leftOut.headMap(newestSettled).clear();
    }

    StoredRuleState toStored() {
        return new StoredRuleState(
                resolved,
                alerts.values().stream()
                        .filter(GroupAlert::needsProof)
                        .map(GroupAlert::toStored)
                        .toList());
    }
}
