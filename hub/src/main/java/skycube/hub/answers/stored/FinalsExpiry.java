package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Decides when stored finals are deleted. They expire by the hour of their window's end. Each hour that has any is
 * listed, so none is missed, however old it was when it was written. A hold keeps one plan's finals of an hour for
 * longer. Safe for any thread, and whoever holds its monitor sees no final written or deleted.
 *
 * <pre>
 * 'h' hour         the hour has finals. The value is one byte once they are archived, and else empty
 * 'k' hour plan    the time until which they are held
 * </pre>
 */
final class FinalsExpiry {
    private static final StoreTable HOURS = StoreTable.FINAL_HOURS;
    private static final StoreTable HOLDS = StoreTable.FINAL_HOLDS;
    /** Deleting a range of keys is costly for the store, so one call does at most this many of each kind. */
    private static final int DELETIONS_AT_ONCE = 24;

    private record Hold(long hour, long plan, long until) {}

    private final Store store;
    /** The hours that have finals, except the expired ones that only a hold keeps. */
    private final NavigableSet<Long> hours = new TreeSet<>();

    private final NavigableSet<Long> unarchived = new TreeSet<>();
    /** The hour that is being archived, until it gains a final. */
    private Optional<Long> archiving = Optional.empty();

    private final NavigableSet<Long> heldAndWritten = new TreeSet<>();
    private final NavigableMap<Long, Map<Long, Hold>> holdsByHourAndPlan = new TreeMap<>();
    private final NavigableSet<Hold> holdsByEnd = new TreeSet<>(
            Comparator.comparingLong(Hold::until).thenComparingLong(Hold::hour).thenComparingLong(Hold::plan));

    FinalsExpiry(Store store) {
        this.store = store;
        store.scan(HOURS.prefix(), (key, mark) -> {
            hours.add(afterTable(key).fixed());
            if (mark.length == 0) {
                unarchived.add(afterTable(key).fixed());
            }
        });
        store.scan(HOLDS.prefix(), (key, value) -> {
            ByteReader in = afterTable(key);
            remember(new Hold(in.fixed(), in.fixed(), new ByteReader(value).signed()));
        });
    }

    /** Writes parts of finals of that hour. */
    synchronized void write(long hour, List<Store.Change> parts) {
        var changes = new ArrayList<>(parts);
        archiving = archiving.filter(other -> other != hour);
        boolean wasArchived = unarchived.add(hour);
        if (hours.add(hour) || wasArchived) {
            changes.addFirst(new Store.Put(hourKey(hour), new byte[0]));
        }
        store.write(changes);
        if (holdsByHourAndPlan.containsKey(hour)) {
            heldAndWritten.add(hour);
        }
    }

    synchronized List<Long> unarchivedHours() {
        return List.copyOf(unarchived);
    }

    synchronized void beginArchiving(long hour) {
        archiving = Optional.of(hour);
    }

    /** Notes that the hour is archived, unless it has been written to since that began. */
    synchronized void endArchiving(long hour) {
        if (archiving.equals(Optional.of(hour)) && unarchived.remove(hour)) {
            store.write(List.of(new Store.Put(hourKey(hour), new byte[1])));
        }
    }

    synchronized void deleteUnlessHeld(long hour, long plan) {
        if (!holdsByHourAndPlan.getOrDefault(hour, Map.of()).containsKey(plan)) {
            store.write(List.of(new Store.Delete(FinalKeys.ofPlan(hour, plan).toArray())));
        }
    }

    /** The first hour from that one on that may have finals. */
    synchronized Optional<Long> firstHourFrom(long hour) {
        return Stream.concat(
                        Stream.ofNullable(hours.ceiling(hour)), Stream.ofNullable(holdsByHourAndPlan.ceilingKey(hour)))
                .min(Long::compare);
    }

    synchronized Optional<Long> firstHeldHour() {
        return holdsByHourAndPlan.keySet().stream().findFirst();
    }

