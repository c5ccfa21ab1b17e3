package skycube.hub.answers.copying;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.ReaderFinalStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.links.PeerHub;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.Fleet;
import skycube.wire.LogThrottle;
import skycube.wire.Session;

/**
 * Copies final answers from the other hub: those that this one missed while it was away or has lost with its disk. That
 * spares the sites' thin links, and still works once the sites have let the records go.
 *
 * <p>As many copies may be under way as the other hub has lately answered requests in a second and a few turns. So their number grows until
 * the link is full, however long a busy hub's turns are, and a new request then waits about that long behind the others. Followed
 * windows need not wait for that growth, since the 15 s run for them.
 *
 * <p>A copy is interrupted when its session ends, or the other hub makes no progress. Whoever wanted it asks again, and it goes on from the first part that it lacks.
 */
public final class FinalsCopier {
    private static final Logger LOG = LoggerFactory.getLogger(FinalsCopier.class);

    /** The part that has an answer's {@code DerivedResultStore}. It comes unasked before the heading, so that another DuckDB never computes them again. */
    private static final int DERIVED_PART = Integer.MAX_VALUE - 1;

    private static final int LEAST_AT_ONCE = 16;
    /** At a round trip of 300 ms, that is 6,800 small answers a second. */
    private static final int MOST_AT_ONCE = 4_096;

    private static final int FOLLOWED_AT_ONCE = 1_024;

    private static final long RATE_MILLIS = 1_000;

    /** A round trip takes up to two turns at each hub, and the other's are taken to be as long as this one's. */
    private static final long RATE_TURNS = 6;

    /** Its reply goes beside the relayed frames, while a larger one waits for spare room. */
    private static final int SMALL_PIECE_BYTES = 16 << 10;

    private static final long TIMEOUT_MILLIS = 5_000;

    /** All copies together ask so far ahead. That is 20 MB/s at a round trip of 100 ms, and under a second of a thin link. */
    private static final int BYTES_AHEAD = 2 << 20;

    private static final int MOST_PARTS_AHEAD = 256;

    private static final Comparator<Copy> OLDEST_FIRST =
            Comparator.<Copy, Span>comparing(copy -> copy.key.window).thenComparingLong(copy -> copy.key.plan);

    /** Each may have {@link #LEAST_AT_ONCE} more copies under way than the one before it. */
    public enum Urgency {
        BULK,
        OPEN_WINDOW,
        READER
    }

    /** @param isCopied whether the answer is now in {@link FinalAnswerStore}. If not, the other hub has none that counts. */
    record Outcome(SharedPlan sharedPlan, Span window, boolean isCopied) {}

    private record Key(long plan, Span window) {}

    private static final class Copy {
        final SharedPlan sharedPlan;
        final Key key;
        byte[] heading = {};

        /** The part that comes next, and the first that has not been asked for. */
        int part;

        int unaskedPart;
        long askedAt;

        Copy(SharedPlan sharedPlan, Span window) {
            this.sharedPlan = sharedPlan;
            key = new Key(sharedPlan.plan().fingerprint(), window);
        }
    }

    private final FinalAnswerStore finals;
    private final PeerHub peer;
    private final Map<Key, Copy> copies = new HashMap<>();
    /** Those of the copies that have had their last reply. One without a heading was denied. */
    private final List<Copy> ended = new ArrayList<>();

    private final Deque<Long> replyTimes = new ArrayDeque<>();
    private final Deque<FinalWanted> wanted = new ArrayDeque<>();
    private final Deque<FinalPart> unsent = new ArrayDeque<>();
    private final FinalMessageSplitter splitter = new FinalMessageSplitter();
    private final LogThrottle refusals = new LogThrottle();

    private final ProgressTimer progress = new ProgressTimer(TIMEOUT_MILLIS);
    private final InterruptedCopies interrupted;
    private long fleetVersion;
    private long polledAt = Long.MAX_VALUE;
    private @Nullable Session session;
    /** When the request was sent that was answered last. Replies come in the order of their requests. */
    private long answeredUpTo = Now.LONG_AGO;

    FinalsCopier(FinalAnswerStore finals, PeerHub peer) {
        this.finals = finals;
        this.peer = peer;
        interrupted = new InterruptedCopies(finals);
    }

    /** What the other hub says of an earlier version is of no use, so copies under way begin again. */
    void onFleet(Fleet fleet) {
        fleetVersion = fleet.version();
        abandonAll();
    }

