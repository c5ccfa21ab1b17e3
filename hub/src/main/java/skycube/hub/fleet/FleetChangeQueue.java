package skycube.hub.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.claims.ClaimSender;
import skycube.hub.fleet.ChangeOutcome.Made;
import skycube.hub.fleet.ChangeOutcome.Refused;
import skycube.hub.fleet.ChangeOutcome.Unsettled;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Refounding;
import skycube.wire.Fleet;
import skycube.wire.FleetSettings;
import skycube.wire.Session;
import skycube.wire.TopologyRefusedException;
import skycube.wire.vote.Quorum;

/**
 * Queues the changes of the fleet that were asked of this hub, and proposes them one at a time, each as an edit of the
 * present version. A proposal stops both hubs' claims until it is decided, so none is made unless all who must take
 * part are in reach.
 */
final class FleetChangeQueue {
    /** The time that the hubs give themselves to agree. It covers a vote and the tolerance of their clocks. */
    private static final long AGREEMENT_MILLIS = 10_000;
    /** Each turn of the hub looks at every change that waits. */
    private static final int MAX_WAITING = 256;

    private static final long COMMAND_MILLIS = 8_000;
    private static final long ROLL_MILLIS = 500;

    /** Finals wait during each vote, so a site that is heard but accepts nothing must not cause one after another. */
    private static final long RETIREMENT_PAUSE_MILLIS = 10_000;

    /** Returns the fleet unchanged if it already is as asked. It may throw a {@link TopologyRefusedException}. */
    interface Edit {
        Fleet apply(Fleet fleet, long agreedBy, Now now);
    }

    private static final class Change {
        final Edit edit;
        final long askedAt;
        final boolean isCommand;
        final CompletableFuture<ChangeOutcome> outcome = new CompletableFuture<>();
        /** Whether this hub's latest proposal is for this change, so that a rejection is about it. */
        boolean isProposed;
        /** Whether it was ever proposed, or was found in force. */
        boolean mayHold;

        long proposedAt = Now.LONG_AGO;
        /** Why it was not proposed when it was last looked at. */
        String obstacle = "another change of the fleet is being decided";

        Change(Edit edit, long askedAt, boolean isCommand) {
            this.edit = edit;
            this.askedAt = askedAt;
            this.isCommand = isCommand;
        }
    }

    private final String self;
    private final ActiveFleet active;
    private final LinkComponents links;
    private final OpenProposals open;
    private final HubConsent consent;
    private final FleetProposer proposer;
    private final MissedChangeCheck check;
    private final VoterEligibilityPolicy eligibility;
    private final Refounding refounding;
    private final List<Change> changes = new ArrayList<>();
    private long rolledAt = Now.LONG_AGO;
    private boolean isUpdatingVoters;

    FleetChangeQueue(
            ActiveFleet active,
            LinkComponents links,
            OpenProposals open,
            HubConsent consent,
            FleetProposer proposer,
            MissedChangeCheck check,
            HubDependencies parts) {
        this.active = active;
        this.links = links;
        this.open = open;
        this.consent = consent;
        this.proposer = proposer;
        this.check = check;
        self = parts.name();
        refounding = parts.refounding();
        eligibility = new VoterEligibilityPolicy(links);
    }

    /** An operator's command is answered within seconds. */
    CompletableFuture<ChangeOutcome> askByCommand(Edit edit, Now now) {
        if (changes.size() >= MAX_WAITING) {
            return CompletableFuture.completedFuture(putOff(MAX_WAITING + " other changes are waiting; ask again"));
        }
        changes.add(new Change(edit, now.elapsed(), true));
        return changes.getLast().outcome;
    }

    /** An edit of the topology waits until it is made or refused. */
    CompletableFuture<ChangeOutcome> askByFile(Edit edit, Now now) {
        changes.add(new Change(edit, now.elapsed(), false));
        return changes.getLast().outcome;
    }

    /** The outcome of a command that was never proposed. An open vote may be on an earlier try of it. */
    Unsettled putOff(String obstacle) {
        return new Unsettled(
                open.isEmpty()
                        ? Unsettled.NO_CHANGE + obstacle
                        : "an earlier request may still take effect, since a vote on the fleet has yet to end. This one was not proposed, because "
                                + obstacle);
    }

    /** The outcome of a command that is refused before it is queued. */
    ChangeOutcome refuseAtOnce(String reason) {
        return open.isEmpty() ? new Refused(Unsettled.NO_CHANGE + reason) : putOff(reason);
    }

    /** See {@link FleetProposer#delayMillis}. */
    long voteDelayMillis(Now now) {
        return proposer.delayMillis(now);
    }

