package skycube.site.uplink;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The views that the present round has yet to refresh, cheapest first. A chain's first round has all views and whole windows, and takes
 * seconds when the 15 s are half over. So there the watched views go before all others.
 */
final class DueRefreshes {
    private record Refresh(ViewReporter channel, long wantedBytes, long effort) {
        int magnitude() {
            return 64 - Long.numberOfLeadingZeros(effort >> 12);
        }
    }

    private final SequencedSet<ViewReporter> due = new LinkedHashSet<>();
    private boolean isFirstRound = true;
    private long fairBytes;

    /**
     * Sorting by magnitude alone keeps the order much the same from frame to frame, which the codec can predict.
     *
     * @param areRoundsLate if so, the stalest views cannot afford that, and go first within their magnitude
     */
    void begin(Stream<ViewReporter> channels, long budgetBytes, boolean areRoundsLate) {
        List<Refresh> round = channels.map(channel -> new Refresh(channel, channel.wantedBytes(), channel.effort()))
                .sorted(Comparator.comparingInt(Refresh::magnitude)
                        .thenComparingLong(refresh -> areRoundsLate ? refresh.channel.reportedCutAt() : 0))
                .toList();
        round.forEach(refresh -> due.add(refresh.channel));
        onWatchChanged();
        fairBytes = fairShare(round, budgetBytes);
    }

    /** The most that any one refresh may take so that all fit the budget: what is cheaper than that gives up nothing. */
    long fairBytes() {
        return fairBytes;
    }

    Collection<ViewReporter> all() {
        return Collections.unmodifiableCollection(due);
    }

    boolean isEmpty() {
        return due.isEmpty();
    }

    ViewReporter next() {
        return due.getFirst();
    }

    ViewReporter takeNext() {
        ViewReporter next = due.removeFirst();
        isFirstRound &= !due.isEmpty();
        return next;
    }

    /** Whether this is the first round, and only views that nobody watches are left. */
    boolean areWatchedDone() {
        return isFirstRound && !due.isEmpty() && !next().isWatched();
    }

    void putFirst(List<ViewReporter> some) {
        some.reversed().forEach(due::addFirst);
    }

    void onWatchChanged() {
        if (isFirstRound) {
            putFirst(due.stream().filter(ViewReporter::isWatched).toList());
        }
    }

    void removeIf(Predicate<ViewReporter> isUnwanted) {
        due.removeIf(isUnwanted);
    }

    void clear() {
        due.clear();
    }

    private static long fairShare(List<Refresh> round, long budget) {
        long[] wanted = round.stream().mapToLong(Refresh::wantedBytes).sorted().toArray();
        long left = budget;
        int served = 0;
        for (; served < wanted.length - 1 && wanted[served] <= left / (wanted.length - served); served++) {
            left -= wanted[served];
        }
        return left / Math.max(1, wanted.length - served);
    }
}
