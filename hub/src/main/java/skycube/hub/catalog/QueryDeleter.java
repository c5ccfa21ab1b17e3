package skycube.hub.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.Store;
import skycube.wire.QueryDefinition;

/** Deletes standing queries. A DELETE that a client repeats must not hit a newer query of the same name. */
public final class QueryDeleter {
    private final CatalogWriter writer;
    private final HubCatalogStore catalogStore;
    private final NamedDeletionTargets namedTargets;

    public QueryDeleter(CatalogWriter writer, HubCatalogStore catalogStore, Store store) {
        namedTargets = new NamedDeletionTargets(store);
        this.writer = writer;
        this.catalogStore = catalogStore;
    }

    /** @param mayDelete whether the client may delete a query. The one that has the name can change while the request waits. */
    public CompletableFuture<DeletionResult> delete(
            String name, OptionalLong id, Predicate<QueryDefinition> mayDelete, Now now) {
        if (id.isEmpty() && catalogStore.byName().get(name) instanceof QueryDefinition holder) {
            namedTargets.note(name, holder.queryId(), catalogStore.byName()::containsKey);
        }
        long deadline = now.elapsed() + CONFIRM_MILLIS;
        return writer.awaitChanges(deadline)
                .thenCompose(isCurrent -> isCurrent
                        ? deleteAsKnown(name, id, mayDelete, OptionalLong.empty(), deadline)
                        : completedFuture(DeletionResult.UNCONFIRMED));
    }

    /** @param announced the query whose deletion a quorum knows of. All is checked again after that wait. */
    private CompletableFuture<DeletionResult> deleteAsKnown(
            String name, OptionalLong id, Predicate<QueryDefinition> mayDelete, OptionalLong announced, long deadline) {
        NameIndex names = catalogStore.names();
        QueryDefinition target = id.isPresent()
                ? withId(name, id.getAsLong())
                : firstOf(names.live().get(name));
        if (target == null) {
            // An earlier try may have deleted it here alone, and "unknown" would then end the client's tries too soon.
            return confirm(names.deletedAs(name), DeletionResult.UNKNOWN, deadline);
        }
        if (target.deleted()) {
            return confirm(List.of(target), DeletionResult.DELETED, deadline);
        }
        if (!mayDelete.test(target)) {
            return completedFuture(DeletionResult.FORBIDDEN);
        }
        if (isRead(target.id())) {
            return completedFuture(DeletionResult.READ_BY_ANOTHER);
        }
        if (id.isEmpty() && mayRepeatAnotherDeletion(name, target)) {
            return completedFuture(DeletionResult.AMBIGUOUS);
        }
        OptionalLong targetId = OptionalLong.of(target.id());
        if (!announced.equals(targetId)) {
            return writer.announcements()
                    .announce(
                            ChangeAnnouncements.nameOf(target),
                            deadline,
                            DeletionResult.UNCONFIRMED,
                            () -> deleteAsKnown(name, id, mayDelete, targetId, deadline));
        }
        QueryDefinition tombstone = target.tombstone(name, names.timeOfNextChange(target.name(), writer.time()));
        writer.learn(List.of(tombstone));
        return confirm(List.of(tombstone), DeletionResult.DELETED, deadline);
    }

    /** A reader that the query reads in turn does not count, or a cycle that two hubs have made together could never be undone. */
    private boolean isRead(long id) {
        QueryHistories histories = catalogStore.histories();
        return histories
                .readersOf(id)
                .anyMatch(reader -> !histories.upstreamOf(List.of(id)).contains(reader.queryId()));
    }

    /** A query is deleted by the tombstone of its first definition. */
    private @Nullable QueryDefinition firstOf(@Nullable QueryDefinition newest) {
        return newest == null
                ? null
                : catalogStore.histories().of(newest.queryId()).first();
    }

    /** The definition with that id, live or deleted, if it is or was called so. */
    private @Nullable QueryDefinition withId(String name, long id) {
        return catalogStore
                .catalog()
                .find(id)
                .filter(known ->
                        known.replacement().isEmpty() && givenName(known.name()).equals(givenName(name)))
                .orElse(null);
    }

    private static String givenName(String name) {
        return name.split("~", 2)[0];
    }

    /** Whether a DELETE of that name was ever meant for another query. Nothing tells a late repeat of it from a new request. */
    private boolean mayRepeatAnotherDeletion(String name, QueryDefinition holder) {
        return namedTargets.isMeantForAnother(name, holder.id())
                || !catalogStore.names().deletedAs(name).isEmpty()
                || catalogStore.deletedNames().matcher().test(name)
                || (holder.priorDeletions() > 0 && holder.name().equals(name));
    }

    private CompletableFuture<DeletionResult> confirm(
            List<QueryDefinition> tombstones, DeletionResult outcome, long deadline) {
        return writer.awaitStored(tombstones, deadline)
                .thenApply(isStored -> isStored ? outcome : DeletionResult.UNCONFIRMED);
    }
}