    /** Why this hub cannot have that version decided, for lack of sites. */
    Optional<String> sitesLackedBy(Fleet next, Now now) {
        List<String> awaited = check.sitesAwaitedUnder(next, now);
        if (!awaited.isEmpty()) {
            return Optional.of("the sites " + awaited + " may have a change of the fleet that this hub has missed");
        }
        List<String> voters = active.get().voters();
        return proposer.canDecide(next, now)
                ? Optional.empty()
                : Optional.of("%d of the %d sites that vote must take part, and %s are out of reach"
                        .formatted(
                                Quorum.of(voters.size()),
                                voters.size(),
                                links.voters().outOfReach(voters, now)));
    }

    /** Whether too few voters are in reach for that version, whatever else is written off with it. */
    boolean lacksQuorumFor(Fleet next, Now now) {
        return !proposer.reachesQuorumFor(next, now);
    }

    /** Whether every change will write that site off, since the cluster was refounded without it. */
    boolean isGivenUp(String site) {
        return refounding.names().contains(site);
    }

    /** Empty if no edit of the topology is waiting. */
    Optional<String> whyEditWaits() {
        return changes.stream()
                .filter(change -> !change.isCommand)
                .map(change -> change.obstacle)
                .reduce((_, last) -> last);
    }

    /** Whether an edit of the topology has been voted on, and no other node is known to go by the outcome yet. */
    boolean isSpreadingEdit() {
        return open.isEmpty() && changes.stream().anyMatch(change -> !change.isCommand && change.mayHold);
    }

    void poll(Now now) {
        if (!active.get().isDraft() && active.hasSelf()) {
            updateVoters(now);
        }
        for (Change change : List.copyOf(changes)) {
            advance(change, now).or(() -> expire(change, now)).ifPresent(outcome -> {
                changes.remove(change);
                change.outcome.complete(outcome);
            });
        }
    }

    /** Asks for the changes that need no command: a refounding, other voters, and the first vote on the fleet of an earlier release. */
    private void updateVoters(Now now) {
        if (!isUpdatingVoters && now.since(rolledAt) >= ROLL_MILLIS) {
            rolledAt = now.elapsed();
            Edit edit = (fleet, agreedBy, time) -> eligibility.update(refounded(fleet, agreedBy), time);
            if (!edit.apply(active.get(), 0, now).equals(active.get())) {
                isUpdatingVoters = true;
                var _ = askByCommand(edit, now).thenRun(() -> isUpdatingVoters = false);
            }
        }
    }

    /** Only one hub proposes it. The other cannot end that vote, so its own proposal would keep displacing a slow one. */
    private Fleet refounded(Fleet fleet, long agreedBy) {
        Fleet next = refounding.applyTo(fleet, agreedBy);
        return next.hubNames().indexOf(self) == 0 ? next : fleet;
    }

    private Optional<ChangeOutcome> advance(Change change, Now now) {
        Fleet fleet = active.get();
        if (fleet.isDraft()) {
            change.obstacle = "this hub has heard no site yet, and so has no fleet to change. Start a site's nodes";
            return Optional.empty();
        }
        // A proposal that cannot be decided gives way to a later one, which may be the write-off or the removal that
        // ends it.
        if (proposer.isUnderWay(now)) {
            return Optional.empty();
        }
        long time = links.sites().latestTime(now) + 2 * proposer.delayMillis(now);
        try {
            Fleet edited = change.edit.apply(fleet, time + AGREEMENT_MILLIS, now);
            if (edited.equals(fleet)) {
                return confirmPresentFleet(change, time, now);
            }
            // Until a refounding is in force, no version without it can be decided.
            Fleet next = refounding.applyTo(edited, time + AGREEMENT_MILLIS);
            if (change.isProposed && consent.takeRejection().orElse(null) instanceof String reason) {
                return Optional.of(new Refused(reason));
            }
            if (check.sitesAwaitedUnder(next, now).isEmpty()
                    && consent.objectionTo(next, now).orElse(null) instanceof String reason) {
                return refuse(change, reason);
            }
            obstacleTo(next, change, now)
                    .ifPresentOrElse(reason -> change.obstacle = reason, () -> propose(next, change, now));
            return Optional.empty();
        } catch (TopologyRefusedException refusal) {
            return refuse(change, String.valueOf(refusal.getMessage()));
        }
    }

    /**
     * A command that repeats the values in force may be meant to call off an earlier one, whose vote is still open. It takes that
     * one's place, and is confirmed once the vote has ended, since the sites may have accepted the earlier one already.
     */
    private Optional<ChangeOutcome> confirmPresentFleet(Change change, long time, Now now) {
        change.mayHold = true;
        Predicate<Fleet> contradicts = undecided -> {
            Fleet asked = change.edit.apply(undecided, time + AGREEMENT_MILLIS, now);
            return !FleetSettings.of(asked).equals(FleetSettings.of(undecided))
                    || !asked.schema().equals(undecided.schema());
        };
        if (!change.isCommand || open.versions().stream().noneMatch(contradicts)) {
            return isStoredElsewhere(active.get()) ? Optional.of(new Made()) : Optional.empty();
        }
        if (contradicts.test(open.newest()) && !lacksOtherHub(active.get(), change)) {
            propose(active.get(), change, now);
        }
        return Optional.empty();
    }

