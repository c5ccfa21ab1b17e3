package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.catalog.BundlePlanner.Candidate;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.BundleIndex;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Bundle;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;

/**
 * Adds and deletes this hub's bundles, so that <b>no window changes its view</b> here. A hub uses just the bundles that its
 * present disk has noted, and keeps the catalog in line with that. It makes them only for windows that have not begun, and deletes one only when no unfinished window is in it.
 *
 * <p>The fleet's first hub chooses the members, and the other copies its choice. That saves bytes, and no answer depends on it.
 *
 * <pre>
 * '&amp;' id   this hub uses the bundle with that id
 * </pre>
 */
public final class BundleManager {
    private static final long ROUND_MILLIS = 5_000;

    /** A round goes through all queries, so there is only one in this time once the catalog has not changed for as long. */
    private static final long QUIET_MILLIS = 60_000;

    /** A bundle begins this far ahead, so a site that is in reach has it in time. The other hub has a round or two to copy it. */
    private static final long LEAD_MILLIS = 15_000;

    private final String self;
    private final Store store;
    private final HubCatalogStore catalogStore;
    private final CatalogWriter writer;
    private final LinkComponents links;
    private final SharedPlans plans;
    private Catalog seen = Catalog.EMPTY;

    /** Without those in this hub's name that it has not made. */
    private BundleIndex index = BundleIndex.EMPTY;

    /** Those, which a lost disk has left behind. Their windows may have been shown from another view since. */
    private final List<QueryDefinition> disowned = new ArrayList<>();

    private long roundAt = Now.LONG_AGO;
    private long changedAt = Now.LONG_AGO;

    public BundleManager(
            String self,
            Store store,
            HubCatalogStore catalogStore,
            CatalogWriter writer,
            LinkComponents links,
            SharedPlans plans) {
        this.self = self;
        this.store = store;
        this.catalogStore = catalogStore;
        this.writer = writer;
        this.links = links;
        this.plans = plans;
        followCatalog();
    }

    /** Call it once the entries that have arrived are stored, and before any window is evaluated. */
    public void poll(boolean isServing, Now now) {
        changedAt = seen == catalogStore.catalog() ? changedAt : now.elapsed();
        followCatalog();
        delete(disowned.stream());
        disowned.clear();
        Fleet fleet = links.sites().fleet();
        long pauseMillis = now.since(changedAt) < QUIET_MILLIS ? ROUND_MILLIS : QUIET_MILLIS;
        if (isServing && now.since(roundAt) >= pauseMillis && Feature.BUNDLES.isOnIn(fleet)) {
            roundAt = now.elapsed();
            deleteUnused();
            // While the other hub cannot copy a bundle, the sites would report its members twice.
            if (writer.isInStep(now) && links.sites().time().hasSecondClock(now)) {
                add(fleet.hubs().getFirst().name(), writer.time());
            }
        }
    }

    private void followCatalog() {
        if (seen == catalogStore.catalog()) {
            return;
        }
        BundleIndex.carriersIn(catalogStore.catalog().removedSince(seen)).forEach(this::renewIfLost);
        Catalog before = seen;
        seen = catalogStore.catalog();
        List<QueryDefinition> removed = BundleIndex.carriersIn(seen.removedSince(before));
        var added = new ArrayList<>(BundleIndex.carriersIn(seen.addedSince(before)));
        if (!removed.isEmpty() || !added.isEmpty()) {
            added.stream()
                    .filter(one -> one.bundle().orElseThrow().hub().equals(self) && !isNoted(one))
                    .forEach(disowned::add);
            added.removeAll(disowned);
            index = index.after(removed, added);
            plans.setBundles(member -> index.entriesOf(self, member));
        }
    }

    /** A hub on an old disk can still use a bundle that it has deleted since. It adds that again, in the same place among its others. */
    private void renewIfLost(QueryDefinition removed) {
        if (catalogStore.catalog().find(removed.id()).isEmpty() && isNoted(removed)) {
            writer.learn(List.of(noted(removed.bundle().orElseThrow(), removed.createdAt())));
            store.write(List.of(new Store.Remove(keyOf(removed.id()))));
        }
    }

