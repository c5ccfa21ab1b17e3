package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.fleet.OpenProposals.State;
import skycube.hub.links.LinkComponents;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage.Consent;
import skycube.wire.FleetMessage.Proposal;
import skycube.wire.FleetMessage.Rejection;
import skycube.wire.Session;

/**
 * Has both hubs agree to a change before the sites vote on it. Each then keeps its open answers true under both versions, and
 * makes no claim until the vote has ended. If two proposals cross, that of the hub with the lesser name goes first.
 */
final class HubConsent {
    /** How far the other hub is in renewing its consent for this hub's present ballot. */
    private enum Renewal {
        UNASKED,
        ASKED,
        GIVEN
    }

    private final String self;
    private final ActiveFleet active;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final OpenProposals open;
    private final ClaimCarryOver claims;
    private List<Fleet> undecidedAtPeer = List.of();
    private Renewal renewal = Renewal.UNASKED;
    private @Nullable Session sentOn;
    private @Nullable Proposal received;
    private Optional<String> rejection = Optional.empty();
    private long proposedAt = Now.LONG_AGO;

    HubConsent(
            String self,
            ActiveFleet active,
            LinkComponents links,
            AnswerComponents answers,
            OpenProposals open,
            ClaimCarryOver claims) {
        this.self = self;
        this.active = active;
        this.links = links;
        this.answers = answers;
        this.open = open;
        this.claims = claims;
        open.follow(active.digest());
        guardOpenAnswers();
    }

    /** A hub has no say in its own removal. */
    boolean isNeededFor(Fleet next) {
        return active.get().otherHub(self).flatMap(next::hub).isPresent();
    }

    /** Whether the other hub says now that it allows for that version, or has no say. It may have lost its disk since its consent. */
    boolean isKnownToOtherHub(Fleet next) {
        return !isNeededFor(next) || undecidedAtPeer.stream().anyMatch(next::hasTermsOf);
    }

    /** Pass none while the other hub is out of reach. */
    void setUndecidedAtPeer(List<Fleet> versions) {
        undecidedAtPeer = versions;
    }

    /** Why this hub's last proposal was rejected. Each reason is given once. */
    Optional<String> takeRejection() {
        Optional<String> taken = rejection;
        rejection = Optional.empty();
        return taken;
    }

    /** Why this hub cannot agree to that version now, if it cannot. */
    Optional<String> objectionTo(Fleet next, Now now) {
        long time = links.sites().latestTime(now);
        if (next.deadlineAfter(active.get()) < time) {
            return Optional.of(TopologyFileEdits.whyTooLate(active.get(), next, time));
        }
        return next.sitesPostponedFrom(active.get()).stream()
                .filter(links.sites()::hasReported)
                .findFirst()
                .map(
                        site -> "the site " + site
                                + " has reported already, so answers may list it, and a later `since` would"
                                + " take it out of them. Put its `since` back and keep its nodes running, with or without records");
    }

    /** The caller has found no objection. */
    void propose(Fleet next, Now now) {
        if (active.get().hubs().size() > next.hubs().size()) {
            links.membership().diskLosses().onOtherHubRemoved(links.sites().latestTime(now));
        }
        open.add(next, isNeededFor(next) ? State.ASKED : State.AGREED);
        proposedAt = now.elapsed();
        sentOn = null;
        renewal = Renewal.UNASKED;
        rejection = Optional.empty();
        guardOpenAnswers();
    }

    /** When this process last made a proposal. */
    long proposedAt() {
        return proposedAt;
    }

    void onNewBallot() {
        renewal = Renewal.UNASKED;
    }

    /**
     * Whether the other hub has consented once more since the voters were fenced. The first call asks it to. It may have lost its
     * disk since its first consent, and then have claimed at the very voters that are to be overridden.
     */
    boolean allowsOverride() {
        if (renewal == Renewal.UNASKED && isNeededFor(open.newest())) {
            renewal = Renewal.ASKED;
            sentOn = null;
        }
        return renewal != Renewal.ASKED;
    }

    boolean isAwaitedForOverride() {
        return open.state() == State.AGREED && renewal == Renewal.ASKED;
    }

    void onProposal(Proposal proposal) {
        boolean ownGoesFirst = isAsking() && active.get().hubNames().getFirst().equals(self);
        received = ownGoesFirst ? null : proposal;
    }

    void onConsent(Consent consent) {
        if (isAbout(consent.proposed())) {
            renewal = isAwaitedForOverride() ? Renewal.GIVEN : Renewal.UNASKED;
            open.onConsent(consent);
        }
    }

    void onRejection(Rejection reply) {
        if (isAbout(reply.proposed())) {
            rejection = Optional.of(reply.reason()).filter(_ -> open.state() == State.ASKED);
            open.withdraw();
            guardOpenAnswers();
        }
    }

    /**
     * Another node holds that successor of the present version. If it moves a site, open answers must allow for it as they did when this
     * hub consented. Returns whether the hub had forgotten its consent.
     */
    boolean recall(Fleet next) {
        boolean wasForgotten = next.regionChanges() != active.get().regionChanges()
                && next.hub(self).isPresent()
                && open.recall(next);
        if (wasForgotten) {
            guardOpenAnswers();
        }
        return wasForgotten;
    }

    /** Call it whenever the fleet may have changed. */
    void followFleet() {
        if (open.follow(active.digest())) {
            guardOpenAnswers();
        }
    }

    void poll(Now now) {
        if (!(links.peer().checkedSession() instanceof Session session)) {
            received = links.peer().isUp() ? received : null;
            return;
        }
        if (received != null && received.base() == active.digest()) {
            answer(received.next(), session, now);
        }
        received = null;
        if (isAsking() && session != sentOn && session.peerHasStored(active.get())) {
            session.send(new Proposal(active.digest(), open.newest()), now);
            sentOn = session;
        }
    }

    private boolean isAsking() {
        return open.state() == State.ASKED || isAwaitedForOverride();
    }

    private boolean isAbout(long proposed) {
        return isAsking() && open.newest().digest() == proposed;
    }

    /** A proposal that is sent again gets the same reply, even if it would now come too late. */
    private void answer(Fleet next, Session session, Now now) {
        if (!open.versions().contains(next) && objectionTo(next, now).orElse(null) instanceof String reason) {
            session.send(new Rejection(next.digest(), reason), now);
            return;
        }
        open.add(next, State.CONSENTED);
        guardOpenAnswers();
        long diskLostAt = links.membership().diskLosses().atEitherHub();
        session.send(new Consent(next.digest(), claims.ofThisHub(now), diskLostAt, open.round()), now);
    }

    private void guardOpenAnswers() {
        List<Fleet> versions = open.versions();
        Set<String> postponed = versions.stream()
                .flatMap(next -> next.sitesPostponedFrom(active.get()).stream())
                .collect(Collectors.toSet());
        links.membership().setPostponedSites(postponed);
        answers.setAlternatives(versions);
    }
}