    private boolean lacksOtherHub(Fleet next, Change change) {
        return consent.isNeededFor(next) && !links.catalogs().hasHeardPeerSince(change.askedAt);
    }

    /** A refusal says that nothing changes. So it waits for the end of a vote that may be on this very change. */
    private Optional<ChangeOutcome> refuse(Change change, String reason) {
        if (open.isEmpty()) {
            return Optional.of(new Refused(reason));
        }
        change.obstacle =
                "a vote on the fleet has yet to end. Unless that makes this change, it will be refused: " + reason;
        return Optional.empty();
    }

    private Optional<String> obstacleTo(Fleet next, Change change, Now now) {
        Fleet fleet = active.get();
        boolean movesSite = next.regionChanges() > fleet.regionChanges();
        if (lacksOtherHub(next, change)) {
            return Optional.of(
                    "both hubs must agree and the other is out of reach. Bring it back, or replace or remove it in the"
                            + " topology. If this hub's topology has left it out already, the hub's status says why that has not removed it");
        }
        List<String> retiring = next.sitesRetiringSoonerThanIn(fleet);
        List<String> absent = links.voters().outOfReach(retiring, now);
        if (!absent.isEmpty()) {
            return Optional.of("a site must take part in its own retirement, or it would go on confirming records, and "
                    + absent + " are out of reach. Bring them back, or write them off");
        }
        if (!retiring.isEmpty() && !change.isCommand && now.since(change.proposedAt) < RETIREMENT_PAUSE_MILLIS) {
            return Optional.of(
                    "the sites " + retiring + " did not accept their retirement in time, and will be asked again");
        }
        // A region holds from a time that this hub chooses, and one that lies far ahead would block all later changes.
        if (movesSite && !links.sites().time().isVouchedFor(now)) {
            return Optional.of("no other node has confirmed this hub's time");
        }
        // While a cluster's only voter is away no final can be made, so its new region may as well wait for the vote.
        if (movesSite
                && fleet.voters().size() == 1
                && check.isSure()
                && !next.changesTimesOf(fleet)
                && open.isEmpty()) {
            return Optional.empty();
        }
        return sitesLackedBy(next, now)
                .or(() -> sitesLackedByLoss(next, now))
                .map(reason -> reason + ". "
                        + (lacksQuorumFor(next, now)
                                ? ClaimSender.adviceWithoutQuorumOf(
                                        fleet.voters().size())
                                : "Bring them back, or write them off"));
    }

    private Optional<String> sitesLackedByLoss(Fleet next, Now now) {
        List<String> awaited = proposer.votersAwaitedForLoss(next, now);
        return awaited.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the restored site has forgotten its votes, and a hub has rebooted or lost its disk. Windows that"
                                + " never had a final would be given up without the sites " + awaited
                                + ", which are out of reach");
    }

    /**
     * A site that is written off unheard may have later versions than this hub, and must not undo the write-off if it returns. No
     * fleet has had more versions than seconds since it was founded.
     */
    private void propose(Fleet next, Change change, Now now) {
        Fleet fleet = active.get();
        long seconds = (links.sites().latestTime(now) - fleet.foundedAt()) / 1_000;
        boolean mayLackVersions = refounding.isPendingIn(fleet)
                || !check.sitesAwaitedUnder(fleet, now).isEmpty();
        long version = Math.max(fleet.version() + 1, mayLackVersions ? seconds : 0);
        consent.propose(eligibility.update(next, now).succeeding(fleet, version), now);
        changes.forEach(each -> each.isProposed = each == change);
        change.mayHold = true;
        change.proposedAt = now.elapsed();
        change.obstacle = "the sites have yet to vote on it";
    }

    private boolean isStoredElsewhere(Fleet fleet) {
        return links.peer().session() instanceof Session peer
                ? peer.peerHasStored(fleet)
                : links.catalogs().isStoredElsewhere(fleet);
    }

    private Optional<ChangeOutcome> expire(Change change, Now now) {
        long slowVoteMillis = change.mayHold ? Math.min(COMMAND_MILLIS, 6 * proposer.delayMillis(now)) : 0;
        if (!change.isCommand || now.since(change.askedAt) < COMMAND_MILLIS + slowVoteMillis) {
            return Optional.empty();
        }
        return Optional.of(
                change.mayHold
                        ? new Unsettled(
                                "the other hub or the sites did not confirm it in time. It may still take effect, and asking again is safe")
                        : putOff(change.obstacle));
    }
}
