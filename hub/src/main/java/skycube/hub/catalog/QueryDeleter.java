package skycube.hub.catalog;

import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.DeletionResult;
import skycube.wire.QueryDefinition;

/** Deletes standing queries. A DELETE that a client repeats must not hit a newer query of the same name. */
public final class QueryDeleter {
    /** A client that got no reply to its DELETE is taken to repeat it for no longer than this. */
    private static final long REPEAT_MILLIS = 3_600_000;

    private final CatalogWriter writer;
    private final HubCatalogStore catalogStore;
    private final LinkComponents links;
    private final Supplier<Now> polledAt;
    private final UnconfirmedDeletions unconfirmedDeletions = new UnconfirmedDeletions();

    public QueryDeleter(
            CatalogWriter writer, HubCatalogStore catalogStore, LinkComponents links, Supplier<Now> polledAt) {
        this.writer = writer;
        this.catalogStore = catalogStore;
        this.links = links;
        this.polledAt = polledAt;
    }

    public CompletableFuture<DeletionResult> delete(String name, OptionalLong id, Now now) {
        if (targetOf(name, id) != null) {
            return deleteAsKnown(name, id, now);
        }
        // The query may just have been added at the other hub.
        return writer.awaitChanges(now)
                .thenCompose(isCurrent -> isCurrent && targetOf(name, id) == null
                        ? awaitLostAdditions(name, id)
                        : CompletableFuture.completedFuture(isCurrent))
                .thenCompose(isCurrent -> isCurrent
                        ? deleteAsKnown(name, id, polledAt.get())
                        : CompletableFuture.completedFuture(DeletionResult.UNCONFIRMED));
    }

    /** A hub may have lost the query with its disk. Completes with true once no site can still bring it back. */
    private CompletableFuture<Boolean> awaitLostAdditions(String name, OptionalLong id) {
        long freeSince = catalogStore.names().deletedAs(name).stream()
                .filter(_ -> id.isEmpty())
                .mapToLong(QueryDefinition::deletedAt)
                .max()
                .orElse(Long.MIN_VALUE);
        return writer.await(
                () -> !writer.upToDateCheck().mayHaveLostChangeAfter(freeSince), CONFIRM_MILLIS, polledAt.get());
    }

    private @Nullable QueryDefinition targetOf(String name, OptionalLong id) {
        return id.isPresent()
                ? withId(name, id.getAsLong())
                : catalogStore.byName().get(name);
    }

    private CompletableFuture<DeletionResult> deleteAsKnown(String name, OptionalLong id, Now now) {
        NameIndex names = catalogStore.names();
        QueryDefinition target = targetOf(name, id);
        if (target == null) {
            // An earlier try may have deleted it here alone, and "unknown" would then end the client's tries too soon.
            return confirm(names.deletedAs(name), DeletionResult.UNKNOWN, now);
        }
        if (target.deleted()) {
            return confirm(List.of(target), DeletionResult.DELETED, now);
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

    /** Whether a query was deleted under that name lately, or without the holder's hub knowing, or without a client being told. */
    private boolean mayRepeatAnotherDeletion(String name, QueryDefinition holder) {
        List<QueryDefinition> deleted = catalogStore.names().deletedAs(name);
        return catalogStore.names().newestDeletion(name, holder)
                        > links.sites().time().sealed() - REPEAT_MILLIS
                || catalogStore.names().deletionsOf(name) > holder.priorDeletions()
                || deleted.stream().map(QueryDefinition::id).anyMatch(unconfirmedDeletions::mayContain);
    }

    private CompletableFuture<DeletionResult> confirm(
            List<QueryDefinition> tombstones, DeletionResult outcome, Now now) {
        return writer.await(
                        () -> tombstones.stream().allMatch(writer.upToDateCheck()::isConfirmed), CONFIRM_MILLIS, now)
                .thenApply(stored -> {
                    if (stored) {
                        tombstones.forEach(tombstone -> unconfirmedDeletions.remove(tombstone.id()));
                    } else {
                        tombstones.forEach(tombstone -> unconfirmedDeletions.add(tombstone.id()));
                    }
                    return stored ? outcome : DeletionResult.UNCONFIRMED;
                });
    }
}
