package skycube.hub.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.links.HubDiskLossTimes;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Catalog;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.QueryDefinition;
import skycube.wire.Session;

/**
 * Keeps a hub from answering a PUT or a DELETE by a catalog that lacks a change which the other hub has acknowledged.
 *
 * <p>A new query or lookup is acknowledged once the other hub or one site in service has stored it. So a hub learns of every such
 * change by asking the other hub, or else all sites in service. Once a hub may have lost its disk, one site can have the
 * only copy of an earlier deletion or query. So every site is asked then, and until all have replied the hubs' word is not enough.
 * A site that is written off is not asked, so what only it has by then is given up. A retired one is asked for as long as it
 * votes, and it votes until a hub has had its catalog.
 *
 * <pre>
 * 'c'     the time of the newest loss of a hub's disk since which every site has replied
 * </pre>
 */
final class CatalogUpToDateCheck {
    /** The sites are asked too if the other hub, which seems to be connected, has not replied within this time. */
    private static final long PEER_REPLY_MILLIS = 1_000;

    /** A site can be away for days, and each check looks at all sites. */
    private static final long CHECK_MILLIS = 250;

    private static final int SITES_FOR_A_DELETION = 2;

    private static final byte[] KEY = StoreTable.CATALOG_REPLIES.prefix();

    private final Store store;
    private final LinkComponents links;
    private final Supplier<Now> polledAt;
    /** These two are times from {@link HubDiskLossTimes}: the loss that the sites were asked after, and the last that is made up. */
    private long askedAfterLoss = Long.MIN_VALUE;

    private long madeUpLoss;
    private long requestAfterLoss;
    private long checkedAt = Now.LONG_AGO;
    private Catalog sharedWithOtherHub = Catalog.EMPTY;
    /** The other hub's entry in the fleet, as it was when their catalogs were last equal. */
    private Optional<Fleet.Hub> sharedUnder = Optional.empty();

    CatalogUpToDateCheck(Store store, LinkComponents links, Supplier<Now> polledAt) {
        this.store = store;
        madeUpLoss = store.get(KEY) instanceof byte[] stored ? new ByteReader(stored).signed() : Long.MIN_VALUE;
        this.links = links;
        this.polledAt = polledAt;
    }

    /** Call it when the entries that have arrived are stored. */
    void poll(Catalog stored, Now now) {
        if (peer().filter(session ->
                        session.peerHasStoredAll(stored) && session.unstored().isEmpty())
                .isPresent()) {
            sharedWithOtherHub = stored;
            sharedUnder = otherHub();
        }
        long loss = links.membership().diskLosses().atEitherHub();
        if (loss == madeUpLoss || now.since(checkedAt) < CHECK_MILLIS) {
            return;
        }
        checkedAt = now.elapsed();
        if (loss != askedAfterLoss) {
            askedAfterLoss = loss;
            requestAfterLoss = links.connections().newRequest();
        }
        if (links.catalogs().hasAnySitesCatalog() && haveAllSitesReplied(requestAfterLoss)) {
            madeUpLoss = loss;
            store.write(List.of(new Store.Put(KEY, new ByteWriter().signed(loss).toArray())));
        }
    }

    /** Whether that query is on a second machine, from which it would not be given up. */
    boolean isStoredElsewhere(QueryDefinition query) {
        return peer().filter(session -> session.peerHasStored(query)).isPresent()
                || links.catalogs().sitesThatStored(query).anyMatch(this::keepsNewEntries);
    }

    /**
     * Whether an entry that this hub lacks comes too late from that site. The hub has made up a later loss of a disk without the
     * site, and may since have told clients that the query is unknown, or that it stands.
     */
    boolean isGivenUp(String site, Catalog.Entry entry) {
        return entry instanceof QueryDefinition change
                && (change.deleted() ? change.deletedAt() : change.createdAt()) < madeUpLoss
                && isPassedOver(site);
    }

    /**
     * Whether that deletion is stored at the other hub, or else at two sites. A hub answers every query that it knows, without asking
     * anyone. So with one site, a lost disk would bring the query back for as long as that site is away.
     */
    boolean isConfirmed(QueryDefinition tombstone) {
        if (peer().filter(session -> session.peerHasStored(tombstone)).isPresent()) {
            return true;
        }
        List<String> keepers =
                sitesToAsk().stream().filter(site -> !hasLeft(site)).toList();
        if (keepers.isEmpty()) {
            return isOnlyHub() && links.catalogs().isStoredElsewhere(tombstone);
        }
        return links.catalogs()
                        .sitesThatStored(tombstone)
                        .distinct()
                        .filter(keepers::contains)
                        .count()
                >= Math.min(SITES_FOR_A_DELETION, keepers.size());
    }

    /** Whether the two hubs have had equal catalogs with that query in them, so that neither can know its name as another's. */
    boolean wasSharedWithOtherHub(QueryDefinition query) {
        return isOnlyHub() || sharedWithOtherHub.find(query.id()).isPresent();
    }

