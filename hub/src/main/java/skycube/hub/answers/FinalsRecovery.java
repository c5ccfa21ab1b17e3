package skycube.hub.answers;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Series;
import skycube.cube.Span;
import skycube.hub.Store;
import skycube.hub.links.Links;
import skycube.wire.Message;

/**
 * Regains the other hub's final answers after a start on a disk that may be empty or old, or after a long absence. It goes through each query's past
 * windows, newest first, and has the {@link Copier} ask for those that have no final here. It opens no question, so it needs
 * no site, and little memory. At all times it also copies the finals in the hours that the
 * {@link HeldHoursExchange} names, since this hub would not make those by itself.
 *
 * <pre>
 * 'R'     a recovery is under way. The value is empty if this hub is known to lack finals, and one byte if its disk only may be old
 * </pre>
 */
final class FinalsRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FinalsRecovery.class);
    private static final byte[] KEY = {'R'};

    /** Each is one read of the store, so they take some milliseconds of a turn together. */
    private static final int WINDOWS_AT_ONCE = 2_048;

    /** A hub whose oldest open window is this much older than the other hub's newest final may have missed many. */
    private static final long LONG_BEHIND_MILLIS = 600_000;

    private record Wanted(Topic topic, Span window) {}

    /** The windows of one query that have yet to be looked at: from the first of the series, up to {@code newest}. */
    private static final class Walk {
        final Query query;
        final Series windows;
        long newest;

        Walk(Query query, Series windows, long time) {
            this.query = query;
            this.windows = windows;
            newest = windows.endingAfter(time).first() - windows.slide();
        }

        boolean isOver() {
            return newest < windows.first() || !query.topic().queries().contains(query);
        }
    }

    private final Store store;
    private final Finals finals;
    private final Copier copier;
    private final Links links;
    private final Deque<Walk> walks = new ArrayDeque<>();
    private final Set<Wanted> unanswered = new LinkedHashSet<>();
    private final HeldHoursExchange heldHours;

    private boolean isUnderWay;
    /** False after a mere reboot, until the other hub has been in reach: nothing then shows that it has more. */
    private boolean isKnownToLack;

    private boolean hasBegun;
    /** Whether the queries of the other hub have been among those that it goes through. */
    private boolean hasPeersQueries;

    /** The end of the other hub's newest final, as of the session's start. */
    private long peersNewestEnd;

    private boolean hasJustMet;

    FinalsRecovery(Store store, Finals finals, Copier copier, Links links) {
        this.store = store;
        this.finals = finals;
        this.copier = copier;
        this.links = links;
        heldHours = new HeldHoursExchange(finals, links.peer());
        byte[] note = store.get(KEY);
        isKnownToLack = note != null && note.length == 0;
        isUnderWay = note != null || !store.isKnownCurrent();
        if (isUnderWay && note == null) {
            store.write(List.of(new Store.Put(KEY, new byte[1])));
        }
    }

    /** The disk has turned out to be empty or old, or the other hub may now have finals that it has denied. */
    void startOver() {
        isUnderWay = true;
        hasBegun = false;
        noteLack();
    }

    /** A wrong time may have left out windows that have ended. */
    void onTimeCorrected() {
        hasBegun = false;
    }

    boolean isUnderWay() {
        return isUnderWay;
    }

    void onCopyEnded(Copier.Outcome outcome) {
        unanswered.remove(new Wanted(outcome.topic(), outcome.window()));
    }

    void onHeldHours(Message.HeldHours hours) {
        if (heldHours.onHeard(hours)) {
            peersNewestEnd = hours.newestEnd();
            hasJustMet = true;
        }
    }

    /** Returns true once, when nothing is left to ask for. */
    boolean poll(Collection<Query> queries, long time, Now now) {
        heldHours.poll(now);
        if (links.hasPeersCatalog() && heldHours.isHeard()) {
            beginIfFinalsWereMissed(queries, time);
        }
        if (isUnderWay && (!hasBegun || (links.hasPeersCatalog() && !hasPeersQueries))) {
            begin(queries, time);
            hasPeersQueries = links.hasPeersCatalog();
        }
        if (walks.isEmpty() && links.hasPeersCatalog()) {
            heldHours.takeUnchecked().ifPresent(start -> walkHour(start, queries));
        }
        askAgain(now);
        walk(now);
        if (!isUnderWay) {
            return false;
        }
        if (links.peer().name().isEmpty() || hasNothingLeft(queries, now)) {
            finish();
            links.missedReports().onFinalsCopied();
            return true;
        }
        if (links.peer().isUp()) {
            noteLack();
        }
        return false;
    }

    /** This hub's clock may be years ahead, so the walks begin only a little after what the other hub or the sites have reached. */
    private void beginIfFinalsWereMissed(Collection<Query> queries, long time) {
        boolean isBehind = hasJustMet
                && !isUnderWay
                && queries.stream().anyMatch(query -> isLongBehind(query, Math.min(time, peersNewestEnd)));
        hasJustMet = false;
        if (links.missedReports().takeNeedOfCopying() || isBehind) {
            isUnderWay = true;
            hasPeersQueries = true;
            long reached = Math.max(0, Math.max(peersNewestEnd, links.time().sealed()));
            begin(queries, Math.min(time, reached + LONG_BEHIND_MILLIS));
        }
    }

    private void begin(Collection<Query> queries, long time) {
        hasBegun = true;
        walks.clear();
        unanswered.clear();
        heldHours.checkAllAgain();
        for (Query query : queries) {
            if (!query.definition().isLookBack()) {
                Series kept = query.keptWindows(sealedFor(query));
                // Unless an earlier try was cut short, the disk's own note of how far the query is final holds.
                walks.add(new Walk(query, isKnownToLack ? kept : kept.startingFrom(query.neededFrom()), time));
            }
        }
    }

    private void walkHour(long start, Collection<Query> queries) {
        for (Query query : queries) {
            if (keepsOlderWindows(query)) {
                long last = Math.min(start + Finals.HOUR_MILLIS - 1, pastRetentionBy(query));
                walks.add(new Walk(query, query.windows().endingAfter(start - 1), last));
            }
        }
    }

    private static boolean isLongBehind(Query query, long time) {
        return !query.definition().isLookBack()
                && query.windows().window(query.neededFrom()).end() + LONG_BEHIND_MILLIS < time;
    }

    private boolean hasNothingLeft(Collection<Query> queries, Now now) {
        return (hasPeersQueries || (!links.peer().isUp() && (!isKnownToLack || links.hasAllQueries(now))))
                && walks.isEmpty()
                && unanswered.isEmpty()
                && (heldHours.areAllTaken() || queries.stream().noneMatch(this::keepsOlderWindows));
    }

    /** Whether the query has windows that are past the retention, and is itself so new that their finals are kept. */
    private boolean keepsOlderWindows(Query query) {
        return !query.definition().isLookBack()
                && query.keepsAllAt(sealedFor(query))
                && query.firstWindow().end() <= pastRetentionBy(query);
    }

    private long pastRetentionBy(Query query) {
        return Math.max(sealedFor(query), query.definition().createdAt())
                - query.topic().finalsMillis();
    }

    /** A hub that hears no site has no seal, but the other hub tells it how far finals have expired. */
    private long sealedFor(Query query) {
        return Math.max(
                links.time().sealed(), links.time().expiredBy() + query.topic().finalsMillis());
    }

    private void askAgain(Now now) {
        unanswered.removeIf(wanted -> !copier.isCopying(wanted.topic, wanted.window)
                && (wanted.topic.queries().isEmpty() || isFinal(wanted)));
        unanswered.forEach(wanted -> copier.begin(wanted.topic, wanted.window, Copier.Urgency.BULK, now));
    }

    private void walk(Now now) {
        for (int looked = 0; looked < WINDOWS_AT_ONCE && !walks.isEmpty(); looked++) {
            Walk walk = walks.element();
            if (walk.isOver()) {
                walks.remove();
                continue;
            }
            var wanted = new Wanted(walk.query.topic(), walk.windows.window(walk.newest));
            if (!isFinal(wanted)) {
                if (!copier.hasRoom(Copier.Urgency.BULK)) {
                    return;
                }
                walk.query.holdFinal(wanted.window);
                copier.begin(wanted.topic, wanted.window, Copier.Urgency.BULK, now);
                unanswered.add(wanted);
            }
            walk.newest -= walk.windows.slide();
        }
    }

    private boolean isFinal(Wanted wanted) {
        return finals.has(wanted.topic.plan().fingerprint(), wanted.window);
    }

    private void noteLack() {
        if (!isKnownToLack) {
            isKnownToLack = true;
            store.write(List.of(new Store.Put(KEY, new byte[0])));
            store.sync();
        }
    }

    private void finish() {
        if (isKnownToLack) {
            LOG.info("This hub has no final answer left to copy from another");
        }
        store.write(List.of(new Store.Delete(KEY)));
        store.sync();
        isUnderWay = false;
        isKnownToLack = false;
        walks.clear();
        unanswered.clear();
    }
}
