package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Holds what each rule last decided, by the rule's owner. Readers and timers find the few rules that have alerts here,
 * without visiting the others. Safe for any thread.
 */
final class AlertIndex {
    /** With its page, an alert takes about 1 kB of the heap. */
    private static final long BYTES_PER_GROUP = 1_000;

    /** While the rules together keep more groups than the hub has room for, each may still raise this many alerts. */
    private static final int LEAST_ROOM = 10;

    private record Timer(long dueAt, String owner) {}

    private record Cost(int groups, Timer timer) {}

    private final long maxGroups;
    private final TreeMap<String, RuleAlerts> withAlerts = new TreeMap<>();
    private final Map<String, Cost> costs = new HashMap<>();
    private final TreeSet<Timer> timers =
            new TreeSet<>(Comparator.comparingLong(Timer::dueAt).thenComparing(Timer::owner));
    private long groups;

    AlertIndex(long memoryBytes) {
        maxGroups = memoryBytes / BYTES_PER_GROUP;
    }

    /**
     * @param ownGroups how many groups the rule keeps in memory
     * @param wakeAt when the rule must next be woken; the greatest long for never
     */
    synchronized void put(String owner, RuleAlerts alerts, int ownGroups, long wakeAt) {
        remove(owner);
        if (!alerts.alerts().isEmpty()
                || alerts.more() > 0
                || !alerts.waitingFor().isEmpty()) {
            withAlerts.put(owner, alerts);
        }
        var cost = new Cost(ownGroups, new Timer(wakeAt, owner));
        costs.put(owner, cost);
        groups += ownGroups;
        timers.add(cost.timer());
    }

    synchronized void remove(String owner) {
        withAlerts.remove(owner);
        if (costs.remove(owner) instanceof Cost cost) {
            groups -= cost.groups();
            timers.remove(cost.timer());
        }
    }

    /** How many alerts a rule may have just now. */
    synchronized int room() {
        return groups < maxGroups ? RuleState.MAX_ALERTS : LEAST_ROOM;
    }

    /** The owners that are to be woken by that time. Each is named once. */
    synchronized List<String> takeDue(long time) {
        var due = new ArrayList<String>();
        while (!timers.isEmpty() && timers.first().dueAt() <= time) {
            due.add(timers.removeFirst().owner());
        }
        return due;
    }

    synchronized List<RuleAlerts> all() {
        return List.copyOf(withAlerts.values());
    }
}
