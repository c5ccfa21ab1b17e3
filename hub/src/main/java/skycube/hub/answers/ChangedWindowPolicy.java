package skycube.hub.answers;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.claims.SentClaims;
import skycube.hub.links.HubDiskLossTimes;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage.HubState;
import skycube.wire.FleetSite;
import skycube.wire.vote.FinalsFrontier;

/**
 * Decides about the windows that a write-off or an accepted loss has changed after they ended. One that was final keeps that
 * answer. So it is made anew only once every hub that has claimed it has said, under the present fleet, that it has no final of it.
 * If a claimant is gone, and the other hub has no copy, the answer is lost.
 */
final class ChangedWindowPolicy {
    private final FinalAnswerStore finals;
    private final SentClaims sent;
    private final HubDiskLossTimes diskLosses;
    private Fleet fleet;
    private long fleetDigest;
    private Optional<HubState> peer = Optional.empty();
    private boolean hasUnsyncedNotes;

    ChangedWindowPolicy(Fleet fleet, FinalAnswerStore finals, SentClaims sent, HubDiskLossTimes diskLosses) {
        this.fleet = fleet;
        this.finals = finals;
        this.sent = sent;
        this.diskLosses = diskLosses;
    }

    void onFleet(Fleet next) {
        fleet = next;
        fleetDigest = next.digest();
    }

    /** Returns whether what the other hub has said of its finals no longer counts. */
    boolean onPeersState(HubState state) {
        boolean isNews = peer.filter(
                        last -> last.claimant() == state.claimant() && last.fleetDigest() == state.fleetDigest())
                .isEmpty();
        peer = Optional.of(state);
        return isNews;
    }

    /** Whether the other hub has yet to say that it has no final of the window from an earlier version of the fleet. */
    private boolean awaitsPeer(PendingAnswer pending) {
        return fleet.hubs().size() > 1
                && pending.inquiry().isRequired()
                && (pending.inquiry().isUnsettled()
                        || peer.filter(state -> state.fleetDigest() == fleetDigest)
                                .isEmpty());
    }

    /** Whether the window may be made final under the present fleet. One of an earlier release has yet to be given its claims. */
    boolean isFree(PendingAnswer pending) {
        return !pending.inquiry().isRequired()
                || (fleet.voting().isPresent() && !awaitsPeer(pending) && !isClaimedByLostHub(pending));
    }

    /** Whether a hub that is gone, or has lost its disk, may have shown another final than the window would get now. */
    private boolean isClaimedByLostHub(PendingAnswer pending) {
        return pending.inquiry().isRequired()
                && fleet.claims().byClaimant().entrySet().stream()
                        .anyMatch(claim -> !isPresent(claim.getKey()) && covers(claim.getValue(), pending));
    }

    /** Whether the window is claimed by a lost hub, and the other hub has said that it has no copy. */
    boolean isLost(PendingAnswer pending) {
        return !awaitsPeer(pending) && isClaimedByLostHub(pending);
    }

    /**
     * The sites whose new logs the next open answer must leave out. The other hub's final would be copied, and would regress from
     * an answer that had counted them. Once a window has counted them that is noted, so that a restart does not take them out again.
     * Call {@link #syncNotes} before the answer is shown.
     */
    List<FleetSite> sitesToLeaveOut(PendingAnswer pending) {
        List<FleetSite> sites = !pending.inquiry().isRequired()
                ? List.of()
                : pending.sharedPlan().sitesIn(pending.window()).stream()
                        .filter(site -> site.lostDataAfter(pending.window()))
                        .toList();
        if (sites.isEmpty()) {
            return sites;
        }
        long plan = pending.sharedPlan().plan().fingerprint();
        byte[] note = finals.note(plan, pending.window());
        if (awaitsPeer(pending)) {
            List<Long> counted = note == null ? List.of() : epochsIn(note);
            return sites.stream()
                    .filter(site -> !counted.contains(epochOf(site)))
                    .toList();
        }
        byte[] next = noteOf(sites);
        if (!Arrays.equals(note, next)) {
            finals.putNote(plan, pending.window(), next);
            hasUnsyncedNotes = true;
        }
        return List.of();
    }

    void syncNotes() {
        if (hasUnsyncedNotes) {
            hasUnsyncedNotes = false;
            finals.sync();
        }
    }

    private boolean isPresent(long claimant) {
        return claimant == sent.claimant()
                || (fleet.hubs().size() > 1
                        && peer.filter(state -> state.claimant() == claimant).isPresent());
    }

    /** A claim names no query. But one that was added after the claimant had gone has had no final from it. */
    private boolean covers(FinalsFrontier frontier, PendingAnswer pending) {
        Span window = pending.window();
        List<FleetSite> sites = pending.sharedPlan().sitesIn(window);
        return frontier.covers(pending.sharedPlan().sitesCountedIn(window), window.end())
                && sites.stream()
                        .anyMatch(site -> site.existsIn(window)
                                && site.wasChangedAfter(window)
                                && window.end() <= frontier.of(site.name()))
                && pending.sharedPlan().wasAskedBefore(window, Math.max(frontier.end(), diskLosses.atEitherHub()));
    }

    private static long epochOf(FleetSite site) {
        return site.losses().getLast().epoch();
    }

    private static byte[] noteOf(List<FleetSite> sites) {
        var out = new ByteWriter();
        return out.list(sites, site -> out.fixed(epochOf(site))).toArray();
    }

    private static List<Long> epochsIn(byte[] note) {
        var in = new ByteReader(note);
        return in.list(in::fixed);
    }
}
