package skycube.site.uplink;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.site.Cube;

/**
 * One chain's {@link ViewReporter}s, in the order of their views' ids. Most of them have nothing to do between two
 * refreshes, so a turn visits only the <em>active</em> ones. A reporter is active from any event until it is
 * {@linkplain ViewReporter#isIdle idle} again.
 */
final class ViewReporterSet {
    private final SortedMap<Long, ViewReporter> byView = new TreeMap<>();
    private final SortedSet<ViewReporter> active = newSet();

    /** The reporters that withheld something when they were last idle. */
    private final SortedSet<ViewReporter> withholding = newSet();

    private List<ViewReporter> all = List.of();

    /** No idle reporter is due before this elapsed time. */
    private long idleDueAt = Long.MAX_VALUE;

    List<ViewReporter> all() {
        return all;
    }

    Collection<ViewReporter> active() {
        return active;
    }

    /** The reporters whose outboxes may hold enough to be worth measuring. */
    Collection<ViewReporter> mayHoldMuch() {
        SortedSet<ViewReporter> both = new TreeSet<>(withholding);
        both.addAll(active);
        return both;
    }

    @Nullable
    ViewReporter find(long view) {
        return byView.get(view);
    }

    /** Replaces the reporters by those, which are in order. Returns the ones that have gone. */
    Set<ViewReporter> replace(List<ViewReporter> next) {
        var gone = new LinkedHashSet<>(all);
        List<ViewReporter> added =
                next.stream().filter(channel -> !gone.remove(channel)).toList();
        for (ViewReporter channel : gone) {
            byView.remove(channel.id());
            active.remove(channel);
            withholding.remove(channel);
        }
        added.forEach(channel -> byView.put(channel.id(), channel));
        all = next;
        return gone;
    }

    /** Applies the action to the view's reporter, if there is one, and has it polled afterwards. */
    void change(long view, Consumer<ViewReporter> action) {
        if (byView.get(view) instanceof ViewReporter channel) {
            action.accept(channel);
            active.add(channel);
        }
    }

    void changeAll(Consumer<ViewReporter> action) {
        all.forEach(action);
        active.addAll(all);
    }

    void onCut(Cube.Cut cut, Now now) {
        for (ViewReporter channel : all) {
            channel.onCut(cut);
            channel.checkForSeal(cut, now);
            if (!channel.isInCut()) {
                active.add(channel);
            }
        }
    }

    void onRefreshed(ViewReporter channel, Now now) {
        if (!restIfIdle(channel, now)) {
            active.add(channel);
        }
    }

    /** Stops polling the reporters that have become idle. */
    void dropIdle(Now now) {
        active.removeIf(channel -> restIfIdle(channel, now));
    }

    boolean isAnyDue(Now now) {
        if (now.elapsed() >= idleDueAt) {
            idleDueAt = Long.MAX_VALUE;
            for (ViewReporter channel : all) {
                idleDueAt = channel.dueAt() < idleDueAt && !active.contains(channel) ? channel.dueAt() : idleDueAt;
            }
        }
        return now.elapsed() >= idleDueAt || active.stream().anyMatch(channel -> channel.isDue(now));
    }

    private boolean restIfIdle(ViewReporter channel, Now now) {
        if (!channel.isIdle(now)) {
            return false;
        }
        idleDueAt = Math.min(idleDueAt, channel.dueAt());
        if (OutboxBudget.holdsAnything(channel)) {
            withholding.add(channel);
        } else {
            withholding.remove(channel);
        }
        return true;
    }

    private static SortedSet<ViewReporter> newSet() {
        return new TreeSet<>(Comparator.comparingLong(ViewReporter::id));
    }
}
