package skycube.hub.catalog;

import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.Store;
import skycube.wire.QueryDefinition;

/** Deletes standing queries. A DELETE that a client repeats must not hit a newer query of the same name. */
public final class QueryDeleter {

    private final CatalogWriter writer;
    private final HubCatalogStore catalogStore;

    private final Supplier<Now> polledAt;
    private final NamedDeletionTargets namedTargets;

    public QueryDeleter(CatalogWriter writer, HubCatalogStore catalogStore, Store store, Supplier<Now> polledAt) {
        namedTargets = new NamedDeletionTargets(store);
        this.writer = writer;
        this.catalogStore = catalogStore;

        this.polledAt = polledAt;
    }

    /** @param mayDelete whether the client may delete a query. The one that has the name can change while the request waits. */
    public CompletableFuture<DeletionResult> delete(
            String name, OptionalLong id, Predicate<QueryDefinition> mayDelete, Now now) {
        QueryDefinition known = targetOf(name, id);
        if (known != null && (id.isPresent() || knowsOtherHubsHolder(known))) {
            return deleteAsKnown(name, id, mayDelete, now);
        }
        if (known != null) {
            namedTargets.note(name, known.id(), catalogStore.byName()::containsKey);
        }
        // The other hub may just have added the query, or have given its name to another.
        DeletionResult inDoubt = known == null ? DeletionResult.UNCONFIRMED : DeletionResult.AMBIGUOUS;
        return writer.awaitChanges(now)
                .thenCompose(isCurrent -> isCurrent && targetOf(name, id) == null
                        ? awaitLostAdditions(name, id)
                        : CompletableFuture.completedFuture(isCurrent))
                .thenCompose(isCurrent -> isCurrent
                        ? deleteAsKnown(name, id, mayDelete, polledAt.get())
                        : CompletableFuture.completedFuture(inDoubt));
    }

    /** Whether the other hub can have given that query's name to none that this hub has not heard of. */
    private boolean knowsOtherHubsHolder(QueryDefinition query) {
        return writer.upToDateCheck().wasSharedWithOtherHub(query)
                || catalogStore.names().isContested(query.name());
    }

    /** A hub may have lost the query with its disk. Completes with true once no node can still bring it back. */
    private CompletableFuture<Boolean> awaitLostAdditions(String name, OptionalLong id) {
        long freeSince = catalogStore.names().deletedAs(name).stream()
                .filter(_ -> id.isEmpty())
                .mapToLong(QueryDefinition::deletedAt)
                .max()
                .orElse(Long.MIN_VALUE);
        return writer.await(
                () -> !writer.upToDateCheck().mayHaveLostChangeAfter(freeSince)
                        && !writer.upToDateCheck().mayOtherHubBringBackQueries(),
                CONFIRM_MILLIS,
                polledAt.get());
    }

    private @Nullable QueryDefinition targetOf(String name, OptionalLong id) {
        return id.isPresent()
                ? withId(name, id.getAsLong())
                : catalogStore.byName().get(name);
    }

    private CompletableFuture<DeletionResult> deleteAsKnown(
            String name, OptionalLong id, Predicate<QueryDefinition> mayDelete, Now now) {
        NameIndex names = catalogStore.names();
        QueryDefinition target = targetOf(name, id);
        if (target == null) {
            if (id.isPresent() || names.deletedAs(name).isEmpty()) {
                writer.noteDenial(name, id);
            }
            // An earlier try may have deleted it here alone, and "unknown" would then end the client's tries too soon.
            return confirm(names.deletedAs(name), DeletionResult.UNKNOWN, now);
        }
        if (target.deleted()) {
            return confirm(List.of(target), DeletionResult.DELETED, now);
        }
        if (!mayDelete.test(target)) {
            return CompletableFuture.completedFuture(DeletionResult.FORBIDDEN);
        }
        if (id.isEmpty() && mayRepeatAnotherDeletion(name, target)) {
            return CompletableFuture.completedFuture(DeletionResult.AMBIGUOUS);
        }
        QueryDefinition tombstone = target.tombstone(name, names.timeOfNextChange(target.name(), writer.time()));
        writer.learn(List.of(tombstone));
        return confirm(List.of(tombstone), DeletionResult.DELETED, now);
    }

    /** The definition with that id, live or deleted, if it is or was called so. */
    private @Nullable QueryDefinition withId(String name, long id) {
        return catalogStore
                .catalog()
                .find(id)
                .filter(known -> givenName(known.name()).equals(givenName(name)))
                .orElse(null);
    }

    private static String givenName(String name) {
        return name.split("~", 2)[0];
    }

    /** Whether a DELETE of that name was ever meant for another query. Nothing tells a late repeat of it from a new request. */
    private boolean mayRepeatAnotherDeletion(String name, QueryDefinition holder) {
        return !catalogStore.names().deletedAs(name).isEmpty()
                || catalogStore.deletedNames().matcher().test(name)
                || namedTargets.isMeantForAnother(name, holder.id())
                || (holder.priorDeletions() > 0 && holder.name().equals(name));
    }

    private CompletableFuture<DeletionResult> confirm(
            List<QueryDefinition> tombstones, DeletionResult outcome, Now now) {
        return writer.await(
                        () -> tombstones.stream().allMatch(writer.upToDateCheck()::isConfirmed), CONFIRM_MILLIS, now)
                .thenApply(stored -> stored ? outcome : DeletionResult.UNCONFIRMED);
    }
}