    synchronized Optional<Long> lastHour() {
        return Stream.concat(
                        hours.reversed().stream().limit(1),
                        holdsByHourAndPlan.descendingKeySet().stream().limit(1))
                .max(Long::compare);
    }

    synchronized Optional<Long> firstHourWithoutHold() {
        return hours.stream()
                .filter(hour -> !holdsByHourAndPlan.containsKey(hour))
                .findFirst();
    }

    /** Keeps the plan's finals of that hour until that time at least, also those that are yet to be written. */
    synchronized void hold(long hour, long plan, long until) {
        Hold old = holdsByHourAndPlan.getOrDefault(hour, Map.of()).get(plan);
        if (old == null || old.until < until) {
            var hold = new Hold(hour, plan, until);
            remember(hold);
            store.write(List.of(
                    new Store.Put(holdKey(hold), new ByteWriter().signed(until).toArray())));
        }
    }

    /** The hours that have finals and holds: all of them, or those that were written to since the last call. */
    synchronized List<Long> takeHeldHours(boolean wantsAll) {
        List<Long> taken = (wantsAll ? holdsByHourAndPlan.keySet() : heldAndWritten)
                .stream().filter(hour -> store.get(hourKey(hour)) != null).toList();
        heldAndWritten.clear();
        return taken;
    }

    /**
     * Deletes some of the finals of earlier hours than that which are not held at that time.
     *
     * @param neededUntil from an hour and a plan, the time to which a hold that has run out is renewed
     */
    synchronized void expire(long firstKeptHour, long time, LongBinaryOperator neededUntil) {
        var changes = new ArrayList<Store.Change>();
        for (int done = 0;
                done < DELETIONS_AT_ONCE && !holdsByEnd.isEmpty() && holdsByEnd.first().until <= time;
                done++) {
            Hold due = holdsByEnd.first();
            long until = neededUntil.applyAsLong(due.hour, due.plan);
            if (until > time) {
                hold(due.hour, due.plan, until);
            } else {
                release(holdsByEnd.removeFirst(), firstKeptHour, changes);
            }
        }
        for (int done = 0; done < DELETIONS_AT_ONCE && !hours.isEmpty() && hours.first() < firstKeptHour; done++) {
            long hour = hours.removeFirst();
            if (!holdsByHourAndPlan.containsKey(hour)) {
                unarchived.remove(hour);
                changes.add(new Store.Delete(FinalKeys.ofHour(hour).toArray()));
                changes.add(new Store.Delete(hourKey(hour)));
            }
        }
        if (!changes.isEmpty()) {
            store.write(changes);
        }
    }

    private void release(Hold hold, long firstKeptHour, List<Store.Change> changes) {
        changes.add(new Store.Delete(holdKey(hold)));
        boolean isLast = holdsByHourAndPlan.computeIfPresent(hold.hour, (_, byPlan) -> {
                    byPlan.remove(hold.plan);
                    return byPlan.isEmpty() ? null : byPlan;
                })
                == null;
        if (isLast && store.get(hourKey(hold.hour)) != null) {
            hours.add(hold.hour);
        } else if (hold.hour < firstKeptHour) {
            changes.add(new Store.Delete(FinalKeys.ofPlan(hold.hour, hold.plan).toArray()));
        }
    }

    private void remember(Hold hold) {
        Hold old = holdsByHourAndPlan
                .computeIfAbsent(hold.hour, _ -> new HashMap<>())
                .put(hold.plan, hold);
        if (old != null) {
            holdsByEnd.remove(old);
        }
        holdsByEnd.add(hold);
    }

    private static ByteReader afterTable(byte[] key) {
        var in = new ByteReader(key);
        in.oneByte();
        return in;
    }

    private static byte[] hourKey(long hour) {
        return HOURS.key().fixed(hour).toArray();
    }

    private static byte[] holdKey(Hold hold) {
        return HOLDS.key().fixed(hold.hour).fixed(hold.plan).toArray();
    }
}
