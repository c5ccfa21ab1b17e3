package skycube.hub.catalog;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.View;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.LookupIndex;
import skycube.sql.ConditionBudget;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

/**
 * Writes the entries of a hub's catalog: it hands out their ids, checks that they fit, and removes those that are no longer
 * needed. {@link QueryRegistrar}, {@link QueryDeleter}, {@link LookupUploader} and {@link LookBackRunner} make their changes through it.
 */
public final class CatalogWriter {
    /** How long a second machine may take to confirm a change of the catalog. */
    static final long CONFIRM_MILLIS = 8_000;
    /** A one-time question stays in the catalog if its hub dies. Either hub removes it after this time. */
    private static final long LOOK_BACK_LIFE_MILLIS = 3_600_000;

    private static final long CLEAR_MILLIS = 60_000;

    /** The newest deletions keep their tombstones, by which a repeated DELETE gets the same reply. {@link DeletedNames} has the others. */
    private static final int TOMBSTONES_KEPT = 1_000;

    private final String self;
    private final HubCatalogStore catalogStore;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final Supplier<Now> polledAt;
    private final CatalogUpToDateCheck upToDateCheck;
    private final LookupUploadManager lookups;
    private final DeniedQueries denied;
    private final TimedWaits waits = new TimedWaits();

    private long clearedAt;
    /** Each id that is taken must enter the catalog, or it leaves a gap between two {@link DeletedIds} for good. */
    private long nextId;

    /** @param polledAt the time of the hub's latest turn */
    public CatalogWriter(
            HubDependencies parts,
            HubCatalogStore catalogStore,
            LinkComponents links,
            AnswerComponents answers,
            Supplier<Now> polledAt) {

        self = parts.name();
        this.catalogStore = catalogStore;
        this.links = links;
        this.answers = answers;
        this.polledAt = polledAt;
        lookups = new LookupUploadManager(catalogStore::catalog);
        denied = new DeniedQueries(parts.store());
        upToDateCheck = new CatalogUpToDateCheck(parts.store(), links, polledAt);
        // A stored counter could come back with an old disk, and give a new query the id of a deleted one.
        nextId = parts.random().nextLong();
    }

    /** Signs and adds entries that this hub vouches for. */
    public void learn(List<? extends Catalog.Entry> entries) {
        learnProved(SignedEntry.unsigned(entries));
    }

    public void learnProved(List<SignedEntry> entries) {
        Catalog before = catalogStore.catalog();
        catalogStore.add(entries);
        catalogStore.add(SignedEntry.unsigned(entries.stream()
                .filter(signed -> !before.has(signed.entry()))
                .flatMap(signed -> tombstoneIfDenied(signed.entry()))
                .toList()));
        Catalog after = catalogStore.catalog();
        if (after != before) {
            answers.plans()
                    .update(
                            Catalog.livePartsOf(after.removedSince(before)),
                            Catalog.livePartsOf(after.addedSince(before)),
                            unaskedBefore());
        }
    }

    private Stream<QueryDefinition> tombstoneIfDenied(Catalog.Entry entry) {
        return entry instanceof QueryDefinition query && !query.deleted() && denied.contains(query)
                ? Stream.of(query.tombstone(query.name(), query.createdAt()))
                : Stream.empty();
    }

    /** A DELETE is told that there is no such query. It is carried out after all if a removed hub brings one back. */
    void noteDenial(String name, OptionalLong id) {
        if (links.sites().fleet().hasRemovedAnyHub() && !name.startsWith("~")) {
            denied.add(name, id, Math.min(time(), removedHubsQueriesBefore()));
        }
    }

    /**
     * A removed hub takes queries until it hears of its removal. While this hub is the only one, no other can have added a query
     * that is unknown here. A hub of the fleet can, and may yet acknowledge it when the PUT is repeated.
     */
    private long removedHubsQueriesBefore() {
        long removedAt = links.membership().diskLosses().atEitherHub();
        return links.peer().name().isEmpty()
                ? Math.max(removedAt, links.sites().time().sealed())
                : removedAt;
    }

    /** Before this time, the other hub may have made windows anew without asking this folder for their finals. */
    private long unaskedBefore() {
        return links.sites().fleet().hub(self).isEmpty()
                ? Long.MAX_VALUE
                : links.membership().diskLosses().atThisHub();
    }

    /** See {@link CatalogUpToDateCheck#isGivenUp}. */
    public boolean isGivenUp(String site, Catalog.Entry entry) {
        return upToDateCheck.isGivenUp(site, entry);
    }

    public void poll(Now now) {
        if (now.since(clearedAt) >= CLEAR_MILLIS) {
            clearedAt = now.elapsed();
            removeUnneededEntries();
        }
        upToDateCheck.poll(catalogStore.synced(), now);
        waits.poll(now);
    }

