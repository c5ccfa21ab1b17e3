package skycube.hub.answers.copying;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.answers.stored.ReaderFinalStore;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.links.LinkState;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.Retention;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.QueryDefinition;
import skycube.wire.Session;

/**
 * Copies the finals of queries over answers that only the other hub has. They may be all that is left of their sources. Whenever the hubs
 * meet, it goes through each one's windows, oldest first, and asks for a page of finals wherever one is missing. It does so again, ever more
 * rarely, while this hub lacks a final that it cannot make. The {@link FinalsCopier} answers the requests.
 */
final class ReaderFinalsCopier {
    private static final int WALKS_AT_ONCE = 32;

    /** Each is one read of the store, so they take some milliseconds of a turn together. */
    private static final int WINDOWS_AT_ONCE = 2_048;

    /** A session loses no message, but a hub whose queue is full drops requests. */
    private static final long SILENCE_MILLIS = 30_000;

    private static final long LEAST_PAUSE_MILLIS = 5_000;
    private static final long MOST_PAUSE_MILLIS = 3_600_000;

    /** The pause between two rounds is at least so many times as long as the last round took. */
    private static final int PAUSE_PER_ROUND = 10;

    private static final class Walk {
        final DefinitionPeriod reader;
        final long fingerprint;
        final long firstKept;

        /** The start of the next window to look at. */
        long next;

        @Nullable
        Span asked;

        Walk(DefinitionPeriod reader, long fingerprint, long firstKept) {
            this.reader = reader;
            this.fingerprint = fingerprint;
            this.firstKept = firstKept;
            next = firstKept;
        }
    }

    private final ReaderFinalStore finals;
    private final ReaderProgressStore readers;
    private final LinkState links;
    private final FinalMessageSplitter splitter = new FinalMessageSplitter();
    private final Deque<Walk> waiting = new ArrayDeque<>();
    private final List<Walk> active = new ArrayList<>();
    private @Nullable Session begunOn;
    private boolean hasCaughtUp;
    private long heardAt;
    private long begunAt;
    private long busyAt;
    private long pauseMillis;
    private long seenLacking;
    private int looksLeft;

    ReaderFinalsCopier(ReaderFinalStore finals, ReaderProgressStore readers, LinkState links) {
        this.finals = finals;
        this.readers = readers;
        this.links = links;
    }

    /** Whether this hub has yet to make or copy a final that may have been on a disk which it has lost. */
    boolean mayLackLostFinals() {
        long lostAt = links.membership().diskLosses().atThisHub();
        return readers.isOn()
                && readers.readers().stream()
                        .anyMatch(reader -> readers.storedBefore(reader.definition())
                                < Math.min(
                                        reader.until(),
                                        reader.definition()
                                                .windows()
                                                .endingAfter(lostAt)
                                                .first()));
    }

    /** Whether it has copied what the other hub had when that session began. */
    boolean hasCaughtUpOn(Session session) {
        return !readers.isOn() || readers.readers().isEmpty() || (hasCaughtUp && begunOn == session);
    }

    void onPart(FinalPart piece, Now now) {
        heardAt = now.elapsed();
        splitter.join(piece).ifPresent(page -> {
            for (Walk walk : active) {
                if (walk.fingerprint == piece.plan() && piece.window().equals(walk.asked)) {
                    long next = page.length == 0
                            ? ReaderFinalStore.NO_MORE
                            : finals.adoptPage(walk.fingerprint, piece.window(), page, walk.reader::has);
                    walk.next = Math.max(walk.next + 1, next);
                    walk.asked = null;
                }
            }
        });
    }

    void poll(Now now) {
        Session meeting =
                readers.isOn() && links.hasPeersCatalog() ? links.peer().session() : null;
        if (meeting != begunOn) {
            begunOn = meeting;
            hasCaughtUp = false;
            pauseMillis = LEAST_PAUSE_MILLIS;
            begin(_ -> meeting != null, now);
        } else if (meeting != null && isIdle() && isRoundDue(now)) {
            pauseMillis = Math.min(MOST_PAUSE_MILLIS, 2 * pauseMillis);
            begin(reader -> readers.storedBefore(reader) < readers.madeBefore(reader), now);
        }
        if (!isIdle()) {
            walk(now);
        }
        hasCaughtUp |= isIdle();
    }

    private boolean isIdle() {
        return active.isEmpty() && waiting.isEmpty();
    }

    private boolean isRoundDue(Now now) {
        if (seenLacking != readers.timesLacking()) {
            seenLacking = readers.timesLacking();
            pauseMillis = LEAST_PAUSE_MILLIS;
        }
        return now.since(busyAt)
                >= Math.max(pauseMillis, Math.min(MOST_PAUSE_MILLIS, PAUSE_PER_ROUND * (busyAt - begunAt)));
    }

    private void begin(Predicate<QueryDefinition> mayLack, Now now) {
        active.clear();
        waiting.clear();
        begunAt = now.elapsed();
        busyAt = begunAt;
        var retention = new Retention(
                links.sites().fleet().finalsMillis(),
                links.sites().time().expiredBy(),
                links.sites().time().sealed());
        Map<Long, Long> holds = readers.holdsOnSources();
        for (DefinitionPeriod reader : readers.readers()) {
            if (mayLack.test(reader.definition())) {
                waiting.add(new Walk(
                        reader,
                        readers.fingerprintOf(reader.definition()),
                        ReaderProgressStore.neededWindows(reader, retention, holds)
                                .first()));
            }
        }
    }

    private void walk(Now now) {
        busyAt = now.elapsed();
        while (active.size() < WALKS_AT_ONCE && !waiting.isEmpty()) {
            active.add(waiting.remove());
        }
        if (now.since(heardAt) > SILENCE_MILLIS) {
            active.forEach(walk -> walk.asked = null);
        }
        looksLeft = WINDOWS_AT_ONCE;
        active.removeIf(walk -> walk.asked == null && !goOn(walk, now));
    }

    /** Returns false once the walk is over. */
    private boolean goOn(Walk walk, Now now) {
        QueryDefinition reader = walk.reader.definition();
        long stored = readers.storedBefore(reader);
        stored = firstMissingFrom(Math.max(stored, walk.firstKept), walk);
        readers.noteStored(reader, stored);
        if (walk.next < walk.reader.until()) {
            walk.next = firstMissingFrom(Math.max(walk.next, stored), walk);
        }
        if (looksLeft > 0 && walk.next < walk.reader.until()) {
            walk.asked = reader.windows().window(walk.next);
            heardAt = now.elapsed();
            links.peer().send(new FinalWanted(walk.fingerprint, walk.asked, ReaderFinalStore.PAGE_PART), now);
        }
        return looksLeft <= 0 || walk.asked != null;
    }

    /** It stops early when the turn's reads are used up. */
    private long firstMissingFrom(long from, Walk walk) {
        WindowSeries windows = walk.reader.definition().windows().startingFrom(from);
        long start = windows.first();
        while (start < walk.reader.until() && looksLeft-- > 0 && finals.has(walk.fingerprint, windows.window(start))) {
            start += windows.slide();
        }
        return start;
    }
}
