package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.claims.ClaimSender;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.PeerAnnouncement;
import skycube.hub.migration.LegacyFinalClaims;
import skycube.hub.model.CatalogSigner;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Refounding;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FleetMessage.HubState;
import skycube.wire.FleetMotion;
import skycube.wire.FleetSite;

/** Puts together the parts by which a hub takes part in the votes, and passes each message to the one that it concerns. */
public final class FleetVoting {
    private final ActiveFleet active;
    private final CatalogSigner signer;
    private final Refounding refounding;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final ClaimSender claims;
    private final LegacyFinalClaims earlier;
    private final MissedChangeCheck check;
    private final ShownRegions shownRegions;
    private final OpenProposals open;
    private final HubConsent consent;
    private final FleetProposer proposer;
    private final FleetChangeQueue changes;
    private final PeerAnnouncement<HubState> announcement;
    private Optional<HubState> peersState = Optional.empty();

    public FleetVoting(
            HubDependencies parts,
            ActiveFleet active,
            LinkComponents links,
            AnswerComponents answers,
            ClaimSender claims) {
        this.active = active;
        signer = parts.signer();
        refounding = parts.refounding();
        this.links = links;
        this.answers = answers;
        this.claims = claims;
        earlier = new LegacyFinalClaims(parts.store());
        check = new MissedChangeCheck(parts, links, active.get());
        shownRegions = new ShownRegions(parts.store());
        open = new OpenProposals(parts.store());
        var carried = new ClaimCarryOver(active, links, claims.sent(), earlier);
        consent = new HubConsent(parts.name(), active, links, answers, open, carried);
        proposer = new FleetProposer(parts, active, links, open, consent, carried, check);
        changes = new FleetChangeQueue(active, links, open, consent, proposer, check, parts);
        announcement = new PeerAnnouncement<>(links.peer());
    }

    FleetChangeQueue changes() {
        return changes;
    }

    MissedChangeCheck check() {
        return check;
    }

    /** False while the hub may have missed a change of the fleet, and so makes no final. */
    public boolean isSure() {
        return check.isSure();
    }

    /** False while this hub has no fleet, or may have missed a new region. */
    public boolean knowsRegions() {
        return check.knowsRegions() && !active.get().isDraft();
    }

    /** Whether a version may have been decided that this hub has not heard of. */
    public boolean isInDoubt() {
        return !open.isEmpty();
    }

    /** Whether a change is under way that can be expected to end within seconds. */
    public boolean isDeciding(Now now) {
        return proposer.isUnderWay(now) || changes.isSpreadingEdit();
    }

    /** A sentence for an operator, while a lack of votes keeps windows from becoming final. */
    public Optional<String> whyFinalsWait(Now now) {
        if (refounding.isPendingIn(active.get())) {
            return Optional.of(whatRefoundingAwaits(now));
        }
        if (isInDoubt() && !isDeciding(now)) {
            return Optional.of(
                    ("this hub makes no final until a change of the fleet is decided, and too few are in reach for that."
                                    + " Bring back the other hub and the sites %s. Remove that hub if it is lost, and write off a site that is."
                                    + " If a quorum of the sites is lost for good, run `skycube refound`")
                            .formatted(links.voters().outOfReach(active.get().voters(), now)));
        }
        return claims.whyFinalsWait(now);
    }

    /**
     * Goes by a version that another node has sent, if it is newer. Every change needs this hub's consent, so if it knows of none,
     * its disk is empty or old, or it was no member.
     */
    public void learn(Fleet fleet, Now now) {
        Fleet present = active.get();
        if (!fleet.supersedes(present)) {
            return;
        }
        boolean isExpected = !present.isDraft()
                && (fleet.hasTermsOf(present) || open.versions().stream().anyMatch(fleet::hasTermsOf));
        if (present.isDraft()) {
            check.onFirstFleet();
        }
        if (!isExpected) {
            onDiskFoundOld(now);
            check.onDiskInDoubt();
            if (fleet.voting().isEmpty()) {
                earlier.onDiskFoundOld(links.sites().latestTime(now));
            }
        }
        adopt(fleet, now);
    }

    /** Call it when the catalogs that have arrived have been learnt. */
    public void receive(Now now) {
        links.membership().takeFleetMessages().forEach(message -> onMessage(message, now));
        links.voters().takeVotes().forEach(vote -> {
            vote.reply()
                    .accepted()
                    .filter(motion -> motion.fleetDigest() == active.digest() && signer.verifies(motion))
                    .flatMap(FleetMotion::next)
                    .ifPresent(next -> recall(next, now));
            claims.onVote(vote.site(), vote.reply());
            check.onVote(vote.site(), vote.reply());
            proposer.onVote(vote.site(), vote.reply(), now);
        });
    }

