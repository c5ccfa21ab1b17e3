package skycube.hub.catalog;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.View;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.links.CatalogSync;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.SlidingPanePolicy;
import skycube.sql.ConditionBudget;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;
import skycube.wire.vote.FinalWindowClaims;

/**
 * Writes the entries of a hub's catalog: it hands out their ids, checks that they fit, and removes those that are no longer
 * needed. {@link QueryRegistrar}, {@link QueryDeleter}, {@link LookupUploader} and {@link LookBackRunner} make their changes through it.
 *
 * <p>A change has three steps: {@link #awaitChanges}, the change itself, and {@link #awaitStored}. So a hub without a quorum changes nothing.
 */
public final class CatalogWriter {
    /** How long a quorum may take to confirm a change of the catalog. */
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
    private final CatalogQuorum quorum;
    private final LookupUploadManager lookups;
    private final HubRemovalTracker removal;
    private final StoredConfirmations confirmations;
    private final ChangeAnnouncements announcements;
    private final TimedWaits waits = new TimedWaits();

    private long clearedAt;
    private CompletableFuture<Boolean> rejoining = CompletableFuture.completedFuture(false);
    /** Each id that is taken must enter the catalog, or it leaves a gap between two {@link DeletedIds} for good. */
    private long nextId;

    /**
     * @param isSureOfFleet whether this hub can have missed no change of the fleet
     * @param polledAt the time of the hub's latest turn
     */
    public CatalogWriter(
            HubDependencies parts,
            HubCatalogStore catalogStore,
            LinkComponents links,
            AnswerComponents answers,
            BooleanSupplier isSureOfFleet,
            Supplier<Now> polledAt) {

        self = parts.name();
        this.catalogStore = catalogStore;
        this.links = links;
        this.answers = answers;
        this.polledAt = polledAt;
        lookups = new LookupUploadManager(catalogStore::catalog);
        announcements = new ChangeAnnouncements(this, catalogStore::catalog);
        removal = new HubRemovalTracker(self, parts.store());
        quorum = new CatalogQuorum(links, isSureOfFleet, parts.draft(), parts.random());
        // A stored counter could come back with an old disk, and give a new query the id of a deleted one.
        nextId = parts.random().nextLong();
        confirmations = new StoredConfirmations(
                this, parts.store(), periods -> answers.plans().update(periods, periods, unaskedBefore()));
        catalogStore.listen(change -> answers.plans()
                .update(change.removed(), confirmations.onChange(change.removed(), change.added()), unaskedBefore()));
    }

    /** Signs and adds entries that this hub vouches for. */
    public void learn(List<? extends Catalog.Entry> entries) {
        learnProved(SignedEntry.unsigned(entries));
    }

    public void learnProved(List<SignedEntry> entries) {
        catalogStore.add(entries);
    }

    /** Before this time, the other hub may have made windows anew without asking this folder for their finals. */
    long unaskedBefore() {
        return links.sites().fleet().hub(self).isEmpty()
                ? Long.MAX_VALUE
                : links.membership().diskLosses().atThisHub();
    }

    /** Call it when the entries that have arrived are stored, and before the catalog is offered to other nodes. */
    public void poll(Now now) {
        followOwnRemoval(now);
        if (now.since(clearedAt) >= CLEAR_MILLIS) {
            clearedAt = now.elapsed();
            removeUnneededEntries(now.elapsed() + CONFIRM_MILLIS);
        }
        quorum.advance(now);
        waits.poll(now);
        confirmations.poll(now);
        quorum.send(now);
    }

    /** A hub that was removed brings nothing back: once it is added again, it keeps only the entries that a quorum sends it. */
    private void followOwnRemoval(Now now) {
        Fleet fleet = links.sites().fleet();
        if (!catalogStore.isWithholding() && removal.wasRemoved(fleet)) {
            catalogStore.withholdEntries();
            links.connections().hangUpOnAll(now); // Each open session would go on offering the old entries.
        }
        if (catalogStore.isWithholding() && fleet.hub(self).isPresent() && rejoining.isDone()) {
            rejoining = awaitChanges(now.elapsed() + CONFIRM_MILLIS);
        }
    }