    public void abandonAll() {
        copies.clear();
        ended.clear();
        interrupted.clear();
    }

    /** What the other hub has denied so far no longer counts, but the parts that it has sent do. */
    public void interruptAll() {
        interrupt(_ -> true);
        ended.clear();
    }

    /** Returns false if it is busy, or there is no other hub to ask. */
    public boolean begin(SharedPlan sharedPlan, Span window, Urgency urgency, Now now) {
        followSession();
        boolean hasRoom =
                hasRoom(urgency) || (peer.isUp() && copies.size() < FOLLOWED_AT_ONCE && sharedPlan.isFollowed(window));
        if (!hasRoom || isCopying(sharedPlan, window)) {
            return false;
        }
        var copy = new Copy(sharedPlan, window);
        copies.put(copy.key, copy);
        askThrough(0, copy, now);
        return true;
    }

    boolean hasRoom(Urgency urgency) {
        return peer.isUp()
                && copies.size() < Math.max(LEAST_AT_ONCE, replyTimes.size()) + urgency.ordinal() * LEAST_AT_ONCE;
    }

    public boolean isCopying(SharedPlan sharedPlan, Span window) {
        return !copies.isEmpty() && copies.containsKey(new Key(sharedPlan.plan().fingerprint(), window));
    }

    void onWanted(FinalWanted request) {
        followSession();
        if (wanted.size() < 2 * MOST_AT_ONCE) {
            wanted.add(request);
        }
    }

    void onPart(FinalPart piece, Now now) {
        progress.onProgress();
        Optional<byte[]> whole = splitter.join(piece);
        Copy copy = copies.get(new Key(piece.plan(), piece.window()));
        if (copy != null && copy.part == piece.part()) {
            noteReply(copy, now);
            whole.ifPresent(bytes -> onWholePart(copy, bytes, now));
        } else if (copy != null && piece.part() == DERIVED_PART && !finals.has(piece.plan(), piece.window())) {
            noteReply(copy, now);
            whole.ifPresent(bytes -> finals.derived().adopt(piece.plan(), piece.window(), bytes));
        }
    }

    private void onWholePart(Copy copy, byte[] bytes, Now now) {
        if (finals.has(copy.key.plan, copy.key.window)) {
            copies.remove(copy.key); // This hub has made it meanwhile, and a final answer is never written over.
            return;
        }
        if (bytes.length > 0 && isBeingAssembled(copy.sharedPlan, copy.key.window)) {
            return;
        }
        boolean isHeading = copy.part == 0 && bytes.length > 0;
        if (isHeading && FinalAnswerStore.fleetVersionOf(bytes) > fleetVersion) {
            return; // The copy times out, and is tried again when this hub has that version too.
        }
        if (bytes.length == 0 || (isHeading && !fitsFleet(copy, bytes, now))) {
            copy.heading = new byte[0];
            end(copy);
            return;
        }
        if (isHeading) {
            copy.heading = bytes;
            copy.part = interrupted.takeNextPart(copy.sharedPlan, copy.key.window, bytes);
            copy.unaskedPart = copy.part;
        } else {
            finals.putPart(copy.key.plan, copy.key.window, copy.part++, bytes);
        }
        if (copy.part <= FinalAnswerStore.partsAfter(copy.heading)) {
            int ahead = Math.min(MOST_PARTS_AHEAD, BYTES_AHEAD / bytes.length) / copies.size();
            askThrough(
                    Math.min(copy.part + (isHeading ? 0 : ahead), FinalAnswerStore.partsAfter(copy.heading)),
                    copy,
                    now);
        } else {
            end(copy);
        }
    }

    /** Answers the other hub's requests, and returns what has come of this hub's since the last call. */
    List<Outcome> poll(Now now) {
        List<Outcome> outcomes = storeEnded();
        copies.values()
                .removeIf(copy -> copy.sharedPlan.queries().isEmpty()
                        || (copy.part > 0 && isBeingAssembled(copy.sharedPlan, copy.key.window)));
        followSession();
        boolean hasTimedOut = progress.poll(!copies.isEmpty(), now);
        interrupt(copy -> hasTimedOut || isPassedOver(copy, now));
        interrupted.forgetOutdated();
        long rateMillis = RATE_MILLIS + RATE_TURNS * Math.clamp(now.since(polledAt), 0, TIMEOUT_MILLIS);
        polledAt = now.elapsed();
        replyTimes.removeIf(time -> now.since(time) > rateMillis);
        serveRequests(now);
        return outcomes;
    }

