package skycube.hub.answers.copying;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.links.LinkState;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.CopyMessage;
import skycube.wire.Session;

/**
 * Copies the final answers that only the other hub has. Whenever the hubs meet, this one goes through each query's windows that
 * it does not know to be final, newest first, and has the {@link FinalsCopier} ask for them. It opens no window, so it needs no site,
 * and little memory. Before that, the {@link ArchiveCopier} fetches what it can in bulk. It also copies the finals in the hours that the {@link OldFinalsExchange} names, and
 * waits for the {@link ReaderFinalsCopier}.
 *
 * <p>A hub that has a reason to suspect such finals goes on without the other, until it has made or copied them all.
 *
 * <pre>
 * 'R'     there is such a reason. The value is empty if this hub is known to have lost finals, and else one byte
 * 'g'     a window was given up; the value is the claimant of the hub that was asked for it last
 * </pre>
 */
public final class FinalsRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FinalsRecovery.class);
    private static final byte[] KEY = StoreTable.FINALS_RECOVERY.prefix();
    private static final byte[] LOST_KEY = StoreTable.LOST_FINALS.prefix();

    /** Each is one read of the store, so they take some milliseconds of a turn together. */
    private static final int WINDOWS_AT_ONCE = 2_048;

    private record Wanted(SharedPlan sharedPlan, Span window) {}

    /** The windows of one query that have yet to be looked at: from the first of the series, up to {@code newest}. */
    private static final class Walk {
        final LiveQueryState query;
        final WindowSeries windows;
        long newest;

        Walk(LiveQueryState query, WindowSeries windows, long time) {
            this.query = query;
            this.windows = windows;
            newest = query.lastEndedBy(time);
        }

        boolean isOver() {
            return newest < windows.first() || !query.sharedPlan().queries().contains(query);
        }
    }

    private final Store store;
    private final FinalAnswerStore finals;
    private final FinalsCopier copier;
    private final ArchiveCopier archives;
    private final ReaderFinalsCopier readers;
    private final LinkState links;
    private final Deque<Walk> walks = new ArrayDeque<>();
    private final Set<Wanted> unanswered = new LinkedHashSet<>();
    private final OldFinalsExchange oldFinals;

    /**
     * Whether finals may be missing: the disk may be old, the hub was long away, or the other hub had a final that this
     * one lacked.
     */
    private boolean hasReason;
    /** If so, the windows that this hub has given up are asked for too. */
    private boolean isKnownToLack;

    /** Whether the disk may be empty or old, and the walks have yet to end since that was found. Any thread may read it. */
    private volatile boolean isRefilling;

    private boolean hasBegun;
    private boolean isUnfinished;
    private byte[] peersClaimant = {};
    /** The session with the other hub that the present or last walks are for. Null if they began without one. */
    private @Nullable Session begunOn;

    /** The last session for which the walks have ended. */
    private @Nullable Session finishedOn;

    FinalsRecovery(
            Store store,
            FinalAnswerStore finals,
            FinalsCopier copier,
            ArchiveCopier archives,
            ReaderFinalsCopier readers,
            LinkState links) {
        this.readers = readers;
        this.archives = archives;
        this.store = store;
        this.finals = finals;
        this.copier = copier;
        this.links = links;
        oldFinals = new OldFinalsExchange(finals, links.peer());
        byte[] note = store.get(KEY);
        isKnownToLack = note != null && note.length == 0;
        isRefilling = isKnownToLack || !store.isKnownCurrent();
        if (links.membership().absenceDetector().wasLong() || note != null || !store.isKnownCurrent()) {
            noteReason();
        }
    }

    public void onDiskFoundOld() {
        isRefilling = true;
        startOver();
    }

    /** The other hub may have run on a wrong folder, and now be back on its own, with finals that it has denied. */
    public void onPeersClaimant(long claimant) {
        byte[] denier = store.get(LOST_KEY);
        byte[] present = new ByteWriter().fixed(claimant).toArray();
        if (denier != null && !Arrays.equals(denier, present)) {
            startOver();
            store.write(List.of(new Store.Put(LOST_KEY, present)));
        }
        peersClaimant = present;
    }

    /** Neither hub has a final that may have been shown. The caller syncs the note. */
    public void onFinalsMissing() {
        store.write(List.of(new Store.Put(LOST_KEY, peersClaimant)));
    }

    /** Whether this hub lacks, or may lack, finals that it once had. Any thread may ask. */
    public boolean isRefilling() {
        return isRefilling;
    }

    private void startOver() {
        hasBegun = false;
        isKnownToLack = true;
        noteReason();
        store.sync();
    }

    /** A wrong time may have left out windows that have ended. */
    public void onTimeCorrected() {
        hasBegun = false;
    }

    public boolean isUnderWay() {
        // A hub that is still catching up has not been polled.
        return hasReason || isUnfinished || links.membership().absenceDetector().wasLong();
    }

    /** Whether the other hub is being asked for every window that this one has missed. */
    public boolean isAskingForAll() {
        return isUnfinished && begunOn != null && begunOn == links.peer().session() && !walks.isEmpty();
    }

    /** Whether this hub hears the other, and has copied the finals that only that one had when they met. */
    public boolean hasCaughtUpWithPeer() {
        return finishedOn != null && finishedOn == links.peer().session();
    }

    void onCopyEnded(FinalsCopier.Outcome outcome) {
        boolean wasWanted = unanswered.remove(new Wanted(outcome.sharedPlan(), outcome.window()));
        if ((wasWanted || archives.isUnderWay()) && outcome.isCopied() && isUnfinished && !hasReason) {
            noteReason();
        }
    }

    void onHeldHours(CopyMessage.HeldHours hours) {
        oldFinals.onHeard(hours);
    }

    public void poll(Collection<LiveQueryState> queries, long time, Now now) {
        oldFinals.poll(now);
        if (links.membership().absenceDetector().wasLong()) {
            hasBegun = false;
            noteReason();
            links.membership().absenceDetector().forget();
        }
        Session meeting =
                links.hasPeersCatalog() && oldFinals.isHeard() ? links.peer().session() : null;
        if (meeting == null && !hasReason) {
            dropWalks();
        } else if (!hasBegun || (meeting != null && meeting != begunOn)) {
            begin(meeting, queries, meeting == null ? time : peersNewestEnd(now));
        }
        if (walks.isEmpty() && meeting != null) {
            oldFinals.takeUnchecked().ifPresent(start -> walkHour(start, queries));
        }
        askAgain(now);
        if (!archives.isUnderWay()) {
            walk(now);
        }
        boolean isOnlyHub = links.peer().name().isEmpty();

        if (isUnfinished && (isOnlyHub || hasNothingLeft(queries, now))) {
            finish();
        }
    }

    /** This hub's clock may be years ahead, so the other's finals say where to begin. */
    private long peersNewestEnd(Now now) {
        return Math.min(oldFinals.newestEnd(), links.sites().time().latest(now));
    }

    private void begin(@Nullable Session meeting, Collection<LiveQueryState> queries, long time) {
        dropWalks();
        begunOn = meeting;
        hasBegun = true;
        isUnfinished = true;
        oldFinals.checkAllAgain();
        for (LiveQueryState query : queries) {
            if (!query.definition().isLookBack()) {
                WindowSeries kept = query.keptWindows(sealedFor(query));
                walks.add(new Walk(query, isKnownToLack ? kept : kept.startingFrom(query.neededFrom()), time));
                askForArchives(walks.getLast());
            }
        }
    }

    /** A hub that has missed less than an hour has missed no whole archive. */
    private void askForArchives(Walk walk) {
        WindowSeries windows = walk.windows;
        if (begunOn != null
                && !walk.isOver()
                && (isKnownToLack || walk.newest - windows.first() > FinalAnswerStore.HOUR_MILLIS)) {
            archives.add(walk.query.sharedPlan(), windows.window(windows.first()), windows.window(walk.newest));
        }
    }

    private void walkHour(long start, Collection<LiveQueryState> queries) {
        for (LiveQueryState query : queries) {
            if (keepsOlderWindows(query)) {
                long last = Math.min(start + FinalAnswerStore.HOUR_MILLIS - 1, pastRetentionBy(query));
                walks.add(new Walk(query, query.windows().endingAfter(start - 1), last));
            }
        }
    }

    private boolean hasNothingLeft(Collection<LiveQueryState> queries, Now now) {
        return walks.isEmpty()
                && unanswered.isEmpty()
                && (!oldFinals.hasUnchecked() || queries.stream().noneMatch(this::keepsOlderWindows))
                && (begunOn != null
                        ? readers.hasCaughtUpOn(begunOn)
                        : !links.peer().isUp() && knowsWhatItLacks(queries, now));
    }

    /**
     * Whether the hub can tell without the other which finals it lacks. After a mere reboot nothing shows that the
     * other has more queries, or finals that were made on a read.
     */
    private boolean knowsWhatItLacks(Collection<LiveQueryState> queries, Now now) {
        return !isKnownToLack
                || (links.hasAllQueries(now)
                        && !readers.mayLackLostFinals()
                        && queries.stream().noneMatch(this::keepsOlderWindows));
    }

    /** Whether the query has windows that are past the retention, and is itself so new that their finals are kept. */
    private boolean keepsOlderWindows(LiveQueryState query) {
        return !query.definition().isLookBack()
                && query.keepsAllAt(sealedFor(query))
                && query.firstWindow().end() <= pastRetentionBy(query);
    }

    private long pastRetentionBy(LiveQueryState query) {
        return Math.max(sealedFor(query), query.definition().createdAt()) - query.keptMillis();
    }

    /** A hub that hears no site has no seal, but the other hub tells it how far finals have expired. */
    private long sealedFor(LiveQueryState query) {
        return Math.max(
                links.sites().time().sealed(),
                links.sites().time().expiredBy() + query.sharedPlan().finalsMillis());
    }

    private void askAgain(Now now) {
        unanswered.removeIf(wanted -> !copier.isCopying(wanted.sharedPlan, wanted.window)
                && (wanted.sharedPlan.queries().isEmpty() || isFinal(wanted)));
        unanswered.forEach(wanted -> copier.begin(wanted.sharedPlan, wanted.window, FinalsCopier.Urgency.BULK, now));
    }

    private void walk(Now now) {
        for (int looked = 0; looked < WINDOWS_AT_ONCE && !walks.isEmpty(); looked++) {
            Walk walk = walks.element();
            if (walk.isOver()) {
                walks.remove();
                continue;
            }
            var wanted = new Wanted(walk.query.sharedPlan(), walk.windows.window(walk.newest));
            if (!isFinal(wanted)) {
                if (!copier.hasRoom(FinalsCopier.Urgency.BULK)) {
                    return;
                }
                walk.query.holdFinal(wanted.window);
                copier.begin(wanted.sharedPlan, wanted.window, FinalsCopier.Urgency.BULK, now);
                unanswered.add(wanted);
            }
            walk.newest -= walk.windows.slide();
        }
    }

    private boolean isFinal(Wanted wanted) {
        return finals.has(wanted.sharedPlan.plan().fingerprint(), wanted.window);
    }

    private void noteReason() {
        hasReason = true;
        store.write(List.of(new Store.Put(KEY, new byte[isKnownToLack ? 0 : 1])));
    }

    private void finish() {
        if (isKnownToLack) {
            LOG.info("This hub has no final answer left to copy from another");
        }
        if (hasReason) {
            store.write(List.of(new Store.Delete(KEY)));
            store.sync();
        }
        finishedOn = begunOn;
        hasReason = false;
        isKnownToLack = false;
        isRefilling = false;
        dropWalks();
    }

    private void dropWalks() {
        isUnfinished = false;
        archives.abandonAll();
        walks.clear();
        unanswered.clear();
    }
}
