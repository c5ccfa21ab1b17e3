package skycube.hub.answers.policy;

import java.util.List;
import java.util.Optional;
import skycube.cube.Span;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FleetSite;
import skycube.wire.vote.FinalsFrontier;

/**
 * Decides about the windows that a write-off or an accepted loss has changed after they ended. One that was final keeps that
 * answer. So it is made anew only once every hub that has claimed it has said, under the present fleet, that it has no final of it.
 * If a claimant is gone, and the other hub has no copy, the answer is lost.
 *
 * @param claimant the number under which this hub claims
 * @param peer what the other hub has last said of itself
 * @param diskLostAt when either hub may last have lost what only its disk held
 */
public record ChangedWindowPolicy(
        Fleet fleet, long fleetDigest, long claimant, Optional<FleetMessage.HubState> peer, long diskLostAt) {
    /** Whether the other hub has yet to say that it has no final of the window from an earlier version of the fleet. */
    public boolean awaitsPeer(WindowFacts window) {
        return fleet.hubs().size() > 1
                && window.inquiry().isRequired()
                && (window.inquiry().isUnsettled()
                        || peer.filter(state -> state.fleetDigest() == fleetDigest)
                                .isEmpty());
    }

    /** Whether the window may be made final under the present fleet. One of an earlier release has yet to be given its claims. */
    boolean isFree(WindowFacts window) {
        return !window.inquiry().isRequired()
                || (fleet.voting().isPresent() && !awaitsPeer(window) && !isClaimedByLostHub(window));
    }

    /** Whether the window is claimed by a lost hub, and the other hub has said that it has no copy. */
    public boolean isLost(WindowFacts window) {
        return !awaitsPeer(window) && isClaimedByLostHub(window);
    }

    /** Whether a hub that is gone, or has lost its disk, may have shown another final than the window would get now. */
    private boolean isClaimedByLostHub(WindowFacts window) {
        return window.inquiry().isRequired()
                && fleet.claims().byClaimant().entrySet().stream()
                        .anyMatch(claim -> !isPresent(claim.getKey()) && covers(claim.getValue(), window));
    }

    private boolean isPresent(long other) {
        return other == claimant
                || (fleet.hubs().size() > 1
                        && peer.filter(state -> state.claimant() == other).isPresent());
    }

    /** A claim names no query. But one that was added after the claimant had gone has had no final from it. */
    private boolean covers(FinalsFrontier frontier, WindowFacts facts) {
        Span window = facts.window();
        List<FleetSite> sites = facts.sites();
        return frontier.covers(
                        sites.stream()
                                .filter(site -> site.countsIn(window))
                                .map(FleetSite::name)
                                .toList(),
                        window.end())
                && sites.stream()
                        .anyMatch(site -> site.existsIn(window)
                                && site.wasChangedAfter(window)
                                && window.end() <= frontier.of(site.name()))
                && facts.wasAskedBefore(Math.max(frontier.end(), diskLostAt));
    }
}