    private void serveRequests(Now now) {
        while (!(unsent.isEmpty() && wanted.isEmpty()) && peer.hasRoomBesideFrames()) {
            if (unsent.isEmpty()) {
                queueReply(wanted.remove());
            }
            if (unsent.element().bytes().length > SMALL_PIECE_BYTES && !peer.hasSpareRoom()) {
                return;
            }
            FinalPart piece = unsent.remove();
            peer.offer(piece, piece.bytes().length, now);
        }
    }

    private void queueReply(FinalWanted request) {
        byte[] part = request.part() == ReaderFinalStore.PAGE_PART
                ? finals.derived().readers().exportPage(request.plan(), request.window())
                : finals.part(request.plan(), request.window(), request.part());
        if (request.part() == 0
                && part != null
                && finals.derived().export(request.plan(), request.window()) instanceof byte[] derived
                && derived.length > 0) {
            unsent.addAll(FinalMessageSplitter.split(
                    new FinalWanted(request.plan(), request.window(), DERIVED_PART), derived));
        }
        unsent.addAll(FinalMessageSplitter.split(request, Objects.requireNonNullElse(part, new byte[0])));
    }

    /** The headings are written last, and synced together before anything can read them. */
    private List<Outcome> storeEnded() {
        var outcomes = new ArrayList<Outcome>();
        for (Copy copy : ended) {
            copies.remove(copy.key);
            if (copy.heading.length > 0 && !finals.has(copy.key.plan, copy.key.window)) {
                finals.putCopiedHeading(copy.key.plan, copy.key.window, copy.heading);
                finals.derived().announce(copy.key.plan, copy.key.window);
            }
            outcomes.add(new Outcome(copy.sharedPlan, copy.key.window, copy.heading.length > 0));
        }
        ended.clear();
        if (outcomes.stream().anyMatch(Outcome::isCopied)) {
            finals.sync();
        }
        return outcomes;
    }

    private boolean fitsFleet(Copy copy, byte[] heading, Now now) {
        List<String> sites = FinalAnswerStore.sitesOf(heading);
        boolean fits = copy.sharedPlan.mayBeFinalWith(sites, copy.key.window);
        if (!fits && refusals.admits("another fleet", now)) {
            LOG.error(
                    "The other hub made a final answer for {} under another fleet, with the sites {}. It is not copied",
                    copy.key.window,
                    sites);
        }
        return fits;
    }

    /** An earlier version may have cut the other hub's answer into other parts, which must not mix with this hub's own. */
    static boolean isBeingAssembled(SharedPlan sharedPlan, Span window) {
        return sharedPlan.pendingAnswers().get(window) instanceof PendingAnswer pending
                && pending.merge().isUnderWay();
    }

    /** Requests and replies go down with their session. */
    private void followSession() {
        if (session != peer.session()) {
            session = peer.session();
            interrupt(copy -> copy.part >= 0);
            progress.onProgress();
            wanted.clear();
            unsent.clear();
        }
    }

    private void interrupt(Predicate<Copy> isMeant) {
        for (Copy copy :
                copies.values().stream().filter(isMeant).sorted(OLDEST_FIRST).toList()) {
            copies.remove(copy.key);
            interrupted.add(copy.sharedPlan, copy.key.window, copy.heading, copy.part);
        }
    }

    /** A request that only waits its turn behind others is not lost. */
    private boolean isPassedOver(Copy copy, Now now) {
        return now.since(copy.askedAt) > TIMEOUT_MILLIS && copy.askedAt < answeredUpTo;
    }

    private void noteReply(Copy copy, Now now) {
        answeredUpTo = copy.askedAt;
        if (replyTimes.size() < MOST_AT_ONCE) {
            replyTimes.add(now.elapsed());
        }
    }

    private void end(Copy copy) {
        copy.part = -1; // No further reply matches it.
        ended.add(copy);
    }

    private void askThrough(int lastPart, Copy copy, Now now) {
        copy.askedAt = now.elapsed();
        while (copy.unaskedPart <= lastPart) {
            peer.send(new FinalWanted(copy.key.plan, copy.key.window, copy.unaskedPart++), now);
        }
    }
}
