package skycube.hub.answers;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import skycube.cube.Now;
import skycube.hub.answers.evaluating.RefinementScheduler;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.SiteReach;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.WindowBacklog;
import skycube.hub.model.SiteNumbers;
import skycube.wire.FreshnessBudget;

/**
 * Parks the windows that wait only for sites which cannot supply them, and wakes them when one of those sites can. A parked window
 * is nothing but its totals on the disk and its place in a {@link WindowBacklog}, so it is opened again exactly as after a start.
 * The plans take turns at a fixed number of places for woken windows, which bounds the heap and leaves live windows their share.
 */
final class BacklogScheduler {
    /** A window is parked this long after its end at the earliest. No batch that it lacks is then under the 15 s. */
    private static final long PARK_MILLIS = FreshnessBudget.LIMIT_MILLIS;

    /** The same for a site that is in reach and has no silent producer. Its seal is usually just about to come. */
    private static final long LATE_SEAL_MILLIS = 120_000;

    /** Each takes about a second of round trips, so this allows some thousands of finals a second. */
    private static final int PLACES = 4_096;

    /** A window gives up its place after this long, so that those which are stuck cannot hold up the other plans. */
    private static final long PLACE_MILLIS = 60_000;

    /** Each is a few reads of the store. */
    private static final int LOOKS_IN_ROUND = 512;

    private static final int MOST_LOOKS_IN_TURN = 16;

    private record Place(PendingAnswer pending, long takenAt) {}

    private final SiteNumbers numbers;
    private final SequencedSet<WindowBacklog> waiting = new LinkedHashSet<>();
    private final Deque<Place> places = new ArrayDeque<>();
    private long timesParked;

    BacklogScheduler(SiteNumbers numbers) {
        this.numbers = numbers;
    }

    /** How often a window has been parked since the hub started. */
    long timesParked() {
        return timesParked;
    }

    /**
     * Parks those of the plan's windows that may be, and queues the plan if it has some to wake.
     *
     * @param confirmedTime later windows may have been opened by a wrong clock. They stay open, which limits their number.
     */
    void visit(SharedPlan plan, long confirmedTime, SiteReach reach, HubKnowledge hub) {
        long endedBy = Math.min(hub.time(), confirmedTime) - PARK_MILLIS;
        List<PendingAnswer> stalled = plan.pendingAnswers().values().stream()
                .takeWhile(pending -> pending.window().end() <= endedBy)
                .filter(pending -> isStalled(pending, reach, hub))
                .toList();
        for (PendingAnswer pending : stalled) {
            pending.setWaking(false);
            if (!isNeededOpen(pending, reach, hub) && pending.park(reach)) {
                timesParked++;
            }
        }
        plan.backlogs().stream()
                .filter(backlog -> backlog.hasWindowToWake(reach))
                .forEach(waiting::add);
    }

    /**
     * Gives the free places to the plans in turn.
     *
     * @param areFinalsComing whether missed finals are being copied. A copy costs far less than an open window, so only followed plans go on.
     */
    void wake(SiteReach reach, boolean areFinalsComing, Now now) {
        places.removeIf(place -> !place.pending.isWaking() || now.since(place.takenAt) > PLACE_MILLIS);
        for (int looks = LOOKS_IN_ROUND; looks > 0 && places.size() < PLACES && !waiting.isEmpty(); looks--) {
            int share = Math.clamp(PLACES / waiting.size(), 1, MOST_LOOKS_IN_TURN);
            WindowBacklog backlog = waiting.removeFirst();
            if (areFinalsComing && !backlog.isFollowed()) {
                waiting.add(backlog);
                continue;
            }
            looks -= backlog.wake(share, reach, pending -> places.add(new Place(pending, now.elapsed())));
            if (backlog.hasWindowToWake(reach)) {
                waiting.add(backlog);
            }
        }
    }

    /** Whether nothing can be done for the window until a site returns or seals it. */
    private boolean isStalled(PendingAnswer pending, SiteReach reach, HubKnowledge hub) {
        BitSet awaited = pending.asks().sites();
        return !awaited.isEmpty()
                && pending.isAtRest()
                && reach.areAllUnable(awaited, pending.window())
                && !(hub.isOtherHubUp() && RefinementScheduler.needsOtherHub(pending, hub))
                && numbers.namesOf(reach.reachableAmong(awaited))
                        .noneMatch(pending.asks().bySite()::containsKey);
    }

    /** A site in reach goes on taking batches for a window that it has not sealed, and a stream must show each one's position. */
    private static boolean isNeededOpen(PendingAnswer pending, SiteReach reach, HubKnowledge hub) {
        BitSet unsealed = reach.reachableAmong(pending.asks().sites());
        return pending.answer().isRead(hub.now())
                || pending.missedFrames().isSharpened(hub.now())
                || (!unsealed.isEmpty() && pending.sharedPlan().isFollowedForPositions(pending.window()))
                || (hub.time() - pending.window().end() < LATE_SEAL_MILLIS
                        && !unsealed.stream().allMatch(reach::hasSilentProducers));
    }
}
