package skycube.hub.catalog;

import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.LookupUpload;
import skycube.hub.model.Store;

/**
 * Uploads and deletes lookups, and says whether a version can have been replaced.
 *
 * <p>A query keeps its lookups' versions for good, so a hub must not add one after the other hub has acknowledged a newer version. Hubs
 * that are apart may hear different sites, so only one of them can go on with a given lookup. That is the hub which took its latest
 * upload: one site is enough for it. The other needs that hub, or else every site, both to replace the lookup and to use it.
 */
public final class LookupUploader {
    private final CatalogWriter writer;
    private final CatalogUpToDateCheck check;
    private final LinkComponents links;
    private final Supplier<Now> polledAt;
    private final OwnLookupUploads own;

    public LookupUploader(CatalogWriter writer, LinkComponents links, Store store, Supplier<Now> polledAt) {
        this.writer = writer;
        this.links = links;
        this.polledAt = polledAt;
        check = writer.upToDateCheck();
        own = new OwnLookupUploads(store);
    }

    /** Completes with whether every upload has arrived that was acknowledged between that one and now. */
    public CompletableFuture<Boolean> awaitUploadsAfter(LookupUpload upload, long waitMillis, Now now) {
        BooleanSupplier haveAllReplied = check.inquire(now);
        BooleanSupplier hasOneReplied = check.inquireAtASiteWith(upload.pieces(), now);
        return writer.await(
                () -> (haveAllReplied.getAsBoolean()
                                || (own.isAnnounced(upload.id())
                                        && isLatest(upload.id())
                                        && hasOneReplied.getAsBoolean()))
                        && !check.mayHaveLostChangeAfter(upload.createdAt()),
                waitMillis,
                now);
    }

    /** @param content empty to delete the lookup */
    public CompletableFuture<LookupChangeResult> put(
            String name, byte[] content, String owner, long confirmMillis, Now now) {
        // The other hub may just have taken an upload, which this one must come after.
        return writer.awaitChanges(now).thenCompose(isCurrent -> {
            Optional<LookupUpload> latest = writer.lookups().latest(name);
            Optional<String> holder = writer.lookups().current(name).map(LookupUpload::owner);
            if (!holder.orElse(owner).equals(owner)) {
                // The caller has checked the client's right to a lookup that had another owner, or none.
                return CompletableFuture.completedFuture(new LookupChangeResult.Unconfirmed());
            }
            // Equal content is written anew if an absent site may have a later change, which this one must come after.
            boolean mayHaveLostChange = check.mayHaveLostChangeAfter(
                    latest.map(LookupUpload::createdAt).orElse(Long.MIN_VALUE));
            CompletableFuture<Boolean> confirmed;
            if (!mayHaveLostChange
                    && Arrays.equals(content, latest.map(LookupUpload::content).orElse(new byte[0]))) {
                confirmed = writer.await(
                                () -> latest.stream().allMatch(this::isStoredWidelyEnough),
                                confirmMillis,
                                polledAt.get())
                        .thenApply(isStored -> isStored && isCurrent);
            } else {
                Set<Long> earlier = idsOf(name);
                if (writer.tryAddUpload(name, content, owner).orElse(null) instanceof String refusal) {
                    return CompletableFuture.completedFuture(new LookupChangeResult.NoRoom(refusal));
                }
                LookupUpload upload = writer.lookups().latest(name).orElseThrow();
                boolean isOneSiteEnough =
                        !mayHaveLostChange && latest.stream().allMatch(last -> own.contains(last.id()));
                boolean wasAnnounced =
                        latest.filter(last -> own.isAnnounced(last.id())).isPresent();
                confirmed = isOneSiteEnough && !(isCurrent && links.hasPeersCatalog())
                        ? confirmAtOneSite(upload, earlier, wasAnnounced, confirmMillis)
                        : announce(upload, confirmMillis);
            }
            return confirmed.thenApply(isConfirmed -> isConfirmed
                    ? new LookupChangeResult.Stored(holder.isPresent())
                    : new LookupChangeResult.Unconfirmed());
        });
    }

    private boolean isStoredWidelyEnough(LookupUpload upload) {
        return own.contains(upload.id())
                ? isStoredElsewhere(upload)
                : check.isStoredWhereOtherHubLooks(upload.pieces());
    }

    private boolean isStoredElsewhere(LookupUpload upload) {
        return upload.pieces().reversed().stream().allMatch(check::isStoredElsewhere);
    }

    /** It stores first and asks then, as {@link #confirmAtOneSite} does. So of two hubs that upload at once, one sees the other's. */
    private CompletableFuture<Boolean> announce(LookupUpload upload, long millis) {
        return storeThenAsk(
                        () -> check.isStoredWhereOtherHubLooks(upload.pieces()),
                        () -> check.inquire(polledAt.get()),
                        millis)
                .thenApply(isDone -> noteIf(isDone, upload, true));
    }

    /** @param earlier the ids of that lookup's uploads that this hub knew before. Any further one may be the other hub's. */
    private CompletableFuture<Boolean> confirmAtOneSite(
            LookupUpload upload, Set<Long> earlier, boolean wasAnnounced, long millis) {
        return storeThenAsk(
                        () -> isStoredElsewhere(upload),
                        () -> check.inquireAtASiteWith(upload.pieces(), polledAt.get()),
                        millis)
                .thenCompose(isDone -> isDone
                                && !idsOf(upload.name()).stream()
                                        .allMatch(id -> id == upload.id() || earlier.contains(id))
                        ? announce(upload, millis)
                        : CompletableFuture.completedFuture(noteIf(isDone, upload, wasAnnounced)));
    }

    private CompletableFuture<Boolean> storeThenAsk(
            BooleanSupplier isStored, Supplier<BooleanSupplier> inquiry, long millis) {
        return writer.await(isStored, millis, polledAt.get())
                .thenCompose(stored -> stored
                        ? writer.await(inquiry.get(), CatalogWriter.CONFIRM_MILLIS, polledAt.get())
                        : CompletableFuture.completedFuture(false));
    }

    private boolean noteIf(boolean isConfirmed, LookupUpload upload, boolean isAnnounced) {
        if (isConfirmed) {
            own.add(upload.id(), isAnnounced, this::isLatest);
        }
        return isConfirmed;
    }

    private Set<Long> idsOf(String name) {
        return writer.lookups().all().stream()
                .filter(upload -> upload.isWhole() && upload.name().equals(name))
                .map(LookupUpload::id)
                .collect(Collectors.toSet());
    }

    private boolean isLatest(long id) {
        LookupIndex index = writer.lookups();
        return index.whole(id)
                .flatMap(upload -> index.latest(upload.name()))
                .filter(latest -> latest.id() == id)
                .isPresent();
    }
}
