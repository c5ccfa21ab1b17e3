package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.alerts.AlertRowScan.Sighting;
import skycube.hub.model.Answer;

/**
 * The alerts of one rule: a state machine that is given answers, in any order of their windows, and is told the time. For one
 * thread at a time.
 *
 * <pre>
 * bytes  the {@link ResolvedGroups}; the distinct sets of sites; and for each alert that was ever true,
 *        its group, the number of its set of sites, and the {@link GroupAlert}
 * </pre>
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

    RuleState(Rule rule) {
        this(rule, new ResolvedGroups(rule.createdAt()));
    }

    private RuleState(Rule rule, ResolvedGroups resolved) {
        this.rule = rule;
        this.resolved = resolved;
    }

    /** @param room how many alerts the rule may have, up to {@link #MAX_ALERTS}. It never loses one that was true for want of room. */
    void judge(Answer answer, RuleEvaluationContext hub, int room) {
        var coverageCheck = new AnswerCoverageCheck(answer, hub, rule.slideMillis());
        if (rule.shape().hasUpperLimit() && !coverageCheck.isCompleteEverywhere()) {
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
        makeRoom(rows.sureNewcomers().size(), room);
        int refused = admit(rows.sureNewcomers(), coverageCheck, hub, room);
        admit(rows.doubtfulNewcomers(), coverageCheck, hub, room);
        noteLeftOut(coverageCheck, refused + rows.furtherNewcomers());
        newestFinal = answer.isFinal() ? Math.max(newestFinal, coverageCheck.end()) : newestFinal;
        fireDue(hub.time());
    }

    void fireDue(long time) {
        alerts.values().forEach(alert -> alert.fireIfDue(rule.settings().forMillis(), time));
    }

    /** When {@link #fireDue} next has something to do, if no answer comes first. */
    long nextFiring() {
        return alerts.values().stream()
                .mapToLong(alert -> alert.firesAt(rule.settings().forMillis()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    List<Alert> alerts() {
        return alerts.values().stream().map(GroupAlert::snapshot).toList();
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
        if (rows.of(group) instanceof Sighting row) {
            // An undecided alert may follow a resolved one, which an older window must not revive through it.
            if (alert.wasEverTrue() || resolved.mayRaise(group, coverageCheck.end())) {
                alert.onListed(row, coverageCheck, hub.time());
            }
            return true;
        }
        if (!alert.endsWithout(coverageCheck)) {
            return true;
        }
        if (alert.wasEverTrue()) {
            resolved.add(group, alert.clearedIn());
        }
        return false;
    }

    /** Rows that are surely true push out those that never were. */
    private void makeRoom(int newcomers, int room) {
        var oldestFirst = alerts.values().iterator();
        while (newcomers > 0 && alerts.size() + newcomers > room && oldestFirst.hasNext()) {
            if (!oldestFirst.next().wasEverTrue()) {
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
                var alert = new GroupAlert(rule.labelsOf(newcomer.getKey()), hub.time());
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

    /** It changes when the state is worth storing again, which new values alone do not make it. */
    long fingerprint() {
        return resolved.size()
                + alerts.entrySet().stream()
                        .filter(alert -> alert.getValue().wasEverTrue())
                        .mapToLong(alert -> (alert.getKey().hashCode() | 1L)
                                * alert.getValue().fingerprint())
                        .sum();
    }

    byte[] toBytes() {
        var out = new ByteWriter();
        resolved.write(out);
        var kept = alerts.entrySet().stream()
                .filter(alert -> alert.getValue().wasEverTrue())
                .toList();
        var siteSets = new ArrayList<Set<String>>();
        kept.stream()
                .map(alert -> alert.getValue().sites())
                .filter(sites -> !siteSets.contains(sites))
                .forEach(siteSets::add);
        out.list(siteSets, sites -> out.list(sites.stream().sorted().toList(), out::text));
        out.list(kept, alert -> {
            out.list(alert.getKey(), out::text)
                    .varint(siteSets.indexOf(alert.getValue().sites()));
            alert.getValue().write(out);
        });
        return out.toArray();
    }

    static RuleState read(Rule rule, ByteReader in) {
        var state = new RuleState(rule, ResolvedGroups.read(in));
        List<Set<String>> siteSets = in.list(() -> Set.copyOf(in.list(in::text)));
        for (int left = in.count(); left > 0; left--) {
            List<String> group = in.list(in::text);
            state.alerts.put(group, GroupAlert.read(rule.labelsOf(group), siteSets.get(in.below(siteSets.size())), in));
        }
        return state;
    }
}
