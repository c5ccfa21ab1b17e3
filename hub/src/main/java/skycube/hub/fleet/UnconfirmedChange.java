package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.answers.Answers;
import skycube.hub.links.Announcement;
import skycube.hub.links.Links;
import skycube.hub.model.Store;
import skycube.wire.Fleet;
import skycube.wire.Message.Confirmation;
import skycube.wire.Session;

/**
 * Keeps the windows open that a change of the fleet touches, for as long as a hub could still miss that change. A hub that
 * loses its disk takes the fleet from the sites. So a change is confirmed once a site has stored it, and the other hub has
 * said that it knows so.
 *
 * <p>A hub may turn out to have missed the change already, and to have made finals without it. It then confirms nothing
 * until the hubs have agreed to let the change begin after those finals.
 *
 * <pre>
 * 'B'     ownFinalsUpTo base
 * </pre>
 */
final class UnconfirmedChange {
    private static final byte[] KEY = {'B'};

    private final Store store;
    private final ActiveFleet active;
    private final Links links;
    private final SiteCopies copies;
    private final Answers answers;
    private final Announcement<Confirmation> announcement;

    /** The version before the oldest change that is not confirmed. */
    private @Nullable Fleet base;
    /** If this hub has missed the change, the end of the newest window that it has made final without it. */
    private long ownFinalsUpTo = Long.MIN_VALUE;

    private @Nullable Session begunOn;
    private long versionAtSite;
    private Confirmation heard = new Confirmation(0, false, false);

    UnconfirmedChange(Store store, ActiveFleet active, Links links, SiteCopies copies, Answers answers) {
        this.store = store;
        this.active = active;
        this.links = links;
        this.copies = copies;
        this.answers = answers;
        announcement = new Announcement<>(links.peer());
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            ownFinalsUpTo = in.signed();
            base = Fleet.read(in);
        }
    }

    /** Empty while all changes are confirmed. */
    Optional<Fleet> base() {
        return Optional.ofNullable(base);
    }

    /** Goes by a version that this hub has agreed to. */
    void adoptAgreed(Fleet next, Now now) {
        if (next.firstDifferenceFrom(active.get()) != Long.MAX_VALUE) {
            begin(ownFinalsUpTo);
        }
        active.adopt(next, now);
    }

    /** Goes by a version that this hub's disk shows no agreement to. */
    void adoptMissed(Fleet next, Now now) {
        if (active.wasAskedAbout(next) && answers.newestFinalEnd() > next.deadlineAfter(active.get())) {
            begin(answers.newestFinalEnd());
        }
        active.adopt(next, now);
    }

    boolean contradictsOwnFinals() {
        return base != null && ownFinalsUpTo > active.get().deadlineAfter(base);
    }

    /** The edit that ends such a contradiction. */
    Fleet postponed(Fleet fleet, long agreedBy) {
        return base != null && contradictsOwnFinals() ? fleet.withChangesPostponed(base, agreedBy) : fleet;
    }

    /** The change stays as it is, and the hubs' finals may differ. */
    void onPostponementRefused() {
        begin(Long.MIN_VALUE);
    }

    /** Whether a site has stored the present version, and either hub is still waiting to hear the other confirm it. */
    boolean awaitsOtherHub() {
        boolean isPeerWaiting = heard.version() < active.get().version() || heard.isWaiting();
        return isAtSite() && (base != null || (links.peer().isUp() && isPeerWaiting));
    }

    /** A sentence for an operator, while finals are held. */
    Optional<String> whyFinalsWait() {
        return base().map(earlier ->
                "a change of the fleet is not yet safe from the loss of a hub's disk, so the windows that it touches are not"
                        + " made final. It waits for "
                        + (versionAtSite == active.get().version()
                                ? "the other hub to confirm it. Bring that hub back, or remove it if it is lost"
                                : "any site in service to store it. Bring one back, or write them all off"));
    }

    void onPeersWord(Confirmation word) {
        heard = word;
    }

    void poll(Now now) {
        long version = active.get().version();
        boolean isAtSiteForPeer = heard.version() == version && heard.isAtSite();
        if (versionAtSite != version && (isAtSiteForPeer || copies.isAtSiteIfAnyServes(now))) {
            versionAtSite = version;
        }
        if (base != null
                && isAtSite()
                && (isAtSiteForPeer || links.peer().name().isEmpty())) {
            end();
        }
        announcement.keepTold(new Confirmation(version, isAtSite(), base != null), now);
    }

    private boolean isAtSite() {
        return versionAtSite == active.get().version() && !contradictsOwnFinals();
    }

    /** The write of the fleet that follows makes the note last. */
    private void begin(long finalsUpTo) {
        if (base == null) {
            base = active.get();
            begunOn = links.peer().session();
        }
        ownFinalsUpTo = finalsUpTo;
        var out = new ByteWriter().signed(ownFinalsUpTo);
        base.write(out);
        store.write(List.of(new Store.Put(KEY, out.toArray())));
    }

    private void end() {
        if (begunOn != links.peer().session()) {
            // The other hub may have run without the change since it last denied having a final.
            answers.askPeerAnew();
        }
        base = null;
        ownFinalsUpTo = Long.MIN_VALUE;
        store.write(List.of(new Store.Delete(KEY)));
        store.sync();
    }
}
