package skycube.hub.links;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import skycube.cube.Now;
import skycube.hub.model.HubDependencies;
import skycube.wire.Connection;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;
import skycube.wire.Message;
import skycube.wire.PeerMessage;
import skycube.wire.Session;

/**
 * Tracks who belongs to the cluster, and what this hub or the other may have missed or lost. That decides whether a
 * window may become final.
 */
public final class Membership {
    private final SiteReceiverRegistry sites;
    private final Connections connections;
    private final CatalogExchange catalogs;
    private final PeerHub peer;
    private final OwnRemovalProbe check;
    private final LogProgressExchange logs;
    private final HubDiskLossTimes diskLosses;
    private final AbsenceDetector absenceDetector;
    private final List<FleetMessage.AboutFleet> fleetMessages = new ArrayList<>();
    private Set<String> postponedSites = Set.of();

    Membership(
            HubDependencies parts,
            SiteReceiverRegistry sites,
            Connections connections,
            CatalogExchange catalogs,
            Now start) {

        this.sites = sites;
        this.connections = connections;
        this.catalogs = catalogs;
        peer = connections.peer();
        check = new OwnRemovalProbe(parts.layout(), parts.dialer(), start);
        logs = new LogProgressExchange(parts.store(), sites.logs());
        diskLosses = new HubDiskLossTimes(parts.store(), peer, start);
        absenceDetector = new AbsenceDetector(parts.store(), start);
    }

    /** What the other hub has said about changing the fleet since the last call. */
    public List<FleetMessage.AboutFleet> takeFleetMessages() {
        List<FleetMessage.AboutFleet> taken = List.copyOf(fleetMessages);
        fleetMessages.clear();
        return taken;
    }

    public AbsenceDetector absenceDetector() {
        return absenceDetector;
    }

    public HubDiskLossTimes diskLosses() {
        return diskLosses;
    }

    /** Whether this hub is connected to the other, has lately been called by it, or some site says that it is connected. */
    public boolean isOtherHubAlive(Now now) {
        return peer.isUp() || check.wasLatelyAskedByMember(now) || connections.isPeerAtAnySite();
    }

    /** The hub takes no frames of these sites until the next call, since their {@code since} may be moved later. */
    public void setPostponedSites(Set<String> names) {
        postponedSites = names;
    }

    /**
     * Windows with the site that end after this time must stay open, because the other hub has counted another history
     * of its log, or may have.
     */
    public OptionalLong finalsHeldAfter(String site) {
        return unconfirmedFrom(
                site, List.of(sites.get(site).checkedEpoch(), sites.get(site).vouchedEpoch()));
    }

    /** Witnesses can vouch only for the records that finals rest on, so for this the other hub must have checked the log. */
    public boolean mayHaveForgottenVotes(String site) {
        return unconfirmedFrom(site, List.of(sites.get(site).checkedEpoch())).isPresent();
    }

    private OptionalLong unconfirmedFrom(String site, List<Long> checkedEpochs) {
        PeerLogProgress peerLog = sites.get(site).peerLog();
        return peerLog.isUnresolved() || sites.fleet().hubs().size() == 1
                ? peerLog.disputedFrom()
                : peerLog.unconfirmedCopyIn(sites.knownLog(site), checkedEpochs);
    }

    public boolean isAnyVoterDisputed() {
        return sites.active().stream()
                .map(receiver -> receiver.site().name())
                .anyMatch(site -> sites.isVoter(site) && mayHaveForgottenVotes(site));
    }

    Optional<SiteStanding.Dispute> disputeOf(String site) {
        OptionalLong heldAfter = finalsHeldAfter(site);
        boolean isLogRefused = sites.get(site).fork().isPresent();
        if (heldAfter.isEmpty() && !isLogRefused) {
            return Optional.empty();
        }
        long restoredBy = sites.knownLog(site).history().epochs().stream()
                .filter(LogHistory.Epoch::beganOnCopies)
                .mapToLong(LogHistory.Epoch::startMillis)
                .max()
                .orElse(Long.MIN_VALUE);
        return Optional.of(new SiteStanding.Dispute(heldAfter.orElse(Long.MAX_VALUE), restoredBy, isLogRefused));
    }

    /** Why the hub takes no frames of that site for now, if it takes none. */
    Optional<String> refusalOf(String site) {
        return postponedSites.contains(site)
                ? Optional.of("the hubs have yet to agree on a later `since` for it. Its records are kept meanwhile")
                : Optional.empty();
    }

    PeerLogProgress storedPeerLog(String site) {
        return logs.stored(site);
    }

    /** Takes in what the other hub has heard of the sites' logs. Returns whether it wrote anything, which the caller syncs. */
    boolean storePeersLogs() {
        return logs.apply(sites);
    }

    void onFleet(Fleet next) {
        logs.onFleet(next.sites().stream().map(FleetSite::name).toList());
    }

    /** A hub has called without a session, to ask whether it still belongs to the cluster. */
    void onMembershipWanted(Connection from, Now now) {
        if (sites.fleet().hub(from.peer()).isPresent()) {
            check.onAskedByMember(now);
            peer.onCallWithoutSession(from, connections.newRequest(), now);
        } else {
            check.onAskedByOther(from, sites.fleet());
        }
    }

    /** Takes the message if it came on the connection on which this hub asks that question. Returns whether it did. */
    boolean takeReplyToCheck(Connection from, Message message) {
        if (check.isAskingOn(from) && message instanceof FleetMessage.Removed removed) {
            fleetMessages.add(removed);
        }
        return check.isAskingOn(from);
    }

    /** Takes the other hub's message if it is about membership. Returns whether it did. */
    boolean takePeerMessage(Message message, Now now) {
        switch (message) {
            case FleetMessage.AboutFleet about -> fleetMessages.add(about);
            case PeerMessage.LogsHeard heard -> {
                catalogs.onLogsHeard(heard);
                heard.logs().forEach(logs::onHeard);
            }
            case PeerMessage.PositionsHeard(var positions) -> positions.forEach(logs::onHeard);
            case PeerMessage.DiskLostAt word -> diskLosses.onPeersWord(word);
            default -> {
                return false;
            }
        }
        return true;
    }

    void poll(Now now) {
        check.poll(peer, now);
        diskLosses.poll(sites.time(), now);
        if (peer.isUp()
                || (!connections.isPeerAtAnySite()
                        && connections.sitesInReach(now).findAny().isPresent())) {
            absenceDetector.onInTouch(peer.isUp(), now);
        }
        if (peer.session() instanceof Session session) {
            sites.time().tell(session, now);
            logs.tell(session, sites.all(), sites.active(), now);
        }
    }
}
