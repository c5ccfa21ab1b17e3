package skycube.hub.alerts;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.hub.alerts.AlertRowScan.Sighting;
import skycube.hub.model.Answer;

/**
 * The alerts of one rule: a state machine that is given answers, in any order of their windows, and is told the time. For one
 * thread at a time.
 */
final class RuleState {
    static final int MAX_ALERTS = 1_000;

    private static final int MAX_UNEXPLAINED = 3;

    private record Judged(Answer answer, RuleEvaluationContext hub) {}

    private final Rule rule;
    /** By the texts of their group columns, oldest first. */
    private final Map<List<String>, GroupAlert> alerts = new LinkedHashMap<>();
    /** By the end of each window since the newest that is settled, how many of its true rows have no alert. */
    private final TreeMap<Long, Integer> leftOut = new TreeMap<>();

    /** By their ends, the newest windows with an {@linkplain AnswerCoverageCheck#hasUnexplainedMark unexplained mark}. The explanation comes a moment later. */
    private final TreeMap<Long, Judged> unexplained = new TreeMap<>();

    private final ResolvedGroups resolved;
    /** The end of the newest window that it has been given, and the sites that this one waits for. */
    private long newestWindow = Long.MIN_VALUE;

    private List<String> waitingFor = List.of();
    private long newestSettled = Long.MIN_VALUE;
    private long newestFinal = Long.MIN_VALUE;
    private long returnedAt = Long.MIN_VALUE;

    RuleState(Rule rule) {
        this(rule, new StoredRuleState(new ResolvedGroups(rule.createdAt()), List.of()));
    }

    RuleState(Rule rule, StoredRuleState stored) {
        this.rule = rule;
        resolved = stored.resolved();
        stored.alerts().forEach(alert -> alerts.put(alert.group(), new GroupAlert(rule, alert)));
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
    void judge(Answer answer, RuleEvaluationContext hub, int room) {
        unexplained.remove(answer.window().end());
        judgeExplained(hub, room);
        judgeOne(answer, hub, room);
    }

    boolean awaitsExplanation() {
        return !unexplained.isEmpty();
    }

    /** Judges the windows with unexplained marks again, if a site has said more of its producers since. */
    void judgeExplained(RuleEvaluationContext hub, int room) {
        for (Judged earlier : List.copyOf(unexplained.values())) {
            if (!earlier.hub.fleet().overdue().equals(hub.fleet().overdue())) {
                judgeOne(earlier.answer, hub.ofAnswerJudgedIn(earlier.hub), room);
            }
        }
    }

    private void judgeOne(Answer answer, RuleEvaluationContext hub, int room) {
        var coverageCheck = new AnswerCoverageCheck(answer, rule, hub);
        if (!coverageCheck.needsCompleteWindow()) {
            judgeRows(answer, coverageCheck, _ -> true, hub, room);
        } else if (coverageCheck.hasEnded()
                && (answer.isFinal() || coverageCheck.ofAllRows().stream().anyMatch(RowCoverage::isComplete))) {
            judgeRows(answer, coverageCheck, group -> coverageCheck.of(group).isComplete(), hub, room);
        }
        if (coverageCheck.end() >= newestWindow) {
            newestWindow = coverageCheck.end();
            boolean mayWait = !answer.missing().isEmpty()
                    || answer.sites().stream().anyMatch(coverageCheck::isWaitingForProducer);
            waitingFor = mayWait ? awaitedSites(coverageCheck) : List.of();
        }
        boolean mayResolveLater = !alerts.isEmpty() && coverageCheck.hasUnexplainedMark();
        unexplained.compute(coverageCheck.end(), (_, _) -> mayResolveLater ? new Judged(answer, hub) : null);
        if (unexplained.size() > MAX_UNEXPLAINED) {
            unexplained.pollFirstEntry();
        }
    }

    Rule rule() {
        return rule;
    }

    /** See {@link RuleAlerts#waitingFor}. */
    List<String> waitingFor() {
        return waitingFor;
    }

    /** A rule that is judged at once waits only for the sites that hold its firing alerts, as long as it has any site. */
    private List<String> awaitedSites(AnswerCoverageCheck window) {
        var sites = new TreeSet<String>();
        if (rule.shape().hasUpperLimit() || window.lacksAllSites()) {
            window.ofAllRows().forEach(row -> row.awaited().forEach(sites::add));
        } else {
            var awaited = new IdentityHashMap<RowCoverage, List<String>>();
            alerts.forEach(
                    (group, alert) -> awaited
                            .computeIfAbsent(
                                    window.of(group), row -> row.awaited().toList())
                            .stream()
                            .filter(site -> alert.isHeldBy(site, window))
                            .forEach(sites::add));
        }
        return List.copyOf(sites);
    }

    private void judgeRows(
            Answer answer,
            AnswerCoverageCheck coverageCheck,
            Predicate<List<String>> isJudged,
            RuleEvaluationContext hub,
            int room) {
        boolean mayRaise = !coverageCheck.isMissed() || coverageCheck.end() >= newestFinal;
        var rows = new AlertRowScan(
                answer,
                rule.shape().groupColumns(),
                alerts.keySet(),
                group -> mayRaise && resolved.mayRaise(group, coverageCheck.end()) && isJudged.test(group));
        alerts.entrySet()
                .removeIf(alert -> isJudged.test(alert.getKey())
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
            List<String> group,
            GroupAlert alert,
            AlertRowScan rows,
            AnswerCoverageCheck coverageCheck,
            RuleEvaluationContext hub) {
        if (!(rows.of(group) instanceof Sighting row)) {
            alert.onUnlisted(coverageCheck.of(group), hub.time());
        } else if (alert.isContinuedBy(coverageCheck.end()) || resolved.mayRaise(group, coverageCheck.end())) {
            // This alert may follow a resolved one, which an older window must not revive through it.
            alert.onListed(row, coverageCheck.of(group), hub.time());
        }
        alert.settle(coverageCheck, hub.time(), window -> resolved.add(group, window));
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
                var alert = new GroupAlert(rule, newcomer.getKey(), hub.time());
                alert.onListed(newcomer.getValue(), coverageCheck.of(newcomer.getKey()), hub.time());
                alerts.putIfAbsent(newcomer.getKey(), alert);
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
                alerts.entrySet().stream()
                        .filter(alert -> alert.getValue().needsProof())
                        .map(alert -> alert.getValue().toStored(alert.getKey()))
                        .toList());
    }
}