    private boolean isNoted(QueryDefinition carrier) {
        return store.get(keyOf(carrier.id())) != null;
    }

    /** The caller adds it to the catalog, so the note is on the disk no later than the bundle. */
    private QueryDefinition noted(Bundle bundle, long createdAt) {
        QueryDefinition carrier = QueryDefinition.of(bundle, writer.takeId(), createdAt);
        store.write(List.of(new Store.Put(keyOf(carrier.id()), new byte[0])));
        return carrier;
    }

    /** A removed hub's bundles stay, since it may be added again with windows that it has shown from them. Sites ignore them meanwhile. */
    private void deleteUnused() {
        Set<BundleIndex.Entry> used = new HashSet<>();
        for (LiveQueryState query : index.all().isEmpty() ? List.<LiveQueryState>of() : plans.queries()) {
            query.sharedPlan().reportedViews().member().stream()
                    .flatMap(member ->
                            index.periodsOf(self, member, query.windows().length()).stream())
                    .filter(period -> !used.contains(period.entry())
                            && query.neededFrom()
                                    < Math.min(query.until(), period.starts().end()))
                    .forEach(period -> used.add(period.entry()));
        }
        delete(index.all().stream()
                .filter(entry -> entry.bundle().hub().equals(self) && !used.contains(entry))
                .map(BundleIndex.Entry::carrier));
    }

    private void delete(Stream<QueryDefinition> carriers) {
        List<DeletedIds> ids = carriers.map(DeletedIds::of).toList();
        if (!ids.isEmpty()) {
            ids.forEach(one -> store.write(List.of(new Store.Remove(keyOf(one.first())))));
            writer.learn(ids);
            followCatalog();
        }
    }

    private void add(String chooser, long time) {
        List<Candidate> candidates = plans.queries().stream()
                .filter(query -> !query.definition().isLookBack() && !query.isReplaced())
                .flatMap(query -> query.sharedPlan().reportedViews().member().stream()
                        .map(member -> new Candidate(member, query.definition())))
                .toList();
        if (candidates.isEmpty()
                || plans.pendingAnswers().anyMatch(one -> one.window().start() >= time + ROUND_MILLIS)) {
            return; // The time is in doubt.
        }
        if (chooser.equals(self)) {
            store(new BundlePlanner(self, index, candidates, time).plan(time + LEAD_MILLIS), time);
        } else {
            store(copiesOf(chooser, candidates, time), time);
        }
    }

    /** A copy goes before all of this hub's bundles, so each that is newer at the chooser and has a member of it is copied again. */
    private List<Bundle> copiesOf(String chooser, List<Candidate> candidates, long time) {
        Set<BundleIndex.Entry> lacking = new HashSet<>();
        for (Candidate one : candidates) {
            Optional<Bundle> own = one.bundleAt(self, index).map(BundleIndex.Entry::bundle);
            one.bundleAt(chooser, index)
                    .filter(theirs -> !lacking.contains(theirs)
                            && own.filter(theirs.bundle()::isLike).isEmpty())
                    .ifPresent(lacking::add);
        }
        var copies = new ArrayList<Bundle>();
        for (BundleIndex.Entry entry : index.all().reversed()) {
            Bundle theirs = entry.bundle();
            if (lacking.contains(entry)
                    || (theirs.hub().equals(chooser) && copies.stream().anyMatch(theirs::overlaps))) {
                copies.add(
                        theirs.copyFor(self, Math.clamp(theirs.from(), time + ROUND_MILLIS, time + 2 * LEAD_MILLIS)));
            }
        }
        return copies;
    }

    /** Each is newer than all before it, whatever the clock says. */
    private void store(List<Bundle> bundles, long time) {
        long newest = index.all().isEmpty()
                ? time
                : Math.max(time, index.all().getFirst().carrier().createdAt());
        var carriers = new ArrayList<QueryDefinition>();
        for (Bundle bundle : bundles) {
            carriers.add(noted(bundle, ++newest));
        }
        writer.learn(carriers);
        followCatalog();
    }

    private static byte[] keyOf(long id) {
        return StoreTable.OWN_BUNDLES.key().fixed(id).toArray();
    }
}
