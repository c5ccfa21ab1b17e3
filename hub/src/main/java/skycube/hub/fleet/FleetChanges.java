package skycube.hub.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Now;
import skycube.hub.fleet.ChangeOutcome.Made;
import skycube.hub.fleet.ChangeOutcome.Refused;
import skycube.hub.fleet.ChangeOutcome.Unsettled;
import skycube.hub.links.Links;
import skycube.wire.Fleet;
import skycube.wire.TopologyRefusedException;

/** The changes that were asked of this hub. It proposes them one at a time, each as an edit of the present version. */
final class FleetChanges {
    /** The time that the hubs give themselves to agree. It covers a round trip and the tolerance of their clocks. */
    private static final long AGREEMENT_MILLIS = 10_000;

    /** Each turn of the hub looks at every change that waits. */
    private static final int MAX_WAITING = 256;

    /** Returns the fleet unchanged if it already is as asked. It may throw a {@link TopologyRefusedException}. */
    interface Edit {
        Fleet apply(Fleet fleet, long agreedBy);
    }

    private static final class Change {
        final Edit edit;
        final long askedAt;
        final long timeoutMillis;
        final CompletableFuture<ChangeOutcome> outcome = new CompletableFuture<>();
        boolean isProposed;

        Change(Edit edit, long askedAt, long timeoutMillis) {
            this.edit = edit;
            this.askedAt = askedAt;
            this.timeoutMillis = timeoutMillis;
        }
    }

    private final ActiveFleet active;
    private final Links links;
    private final FleetAgreement agreement;
    private final List<Change> changes = new ArrayList<>();

    FleetChanges(ActiveFleet active, Links links, FleetAgreement agreement) {
        this.active = active;
        this.links = links;
        this.agreement = agreement;
    }

    CompletableFuture<ChangeOutcome> ask(Edit edit, long timeoutMillis, Now now) {
        changes.add(new Change(edit, now.elapsed(), timeoutMillis));
        return changes.getLast().outcome;
    }

    /** As {@link #ask}, for a command that its sender can repeat, so that it may be turned away. */
    CompletableFuture<ChangeOutcome> askIfRoom(Edit edit, long timeoutMillis, Now now) {
        return changes.size() < MAX_WAITING
                ? ask(edit, timeoutMillis, now)
                : CompletableFuture.completedFuture(new Unsettled(
                        "nothing has changed, because " + MAX_WAITING + " other changes are waiting; ask again"));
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
        long time = links.latestTime(now);
        try {
            Fleet next = change.edit.apply(fleet, time + AGREEMENT_MILLIS);
            if (next.equals(fleet)) {
                return links.isStoredElsewhere(fleet) ? Optional.of(new Made()) : Optional.empty();
            }
            if (change.isProposed && agreement.takeRejection().orElse(null) instanceof String reason) {
                return Optional.of(new Refused(reason));
            }
            if (next.deadlineAfter(fleet) < time) {
                return Optional.of(new Refused(TopologyRequest.whyTooLate(fleet, next, time)));
            }
            // Finals wait while a proposal is in doubt, so none goes to a hub that may have died already.
            if (fleet.hubs().size() == 1 || links.hasHeardPeerSince(change.askedAt)) {
                agreement.propose(next.succeeding(fleet, fleet.version() + 1));
                changes.forEach(each -> each.isProposed = each == change);
            }
            return Optional.empty();
        } catch (TopologyRefusedException refusal) {
            return Optional.of(new Refused(String.valueOf(refusal.getMessage())));
        }
    }

    private Optional<ChangeOutcome> expire(Change change, Now now) {
        if (now.since(change.askedAt) < change.timeoutMillis) {
            return Optional.empty();
        }
        return Optional.of(new Unsettled(
                change.isProposed
                        ? "no second machine confirmed it in time. It may still take effect, and asking again is safe"
                        : "nothing has changed, because both hubs must agree and the other is out of reach. Bring it"
                                + " back, or replace or remove it in the topology, and ask again. If this hub's topology has"
                                + " left it out already, the hub's status says why that has not removed it"));
    }
}