    private void removeUnneededEntries() {
        learn(catalogStore
                .lookBacksBefore(links.sites().time().sealed() - LOOK_BACK_LIFE_MILLIS)
                .map(DeletedIds::of)
                .toList());
        removeOldTombstones();
        boolean isInTouch = links.peer().name().isEmpty() || links.hasPeersCatalog();
        learn(
                lookups
                        .takeUnneeded(
                                isInTouch,
                                upToDateCheck::mayHaveLostChangeAfter,
                                links.sites().time().sealed())
                        .stream()
                        .map(DeletedIds::of)
                        .toList());
    }

    /** A tombstone goes only once a second machine has both it and the digest of its name, so that a lost disk forgets neither. */
    private void removeOldTombstones() {
        List<QueryDefinition> newestFirst = catalogStore.names().dispensableTombstones();
        List<QueryDefinition> old = newestFirst.stream()
                .skip(TOMBSTONES_KEPT)
                .filter(links.catalogs()::isStoredElsewhere)
                .toList();
        DeletedNames remembered = catalogStore.deletedNames();
        if (!old.isEmpty() && !old.stream().map(QueryDefinition::name).allMatch(remembered.matcher())) {
            // The newer names go in too, so one entry serves for the next thousand deletions.
            List<String> names =
                    newestFirst.reversed().stream().map(QueryDefinition::name).toList();
            List<QueryDefinition> entries = remembered.entriesFor(names, nextId, time());
            nextId += entries.size();
            learn(entries);
        }
        if (!old.isEmpty()) {
            BooleanSupplier areNamesKept =
                    () -> remembered.entries().stream().allMatch(links.catalogs()::isStoredElsewhere);
            var _ = waits.await(areNamesKept, CONFIRM_MILLIS, polledAt.get())
                    .thenAccept(areKept ->
                            learn(areKept ? old.stream().map(DeletedIds::of).toList() : List.of()));
        }
    }

    public LookupIndex lookups() {
        return lookups.index();
    }

    public QueryDescriber describer() {
        return new QueryDescriber(answers.plans(), answers.costlyViews(), links.sites(), polledAt.get());
    }

    /** Adds an upload that comes after all others of its name, or says why there is no room for it. A deletion needs none. */
    Optional<String> tryAddUpload(String name, byte[] content, String owner) {
        List<QueryDefinition> pieces =
                lookups.draft(name, content, owner, nextId, upToDateCheck.afterLostChanges(time()));
        Optional<String> refusal = content.length > 0 ? catalogStore.quota().refusal(pieces) : Optional.empty();
        if (refusal.isEmpty()) {
            nextId += pieces.size();
            learn(pieces);
        }
        return refusal;
    }

    /** Completes with whether every change has arrived that was acknowledged before now. */
    CompletableFuture<Boolean> awaitChanges(Now now) {
        return waits.await(upToDateCheck.inquire(now), CONFIRM_MILLIS, now);
    }

    /** Completes in a later {@link #poll}, with whether the condition came true in time. */
    CompletableFuture<Boolean> await(BooleanSupplier condition, long millis, Now now) {
        return waits.await(condition, millis, now);
    }

    CatalogUpToDateCheck upToDateCheck() {
        return upToDateCheck;
    }

    /** The id that the definition for the next {@link #tryAdd} must have. */
    long nextId() {
        return nextId;
    }

    /** Says why the catalog has no room for the definition. Empty if it has. */
    Optional<String> lackOfRoom(QueryDefinition wanted) {
        return catalogStore.quota().refusal(wanted).or(() -> refusalOfConditions(wanted));
    }

    /** Adds a definition that has the next id, or says why there is no room for it. */
    Optional<String> tryAdd(QueryDefinition definition) {
        Optional<String> refusal = lackOfRoom(definition);
        if (refusal.isEmpty()) {
            nextId++;
            learn(List.of(definition));
        }
        return refusal;
    }

    /** One-time questions have a budget of their own, as they have a quota. */
    private Optional<String> refusalOfConditions(QueryDefinition wanted) {
        List<View> views = wanted.parts().stream()
                .map(part -> Plan.compileStored(links.sites().fleet().schema(), part.sql())
                        .view())
                .toList();
        Predicate<QueryDefinition> isOfKind = known -> known.isLookBack() == wanted.isLookBack();
        Predicate<QueryDefinition> isOwn = isOfKind.and(known -> known.owner().equals(wanted.owner()));
        return IntStream.range(0, views.size())
                .mapToObj(part -> ConditionBudget.refusal(
                        Stream.concat(
                                answers.plans().viewsOfQueries(isOfKind),
                                views.stream().limit(part)),
                        Stream.concat(
                                answers.plans().viewsOfQueries(isOwn),
                                views.stream().limit(part)),
                        views.get(part)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    long time() {
        return links.sites().time().earliest(polledAt.get());
    }
}
