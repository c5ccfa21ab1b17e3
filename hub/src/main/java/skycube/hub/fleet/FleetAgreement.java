package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.answers.Answers;
import skycube.hub.links.Links;
import skycube.hub.model.Store;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.Message.Proposal;
import skycube.wire.Message.Rejection;
import skycube.wire.Session;

/**
 * Two-phase commit of the next version of the fleet between the two hubs.
 *
 * <ol>
 *   <li>The proposer stops making final the windows that the version would change, stores it, and sends it.
 *   <li>The other hub stops likewise and checks the deadline. Then it adopts the version, which commits it, or rejects it.
 *   <li>The proposer learns of a commit through the catalog, from the other hub or from any site.
 * </ol>
 *
 * Until it knows the outcome the proposer keeps those windows open, also across a restart. If two proposals cross, that
 * of the hub with the lesser name goes first. After the commit, both keep them open while it is an {@link UnconfirmedChange}.
 */
final class FleetAgreement {
    private static final byte[] PROPOSAL_KEY = {'P'};

    private final String self;
    private final Store store;
    private final ActiveFleet active;
    private final Links links;
    private final Answers answers;
    private final UnconfirmedChange unconfirmed;

    /** This hub's proposal, from before it is sent until its outcome is known. */
    private @Nullable Proposal own;

    private @Nullable Session sentOn;
    private @Nullable Proposal received;
    private Optional<String> rejection = Optional.empty();

    FleetAgreement(
            String self, Store store, ActiveFleet active, Links links, Answers answers, UnconfirmedChange unconfirmed) {
        this.self = self;
        this.store = store;
        this.active = active;
        this.links = links;
        this.answers = answers;
        this.unconfirmed = unconfirmed;
        if (store.get(PROPOSAL_KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            own = new Proposal(in.fixed(), Fleet.read(in));
        }
        holdFinals();
    }

    /** Whether the other hub may have committed a version that this one has not heard of. */
    boolean isInDoubt() {
        return own != null;
    }

    /** Whether that version can be what has become of this hub's proposal. */
    boolean mayHaveLedTo(Fleet fleet) {
        return own != null && fleet.version() <= own.next().version();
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
        // No final rests on a change that is not confirmed, so that change can still be put off.
        if (next.deadlineAfter(active.get()) < time
                && next.deadlineAfter(unconfirmed.base().orElse(active.get())) < time) {
            return Optional.of(TopologyRequest.whyTooLate(active.get(), next, time));
        }
        return next.sitesPostponedFrom(active.get()).stream()
                .filter(links.sites()::hasReported)
                .findFirst()
                .map(
                        site -> "the site " + site
                                + " has reported already, so answers may list it, and a later `since` would"
                                + " take it out of them. Put its `since` back and keep its nodes running, with or without records");
    }

    /** The caller has found no objection, and no proposal is in doubt. */
    void propose(Fleet next) {
        own = new Proposal(active.get().digest(), next);
        var out = new ByteWriter().fixed(own.base());
        next.write(out);
        store.write(List.of(new Store.Put(PROPOSAL_KEY, out.toArray())));
        store.sync();
        rejection = Optional.empty();
        holdFinals();
    }

    void onProposal(Proposal proposal) {
        received = proposal;
    }

    void onRejection(Rejection reply) {
        if (own != null && own.next().digest() == reply.proposed()) {
            rejection = Optional.of(reply.reason());
            endOwn();
        }
    }

    void poll(Now now) {
        if (own != null || received != null) {
            dropOutdated(active.get().digest());
        }
        holdFinals();
        send(now);
        answer(now);
    }

    /** Keeps open every window that a proposal would change, or that an unconfirmed change has. */
    private void holdFinals() {
        links.membership().setPostponedSites(own == null ? Set.of() : own.next().sitesPostponedFrom(active.get()));
        answers.setAlternatives(Stream.concat(Stream.ofNullable(own).map(Proposal::next), unconfirmed.base().stream())
                .toList());
        long byProposals = Math.min(firstDifference(own), firstDifference(received));
        answers.holdFinalsAfter(unconfirmed
                .base()
                .map(active.get()::firstDifferenceFrom)
                .filter(time -> time < byProposals)
                .orElse(byProposals));
    }

    private long firstDifference(@Nullable Proposal proposal) {
        return proposal == null ? Long.MAX_VALUE : proposal.next().firstDifferenceFrom(active.get());
    }

    /** A proposal is decided, one way or the other, once its base has a successor. One that was cut off is sent again. */
    private void dropOutdated(long present) {
        if (own != null && own.base() != present) {
            endOwn();
        }
        if (received != null && (received.base() != present || !links.peer().isUp())) {
            received = null;
        }
    }

    private void send(Now now) {
        if (own == null) {
            return;
        }
        if (active.get().otherHub(self).isEmpty()) {
            unconfirmed.adoptAgreed(own.next(), now);
        } else if (links.peer().checkedSession() instanceof Session session
                && session != sentOn
                && session.peerHasStored(active.get())) {
            session.send(own, now);
            sentOn = session;
        }
    }

    private void answer(Now now) {
        boolean ownGoesFirst = own != null && active.get().hubNames().getFirst().equals(self);
        if (received == null || ownGoesFirst || !(links.peer().checkedSession() instanceof Session session)) {
            return;
        }
        Fleet next = received.next();
        received = null;
        objectionTo(next, now)
                .ifPresentOrElse(
                        reason -> session.send(new Rejection(next.digest(), reason), now),
                        () -> unconfirmed.adoptAgreed(withWhatWasHeard(next, now), now));
    }

    /** The proposer of a write-off knows only how far it has heard the site itself. */
    private Fleet withWhatWasHeard(Fleet proposed, Now now) {
        Fleet next = proposed;
        for (FleetSite site : active.get().sites()) {
            FleetSite changed = proposed.site(site.name()).orElse(site);
            if (!changed.writeOff().equals(site.writeOff())) {
                next = next.with(changed.withWordOfHub(
                        links.membership().heardUpTo(site.name()),
                        links.membership().finalsLostUpTo(site.name(), now)));
            }
        }
        return next;
    }

    private void endOwn() {
        own = null;
        sentOn = null;
        store.write(List.of(new Store.Delete(PROPOSAL_KEY)));
        store.sync();
    }
}
