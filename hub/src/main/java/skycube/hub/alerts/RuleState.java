package skycube.hub.alerts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import skycube.hub.alerts.AlertRowScan.Sighting;
import skycube.hub.model.Answer;

/**
 * The alerts of one rule: a state machine that is given answers, in any order of their windows, and is told the time. For one
 * thread at a time.
 */
final class RuleState {
    static final int MAX_ALERTS = 1_000;

    private final Rule rule;
    /** By the texts of their group columns, oldest first. */
    private final Map<List<String>, GroupAlert> alerts = new LinkedHashMap<>();
    /** By the end of each window since the newest that is settled, how many of its true rows have no alert. */
    private final TreeMap<Long, Integer> leftOut = new TreeMap<>();

    private final ResolvedGroups resolved;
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
        var coverageCheck = new AnswerCoverageCheck(answer, hub, rule.windows().slide());
        // Each window begins without records, and a share such as ok / greatest(count(*), 1) is 0 then.
        boolean isTrueOfNothing = answer.rows().count() > 0
                && answer.sitesWithoutRecords().size() == answer.sites().size();
        if ((rule.shape().hasUpperLimit() || isTrueOfNothing) && !coverageCheck.isCompleteEverywhere()) {
            return;
        }
        boolean mayRaise = !coverageCheck.isMissed() || coverageCheck.end() >= newestFinal;
        var rows = new AlertRowScan(
                answer,
                rule.shape().groupColumns(),
                alerts.keySet(),
                group -> mayRaise && resolved.mayRaise(group, coverageCheck.end()));
        alerts.entrySet().removeIf(alert -> !update(alert.getKey(), alert.getValue(), rows, coverageCheck, hub));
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
            alert.onUnlisted(coverageCheck, hub.time());
        } else if (alert.isContinuedBy(coverageCheck.end()) || resolved.mayRaise(group, coverageCheck.end())) {
            // This alert may follow a resolved one, which an older window must not revive through it.
            alert.onListed(row, coverageCheck, hub.time());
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
                alert.onListed(newcomer.getValue(), coverageCheck, hub.time());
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
