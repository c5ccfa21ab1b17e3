package skycube.hub.answers.copying;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.stored.ArchiveTransfer;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.links.PeerHub;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.Feature;
import skycube.wire.Fleet;

/**
 * Copies whole archives of finals from the other hub. It only saves time: the {@link FinalsRecovery} afterwards asks for each window that is
 * still missing, so whatever is refused here is simply dropped. Requests that get no reply are repeated for as long as the other hub is up.
 *
 * <p>A request is a {@link FinalWanted} whose window is an hour. Its part is {@link #SITE_LISTS}, or one of the next for a plan's archives.
 */
final class ArchiveCopier {
    private static final int SITE_LISTS = 1 << 30;
    private static final int FIRST_ARCHIVE = SITE_LISTS + 1;
    private static final int MOST_ARCHIVES_IN_AN_HOUR = 1 << 20;

    private static final int MOST_AT_ONCE = 256;
    private static final int BYTES_AHEAD = 8 << 20;
    private static final long TIMEOUT_MILLIS = 10_000;

    /** Reading or checking so many archives takes some milliseconds of a turn. */
    private static final int WORK_AT_ONCE = 4;

    /** A plan's hours that have yet to be asked for, newest first. */
    private record Hours(SharedPlan sharedPlan, long oldest, long newest) {}

    private final FinalAnswerStore finals;
    private final ArchiveTransfer transfer;
    private final PeerHub peer;
    private final FinalMessageSplitter splitter = new FinalMessageSplitter();

    private final Deque<Hours> unasked = new ArrayDeque<>();
    private final Set<Long> hoursWithLists = new HashSet<>();
    private final Map<FinalWanted, SharedPlan> asked = new LinkedHashMap<>();
    private final Deque<Map.Entry<FinalWanted, byte[]>> arrived = new ArrayDeque<>();

    private final SequencedSet<FinalWanted> wanted = new LinkedHashSet<>();
    private final Deque<FinalPart> unsent = new ArrayDeque<>();

    private final ProgressTimer progress = new ProgressTimer(TIMEOUT_MILLIS);
    private boolean isOn;
    private long fleetVersion;
    private int atOnce = 2;

    ArchiveCopier(FinalAnswerStore finals, ArchiveTransfer transfer, PeerHub peer) {
        this.finals = finals;
        this.transfer = transfer;
        this.peer = peer;
    }

    static boolean isOfArchives(int part) {
        return part >= SITE_LISTS && part < FIRST_ARCHIVE + MOST_ARCHIVES_IN_AN_HOUR;
    }

    void onFleet(Fleet fleet) {
        isOn = Feature.ARCHIVED_FINALS.isOnIn(fleet);
        fleetVersion = fleet.version();
    }

    /** Asks for the archives of the hours from that of the first window's end to that of the last's. */
    void add(SharedPlan sharedPlan, Span first, Span last) {
        if (isOn && first.end() <= last.end()) {
            unasked.add(new Hours(sharedPlan, hourOf(first.end()), hourOf(last.end())));
        }
    }

    boolean isUnderWay() {
        return !unasked.isEmpty() || !asked.isEmpty();
    }

    void abandonAll() {
        unasked.clear();
        asked.clear();
        arrived.clear();
        hoursWithLists.clear();
    }

    void onWanted(FinalWanted request) {
        if (wanted.size() < 4 * MOST_AT_ONCE) {
            wanted.add(request);
        }
    }

    void onPart(FinalPart piece) {
        progress.onProgress();
        splitter.join(piece).ifPresent(bytes -> {
            var request = new FinalWanted(piece.plan(), piece.window(), piece.part());
            if (asked.containsKey(request)) {
                arrived.add(Map.entry(request, bytes));
            }
        });
    }

    /** Answers the other hub's requests, sends this one's, and returns the windows that have been gained. They are synced. */
    List<FinalsCopier.Outcome> poll(Now now) {
        var gained = new ArrayList<FinalsCopier.Outcome>();
        for (int done = 0; done < WORK_AT_ONCE && !arrived.isEmpty(); done++) {
            var reply = arrived.remove();
            if (asked.remove(reply.getKey()) instanceof SharedPlan sharedPlan && reply.getValue().length > 0) {
                adoptIfSound(reply.getKey(), sharedPlan, reply.getValue(), now)
                        .forEach(window -> gained.add(new FinalsCopier.Outcome(sharedPlan, window, true)));
            }
            atOnce = Math.clamp(BYTES_AHEAD / (1L + reply.getValue().length), 2, Math.min(MOST_AT_ONCE, atOnce + 1));
        }
        if (!gained.isEmpty()) {
            finals.sync();
        }
        if (!peer.isUp()) {
            abandonAll();
        }
        if (progress.poll(!asked.isEmpty() && arrived.isEmpty(), now)) {
            asked.keySet().forEach(request -> peer.send(request, now));
        }
        while (!unasked.isEmpty() && asked.size() < atOnce) {
            askForNextHour(now);
        }
        serveRequests(now);
        return gained;
    }

