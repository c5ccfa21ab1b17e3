package skycube.hub.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Now;
import skycube.hub.answers.FleetCertainty;
import skycube.hub.fleet.ChangeOutcome.Made;
import skycube.hub.fleet.ChangeOutcome.Refused;
import skycube.hub.fleet.ChangeOutcome.Unsettled;
import skycube.hub.links.Links;
import skycube.wire.Fleet;
import skycube.wire.TopologyRefusedException;

/**
 * The changes that were asked of this hub. It proposes them one at a time, each as an edit of the present version. None is proposed
 * while a site that stays in service may have a newer version, since one of the two would be lost.
 */
final class FleetChanges {
    /** The time that the hubs give themselves to agree. It covers a round trip and the tolerance of their clocks. */
    private static final long AGREEMENT_MILLIS = 10_000;

    /** Each turn of the hub looks at every change that waits. */
    private static final int MAX_WAITING = 256;

    private static final long COMMAND_MILLIS = 8_000;

    /** Returns the fleet unchanged if it already is as asked. It may throw a {@link TopologyRefusedException}. */
    interface Edit {
        Fleet apply(Fleet fleet, long agreedBy);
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
        /** The sites that kept it from being proposed, since they may have a newer fleet. */
        List<String> awaitedSites = List.of();

        Change(Edit edit, long askedAt, boolean isCommand) {
            this.edit = edit;
            this.askedAt = askedAt;
            this.isCommand = isCommand;
        }
    }

    private final ActiveFleet active;
    private final Links links;
    private final FleetAgreement agreement;
    private final SiteCopies copies;
    private final UnconfirmedChange unconfirmed;
    private final FleetProof proof;
    private final List<Change> changes = new ArrayList<>();

    FleetChanges(
            ActiveFleet active,
            Links links,
            FleetAgreement agreement,
            SiteCopies copies,
            UnconfirmedChange unconfirmed,
            FleetProof proof) {
        this.proof = proof;
        this.unconfirmed = unconfirmed;
        this.copies = copies;
        this.active = active;
        this.links = links;
        this.agreement = agreement;
    }

    /** An operator's command is answered within seconds. It gives up a site's records, so it cannot wait for that site. */
    CompletableFuture<ChangeOutcome> askByCommand(Edit edit, Now now) {
        if (changes.size() >= MAX_WAITING) {
            return CompletableFuture.completedFuture(new Unsettled(
                    "nothing has changed, because " + MAX_WAITING + " other changes are waiting; ask again"));
        }
        changes.add(new Change(edit, now.elapsed(), true));
        return changes.getLast().outcome;
    }

    /** An edit of the topology waits until it is made or refused. */
    CompletableFuture<ChangeOutcome> askByFile(Edit edit, Now now) {
        changes.add(new Change(edit, now.elapsed(), false));
        return changes.getLast().outcome;
    }

    void poll(Now now) {
        for (Change change : List.copyOf(changes)) {
            advance(change, now).or(() -> expire(change, now)).ifPresent(outcome -> {
                changes.remove(change);
                change.outcome.complete(outcome);
            });
        }
    }

    private Optional<ChangeOutcome> advance(Change change, Now now) {
        Fleet fleet = active.get();
        if (fleet.isDraft() || agreement.isInDoubt()) {
            return Optional.empty();
        }
        long time = links.sites().latestTime(now);
        try {
            Fleet next = change.edit.apply(fleet, time + AGREEMENT_MILLIS);
            if (next.equals(fleet)) {
                change.mayHold = true;
                return links.catalogs().isStoredElsewhere(fleet)
                                && copies.isAtSiteIfPossible(now)
                                && !unconfirmed.awaitsOtherHub()
                        ? Optional.of(new Made())
                        : Optional.empty();
            }
            change.awaitedSites = proof.sitesAwaitedUnder(next, now);
            if (!change.awaitedSites.isEmpty()) {
                return Optional.empty();
            }
            if (change.isProposed && agreement.takeRejection().orElse(null) instanceof String reason) {
                return Optional.of(new Refused(reason));
            }
            if (agreement.objectionTo(next, now).orElse(null) instanceof String reason) {
                return Optional.of(new Refused(reason));
            }
            // A region holds from a time that this hub chooses, and one that lies far ahead would block all later
            // changes.
            if (next.regionChanges() > fleet.regionChanges()
                    && !links.sites().time().isVouchedFor(now)) {
                return Optional.empty();
            }
            if (!change.isCommand
                    && next.firstDifferenceFrom(fleet) != Long.MAX_VALUE
                    && mayBeMissed(fleet, next, now)) {
                return Optional.empty();
            }
            // Finals wait while a proposal is in doubt, so none goes to a hub that may have died already.
            if (fleet.hubs().size() == 1 || links.catalogs().hasHeardPeerSince(change.askedAt)) {
                agreement.propose(next.succeeding(fleet, versionAfter(fleet, time)));
                changes.forEach(each -> each.isProposed = each == change);
                change.mayHold = true;
            }
            return Optional.empty();
        } catch (TopologyRefusedException refusal) {
            return Optional.of(new Refused(String.valueOf(refusal.getMessage())));
        }
    }

    /**
     * A site that is written off unheard may have later versions than this hub, and must not undo the write-off if it returns. No
     * fleet has had more versions than seconds since it was founded.
     */
    private long versionAfter(Fleet fleet, long time) {
        boolean isProved = proof.certainty() == FleetCertainty.PROVED;
        return Math.max(fleet.version() + 1, isProved ? 0 : (time - fleet.foundedAt()) / 1_000);
    }

    /**
     * Whether a hub could make finals without an edit of the sites that was agreed now: a removed one that still hears a site,
     * or one that loses its disk and asks the sites, none of which could store the edit. A new region is promised to
     * need no site, so it does not wait for one.
     */
    private boolean mayBeMissed(Fleet fleet, Fleet next, Now now) {
        boolean changesTimes = next.sites().stream()
                .anyMatch(site -> fleet.site(site.name())
                        .filter(old -> old.since() == site.since() && old.until() == site.until())
                        .isEmpty());
        return !copies.sitesLackingRemoval(now).isEmpty() || (changesTimes && copies.areAllSitesAway(now));
    }

    private Optional<ChangeOutcome> expire(Change change, Now now) {
        if (!change.isCommand || now.since(change.askedAt) < COMMAND_MILLIS) {
            return Optional.empty();
        }
        if (!change.mayHold && !change.awaitedSites.isEmpty()) {
            return Optional.of(new Unsettled(
                    ("nothing has changed, because the sites %s may have a change of the fleet that this hub has missed."
                                    + " Bring them back and ask again. Or write off each of them within %d minutes: those write-offs take effect together, with the last")
                            .formatted(change.awaitedSites, PendingWriteOffs.LIFE.toMinutes())));
        }
        String pendingNote = proof.certainty() == FleetCertainty.PROVED
                ? ""
                : (". A write-off of a site that this hub has not heard since it started stays noted for %d minutes: those write-offs"
                                + " take effect together, with the last")
                        .formatted(PendingWriteOffs.LIFE.toMinutes());
        return Optional.of(new Unsettled(
                change.mayHold
                        ? "the other hub, or a site within reach, did not confirm it in time. It may still take effect, and asking again is safe"
                        : "nothing has changed, because both hubs must agree and the other is out of reach. Bring it"
                                + " back, or replace or remove it in the topology, and ask again. If this hub's topology has"
                                + " left it out already, the hub's status says why that has not removed it"
                                + pendingNote));
    }
}