    public void poll(Now now) {
        consent.followFleet();
        peersState = peersState.filter(_ -> links.peer().isUp());
        Optional<HubState> peer = peersState.filter(state -> state.fleetDigest() == active.digest());
        List<Fleet> undecided = peer.map(HubState::undecided).orElse(List.of());
        undecided.forEach(next -> recall(next, now));
        consent.setUndecidedAtPeer(undecided);
        check.poll(active, peer, now);
        changes.poll(now);
        if (active.hasSelf() && !active.get().isDraft()) {
            consent.poll(now);
            proposer.poll(now).ifPresent(next -> adopt(next, now));
        }
        if (knowsRegions()) {
            shownRegions.advanceTo(links.sites().latestTime(now));
        }
        claims.setMayBeRemoved(links.peer().name().isPresent() && !links.peer().isUp());
        links.witnesses().setOtherHubUnheard(answers.mayLackPeersFinals());
        answers.setFleetKnowledge(check.isSure(), check.knowsRegions());
        boolean vouches = !check.isSecondHand() && open.isEmpty();
        announcement.keepTold(
                new HubState(
                        active.digest(),
                        vouches,
                        claims.sent().claimant(),
                        open.agreed(),
                        check.knowsRegions(),
                        refusedLogs()),
                now);
    }

    /** Call it after the answers have had their turn, so that a finished window's claim leaves in the same one. */
    public void sendClaims(Now now) {
        claims.poll(check.isSure() && open.isEmpty(), now);
    }

    /** The loss that would let that site count again, if this hub or the other refuses its log. */
    Optional<FleetSite.DataLoss> lossToAccept(String site, long agreedBy) {
        return links.sites()
                .get(site)
                .fork()
                .map(fork -> fork.asLoss(agreedBy))
                .or(() -> peersState
                        .filter(state -> state.fleetDigest() == active.digest())
                        .map(state -> state.refusedLogs().get(site))
                        .map(loss -> new FleetSite.DataLoss(loss.from(), agreedBy, loss.log())));
    }

    private SortedMap<String, FleetSite.DataLoss> refusedLogs() {
        var losses = new TreeMap<String, FleetSite.DataLoss>();
        links.sites()
                .active()
                .forEach(receiver -> receiver.fork()
                        .ifPresent(fork -> losses.put(receiver.site().name(), fork.asLoss(0))));
        return losses;
    }

    private String whatRefoundingAwaits(Now now) {
        Fleet next = refounding.applyTo(active.get(), 0);
        Stream<String> otherHub = links.peer().name().filter(_ -> !links.peer().isUp()).stream();
        List<String> absent = Stream.of(
                        otherHub,
                        links.voters().outOfReach(next.voters(), now).stream(),
                        check.sitesAwaitedUnder(next, now).stream())
                .flatMap(names -> names)
                .filter(name -> !refounding.names().contains(name))
                .distinct()
                .toList();
        return "the cluster was refounded without " + refounding.names() + ", and "
                + (absent.isEmpty()
                        ? "the sites are voting on that"
                        : "finals wait until " + absent
                                + " run with the new secrets too. Start them, or run `skycube refound` again to give them up");
    }

    private void onMessage(FleetMessage.AboutFleet message, Now now) {
        switch (message) {
            case FleetMessage.Proposal proposal -> consent.onProposal(proposal);
            case FleetMessage.Consent given -> consent.onConsent(given);
            case FleetMessage.Rejection rejection -> consent.onRejection(rejection);
            case FleetMessage.Removed(Fleet fleet) -> adopt(fleet, now);
            case HubState state -> {
                peersState = Optional.of(state);
                answers.onPeersState(state);
            }
        }
    }

    /** Once answers by region have been shown, it is too late to leave a site out of them. */
    private void recall(Fleet next, Now now) {
        boolean isTooLate = check.knowsRegions() || shownRegions.reach(next.deadlineAfter(active.get()));
        if (!isTooLate && consent.recall(next)) {
            onDiskFoundOld(now);
        }
    }

    /** A hub that has been in doubt ever since it last lost its disk has claimed nothing since, so the time of that loss stands. */
    private void onDiskFoundOld(Now now) {
        if (!check.isSecondHand()) {
            links.membership().diskLosses().onDiskFoundOld(links.sites().latestTime(now));
        }
        answers.onDiskFoundOld();
    }

    private void adopt(Fleet next, Now now) {
        active.adopt(next, now);
        consent.followFleet();
    }
}