    private List<Span> adoptIfSound(FinalWanted request, SharedPlan sharedPlan, byte[] bytes, Now now) {
        try {
            return adopt(request, sharedPlan, bytes, now);
        } catch (CorruptException _) {
            // Its windows are copied singly instead. Damage in this hub's own store is reported by the store.
            return List.of();
        }
    }

    private List<Span> adopt(FinalWanted request, SharedPlan sharedPlan, byte[] bytes, Now now) {
        long hour = hourOf(request.window().start());
        if (request.part() == SITE_LISTS) {
            transfer.adoptSiteLists(hour, bytes);
            return List.of();
        }
        ArchiveTransfer.Adoption adoption =
                transfer.adopt(hour, request.plan(), bytes, (window, heading) -> isWanted(sharedPlan, window, heading));
        for (Span window : adoption.windows()) {
            sharedPlan.queries().stream().filter(query -> query.has(window)).forEach(query -> query.holdFinal(window));
            finals.derived().announce(request.plan(), window);
        }
        if (adoption.hasNext()) {
            ask(new FinalWanted(request.plan(), request.window(), request.part() + 1), sharedPlan, now);
        }
        return adoption.windows();
    }

    /** The tests that the {@link FinalsCopier} makes of a single final. */
    private boolean isWanted(SharedPlan sharedPlan, Span window, byte[] heading) {
        return sharedPlan.queries().stream().anyMatch(query -> owns(query, window))
                && !FinalsCopier.isBeingAssembled(sharedPlan, window)
                && FinalAnswerStore.fleetVersionOf(heading) <= fleetVersion
                && sharedPlan.mayBeFinalWith(FinalAnswerStore.sitesOf(heading), window);
    }

    private static boolean owns(LiveQueryState query, Span window) {
        return !query.definition().isLookBack() && query.has(window);
    }

    private void askForNextHour(Now now) {
        Hours hours = unasked.remove();
        if (hours.newest > hours.oldest) {
            unasked.addFirst(new Hours(hours.sharedPlan, hours.oldest, hours.newest - 1));
        }
        var hour = new Span(
                hours.newest * FinalAnswerStore.HOUR_MILLIS, (hours.newest + 1) * FinalAnswerStore.HOUR_MILLIS);
        if (hoursWithLists.add(hours.newest)) {
            ask(new FinalWanted(0, hour, SITE_LISTS), hours.sharedPlan, now);
        }
        long plan = hours.sharedPlan.plan().fingerprint();
        ask(new FinalWanted(plan, hour, FIRST_ARCHIVE + transfer.count(hours.newest, plan)), hours.sharedPlan, now);
    }

    private void ask(FinalWanted request, SharedPlan sharedPlan, Now now) {
        if (asked.put(request, sharedPlan) == null) {
            peer.send(request, now);
        }
    }

    private void serveRequests(Now now) {
        if (!peer.isUp()) {
            wanted.clear();
            unsent.clear();
        }
        for (int done = 0;
                done < WORK_AT_ONCE && !(unsent.isEmpty() && wanted.isEmpty()) && peer.hasSpareRoom();
                done++) {
            if (unsent.isEmpty()) {
                FinalWanted request = wanted.removeFirst();
                long hour = hourOf(request.window().start());
                unsent.addAll(FinalMessageSplitter.split(
                        request,
                        request.part() == SITE_LISTS
                                ? transfer.exportSiteLists(hour)
                                : transfer.export(hour, request.plan(), request.part() - FIRST_ARCHIVE)));
            }
            FinalPart piece = unsent.remove();
            peer.offer(piece, piece.bytes().length, now);
        }
    }

    private static long hourOf(long time) {
        return Math.floorDiv(time, FinalAnswerStore.HOUR_MILLIS);
    }
}