    /**
     * Returns a condition that holds once every change has arrived that was acknowledged before this call. Testing it
     * sends the request over each connection that has not had it, so it must be tested in every turn.
     */
    BooleanSupplier inquire(Now began) {
        return inquire(began, this::haveAllSitesReplied);
    }

    /** As {@link #inquire(Now)}, but one site is enough that has stored those entries, and was in service when they were made. */
    BooleanSupplier inquireAtASiteWith(List<QueryDefinition> entries, Now began) {
        long madeAt = entries.getFirst().createdAt();
        return inquire(
                began,
                request -> haveAllSitesReplied(request)
                        || fleetSitesToAsk()
                                .filter(site -> site.isInServiceAt(madeAt))
                                .map(site -> links.connections().sessionOf(site.name()))
                                .anyMatch(session -> hasStored(session, entries) && hasReplied(session, request)));
    }

    private BooleanSupplier inquire(Now began, LongPredicate haveSitesReplied) {
        long request = links.connections().newRequest();
        return () -> {
            boolean waitsForPeer = peer().isPresent() && polledAt.get().since(began.elapsed()) < PEER_REPLY_MILLIS;
            return isOnlyHub() || hasReplied(peer(), request) || (!waitsForPeer && haveSitesReplied.test(request));
        };
    }

    /** Whether the other hub has stored those entries, or else will get them from whichever site it hears. */
    boolean isStoredWhereOtherHubLooks(List<QueryDefinition> entries) {
        return entries.reversed().stream().allMatch(this::isStoredElsewhere)
                && (isOnlyHub()
                        || hasStored(peer(), entries)
                        || sitesToAsk().stream()
                                .allMatch(site -> hasStored(links.connections().sessionOf(site), entries)));
    }

    private static boolean hasStored(Optional<Session> session, List<QueryDefinition> entries) {
        return session.filter(open -> entries.reversed().stream().allMatch(open::peerHasStored))
                .isPresent();
    }

    /** As {@link #inquire(Now)}, and the condition also rules out a change after that time which a hub lost with its disk. */
    BooleanSupplier inquireAfter(long time, Now began) {
        BooleanSupplier hasChanges = inquire(began);
        return () -> hasChanges.getAsBoolean() && !mayHaveLostChangeAfter(time);
    }

    /** That time, or a later one if a change that a hub lost with its disk can be as late. */
    long afterLostChanges(long time) {
        return mayHaveLostChangeAfter(time) ? links.membership().diskLosses().atEitherHub() : time;
    }

    /** Whether a site that has yet to reply can have the only copy of a change that a hub made after that time. */
    boolean mayHaveLostChangeAfter(long time) {
        long loss = links.membership().diskLosses().atEitherHub();
        return loss != madeUpLoss && time < loss && !sitesToAsk().isEmpty();
    }

    /** Whether the other hub was added again, has not been heard since, and may bring a query that no site in service has. */
    boolean mayOtherHubBringBackQueries() {
        Fleet fleet = links.sites().fleet();
        return otherHub().filter(fleet::mayHaveAddedAgain).isPresent()
                && !otherHub().equals(sharedUnder)
                && fleet.sites().stream().anyMatch(site -> site.writeOff().isPresent());
    }

    private Optional<Fleet.Hub> otherHub() {
        return links.peer().name().flatMap(links.sites().fleet()::hub);
    }

    /** With no site to ask, those that have left are all that a hub has to go by. */
    private boolean isPassedOver(String site) {
        return hasLeft(site) && !links.sites().isVoter(site) && !sitesToAsk().isEmpty();
    }

    /** A retired site may have handed over its catalog already. */
    private boolean keepsNewEntries(String site) {
        return !hasLeft(site) || sitesToAsk().isEmpty();
    }

    private boolean hasLeft(String site) {
        return links.sites().isWrittenOff(site, polledAt.get()) || links.sites().hasRetired(site, polledAt.get());
    }

    private boolean haveAllSitesReplied(long request) {
        boolean haveAll = true;
        for (String site : sitesToAsk()) {
            haveAll &= hasReplied(links.connections().sessionOf(site), request);
        }
        return haveAll;
    }

    private boolean hasReplied(Optional<Session> session, long request) {
        session.ifPresent(open -> open.requestChanges(request, polledAt.get()));
        return session.filter(open ->
                        open.answeredRequest() >= request && open.unstored().isEmpty())
                .isPresent();
    }

    private boolean isOnlyHub() {
        return links.peer().name().isEmpty();
    }

    private Optional<Session> peer() {
        return Optional.ofNullable(links.peer().session());
    }

    private List<String> sitesToAsk() {
        return fleetSitesToAsk().map(FleetSite::name).toList();
    }

    private Stream<FleetSite> fleetSitesToAsk() {
        long time = links.sites().latestTime(polledAt.get());
        return links.sites().active().stream()
                .map(SiteReceiver::site)
                .filter(site -> site.isInServiceAt(time)
                        || (site.until() <= time && links.sites().isVoter(site.name())));
    }
}
