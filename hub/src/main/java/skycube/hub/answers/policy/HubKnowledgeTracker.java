package skycube.hub.answers.policy;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.claims.SentClaims;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteStandings;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;

/** Collects what the hub's other parts find out, and makes a {@link HubKnowledge} of it in each turn. */
public final class HubKnowledgeTracker {
    private final LinkState links;
    private final SentClaims claims;

    private HubKnowledge.FleetView fleet;
    private long fleetDigest;
    private Optional<FleetMessage.HubState> peersState = Optional.empty();
    private volatile HubAbsence absence = HubAbsence.AT_START;
    private long latestTime;
    private long endedBy = Long.MIN_VALUE;

    private @Nullable HubKnowledge current;

    public HubKnowledgeTracker(Fleet draft, LinkState links, SentClaims claims) {
        this.links = links;
        this.claims = claims;
        fleet = new HubKnowledge.FleetView(draft, List.of(), false, false);
    }

    public HubKnowledge beginTurn(long time, Now now) {
        return know(time, links.standings(now), now);
    }

    /**
     * Adds what takes too long to find out in every turn. Call it when the windows that have begun are open.
     *
     * @param windows all that are not final
     */
    public HubKnowledge beginRound(Stream<? extends WindowFacts> windows) {
        HubKnowledge hub = current();
        Now now = hub.now();
        latestTime = links.sites().latestTime(now);
        endedBy = hub.sites().active().stream().anyMatch(site -> site.site().isInServiceAt(latestTime))
                ? links.sites().sealedTime(now)
                : latestTime;
        absence = absence.reviewed(() -> windows.anyMatch(window -> ShowPolicy.lacksNewsOfAbsence(window, hub)), now);
        return know(hub.time(), hub.sites(), now);
    }

    /** The knowledge of the turn that is under way. */
    public HubKnowledge current() {
        return requireNonNull(current);
    }

    /** Unlike {@link #current}, it is up to date between turns too. */
    public HubKnowledge.FleetView fleet() {
        return fleet;
    }

    /** Any thread may ask. Once it is false, no answer is held for the sites' reports until the next pause. */
    public boolean isAwaitingNews() {
        return absence.isAwaitingNews();
    }

    public void onFleet(Fleet next) {
        fleet = new HubKnowledge.FleetView(next, fleet.alternatives(), fleet.isSure(), fleet.knowsRegions());
        fleetDigest = next.digest();
    }

    public void setCertainty(boolean isSure, boolean knowsRegions) {
        fleet = new HubKnowledge.FleetView(fleet.present(), fleet.alternatives(), isSure, knowsRegions);
    }

    /** Returns whether that is news. */
    public boolean setAlternatives(List<Fleet> versions) {
        boolean isNews = !versions.equals(fleet.alternatives());
        fleet = new HubKnowledge.FleetView(fleet.present(), versions, fleet.isSure(), fleet.knowsRegions());
        return isNews;
    }

    /** Returns whether what the other hub has said of its finals no longer counts. */
    public boolean onPeersState(FleetMessage.HubState state) {
        boolean isNews = peersState
                .filter(last -> last.claimant() == state.claimant() && last.fleetDigest() == state.fleetDigest())
                .isEmpty();
        peersState = Optional.of(state);
        return isNews;
    }

    public void onResumed() {
        absence = absence.resumed();
    }

    public void onCaughtUp(Now now) {
        absence = absence.caughtUp(links.sites().latestTime(now), now);
    }

    public void onTimeCorrected(long time) {
        absence = absence.corrected(time);
    }

    public void onRemoved(long time) {
        absence = absence.removed(time);
    }

    private HubKnowledge know(long time, SiteStandings sites, Now now) {
        HubKnowledge.OtherHub otherHub = links.peer().isUp()
                ? HubKnowledge.OtherHub.UP
                : links.peer().name().isPresent() ? HubKnowledge.OtherHub.DOWN : HubKnowledge.OtherHub.NONE;
        var changes = new ChangedWindowPolicy(
                fleet.present(),
                fleetDigest,
                claims.claimant(),
                peersState,
                links.membership().diskLosses().atEitherHub());
        current = new HubKnowledge(
                now, new HubKnowledge.Times(time, latestTime, endedBy), fleet, otherHub, absence, sites, changes);
        return current;
    }
}