    private void finishRejoining() {
        Fleet fleet = links.sites().fleet();
        if (catalogStore.isWithholding() && fleet.hub(self).isPresent()) {
            catalogStore.dropWithheldEntries();
            removal.onRejoined(fleet);
        }
    }

    private void removeUnneededEntries(long deadline) {
        long sealed = links.sites().time().sealed();
        learn(catalogStore
                .lookBacksBefore(sealed - LOOK_BACK_LIFE_MILLIS)
                .map(DeletedIds::of)
                .toList());
        removeOldTombstones(deadline);
        announcements.removeOld(sealed, deadline);
        if (lookups.hasOutdatedUploads()) {
            var _ = awaitChanges(deadline)
                    .thenAccept(isCurrent -> remove(lookups.takeUnneeded(isCurrent && hearsEveryHub(), sealed)));
        }
    }

    /** A tombstone goes only once a quorum has the digest of its name, so that lost disks cannot forget both. */
    private void removeOldTombstones(long deadline) {
        List<QueryDefinition> newestFirst = catalogStore.names().dispensableTombstones();
        List<QueryDefinition> old = newestFirst.stream().skip(TOMBSTONES_KEPT).toList();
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
            var _ = awaitStored(remembered.entries(), deadline)
                    .thenAccept(areKept -> remove(areKept ? old : List.of()));
        }
    }

    void remove(List<QueryDefinition> entries) {
        learn(entries.stream().map(DeletedIds::of).toList());
    }

    ChangeAnnouncements announcements() {
        return announcements;
    }

    public LookupIndex lookups() {
        return lookups.index();
    }

    public QueryDescriber describer() {
        return new QueryDescriber(answers.plans(), answers.costlyViews(), links.sites(), lookups(), polledAt.get());
    }

    /** Adds an upload that comes after all others of its name, or says why there is no room for it. A deletion needs none. */
    Optional<String> tryAddUpload(String name, byte[] content, String owner) {
        List<QueryDefinition> pieces = lookups.draft(name, content, owner, nextId, time());
        Optional<String> refusal = content.length > 0 ? catalogStore.quota().refusal(pieces) : Optional.empty();
        if (refusal.isEmpty()) {
            nextId += pieces.size();
            learn(pieces);
        }
        return refusal;
    }

    /** Completes with whether this hub has, by that elapsed time, every change that was acknowledged before now. */
    CompletableFuture<Boolean> awaitChanges(long deadline) {
        return waits.await(quorum.read(deadline), deadline).thenApply(isCurrent -> {
            if (isCurrent) {
                finishRejoining();
            }
            return isCurrent;
        });
    }

    /** The same, with the changes that any one site has, though they were never acknowledged. */
    CompletableFuture<Boolean> awaitEverySite(long deadline) {
        return waits.await(quorum.readEverySite(deadline), deadline);
    }

    /** The same, with the other hub's changes too. */
    CompletableFuture<Boolean> awaitEveryNode(long deadline) {
        return links.peer().name().isEmpty()
                ? awaitEverySite(deadline)
                : awaitEverySite(deadline).thenCombine(awaitOtherHub(List.of(), deadline), Boolean::logicalAnd);
    }

    /** The same for a one-time question, which does not wait for a quorum that is out of reach. */
    public CompletableFuture<Boolean> awaitChangesIfInReach(long waitMillis, Now now) {
        return quorum.isInReach(now)
                ? awaitChanges(now.elapsed() + waitMillis)
                : CompletableFuture.completedFuture(false);
    }

    /**
     * Completes with whether this hub has every change that was, or may yet be, acknowledged by a hub that did not know of that entry. A quorum
     * must have the entry. If the other hub does not take it, that hub's changes under way have their time to reach a quorum.
     */
    public CompletableFuture<Boolean> awaitChangesUnawareOf(QueryDefinition entry, Now now) {
        long deadline = now.elapsed() + CONFIRM_MILLIS;
        return links.peer().name().isEmpty()
                ? CompletableFuture.completedFuture(true)
                : awaitOtherHub(List.of(entry), deadline)
                        .thenCompose(hasIt ->
                                hasIt ? awaitOtherHub(List.of(), deadline) : CompletableFuture.completedFuture(false))
                        .thenCompose(hasAll -> hasAll
                                ? CompletableFuture.completedFuture(true)
                                : awaitChanges(deadline + CONFIRM_MILLIS));
    }

    private CompletableFuture<Boolean> awaitOtherHub(List<QueryDefinition> entries, long deadline) {
        CatalogSync sync =
                links.syncs().withOtherHub(entries, links.connections().newRequest());
        return waits.await(() -> sync.isDone(polledAt.get()), deadline);
    }

    /** Completes with whether a quorum has stored those entries by that elapsed time, so that they may be acknowledged. */
    CompletableFuture<Boolean> awaitStored(List<QueryDefinition> entries, long deadline) {
        return waits.await(quorum.write(entries, deadline), deadline);
    }

    /** The same for a proposed replacement. It gives what the sites that have it had been told of finals by then: see {@link CatalogQuorum#propose}. */
    CompletableFuture<Optional<FinalWindowClaims>> awaitClaimsBefore(QueryDefinition proposal, long deadline) {
        Supplier<Optional<FinalWindowClaims>> claims = quorum.propose(proposal, deadline);
        return waits.await(() -> claims.get().isPresent(), deadline).thenApply(_ -> claims.get());
    }

    /** Completes in a later {@link #poll}, with whether the condition came true by that elapsed time. */
    CompletableFuture<Boolean> await(BooleanSupplier condition, long deadline) {
        return waits.await(condition, deadline);
    }

    /** The stored catalog's periods, as {@link StoredConfirmations} holds them back. */
    public List<DefinitionPeriod> periodsAtStart() {
        return confirmations.onStart(catalogStore.histories().periods().toList());
    }

    /** See {@link StoredConfirmations}. */
    boolean holdsFinalsOf(QueryDefinition definition) {
        return confirmations.holds(definition);
    }

    /** Whether this hub hears of the other's changes as they are made, and can expect a quorum to store its own. */
    boolean isInStep(Now now) {
        return hearsEveryHub() && quorum.isInReach(now) && !catalogStore.isWithholding();
    }

    private boolean hearsEveryHub() {
        return links.peer().name().isEmpty() || links.hasPeersCatalog();
    }

    /** The id that the definition for the next {@link #tryAdd} must have. */
    long nextId() {
        return nextId;
    }

    /** An id for an entry that the caller is sure to add. */
    long takeId() {
        return nextId++;
    }

    /** Says why the catalog has no room for the definition. Empty if it has. */
    Optional<String> lackOfRoom(QueryDefinition wanted) {
        return catalogStore.quota().refusal(wanted).or(() -> {
            List<Plan> plans = wanted.parts().stream()
                    .map(part -> SlidingPanePolicy.planFor(
                            part, Plan.compileStored(links.sites().fleet().schema(), part.sql())))
                    .toList();
            return answers.plans()
                    .slidingWindows()
                    .refusal(wanted, plans.stream().map(Plan::fingerprint).toList())
                    .or(() -> refusalOfConditions(
                            wanted, plans.stream().map(Plan::view).toList()));
        });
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
    private Optional<String> refusalOfConditions(QueryDefinition wanted, List<View> views) {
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

    boolean isOn(Feature feature) {
        return feature.isOnIn(links.sites().fleet());
    }

    long time() {
        return links.sites().time().earliest(polledAt.get());
    }
}
