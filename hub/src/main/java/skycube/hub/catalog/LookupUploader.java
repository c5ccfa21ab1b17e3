package skycube.hub.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Now;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.LookupUpload;
import skycube.wire.Feature;
import skycube.wire.LookupPiece;
import skycube.wire.QueryDefinition;

/** Uploads and deletes lookups and boards. A request that repeats a lookup's latest change succeeds too, and adds nothing. */
public final class LookupUploader {
    private final CatalogWriter writer;

    public LookupUploader(CatalogWriter writer) {
        this.writer = writer;
    }

    /** @param content empty to delete the lookup */
    public CompletableFuture<LookupChangeResult> put(
            String name, byte[] content, String owner, long confirmMillis, Now now) {
        // The other hub may just have taken an upload, which this one must come after.
        return writer.awaitChanges(now.elapsed() + CONFIRM_MILLIS)
                .thenCompose(isCurrent -> isCurrent
                        ? putAsKnown(name, content, owner, false, now.elapsed() + confirmMillis)
                        : completedFuture(new LookupChangeResult.Unconfirmed()));
    }

    private CompletableFuture<LookupChangeResult> putAsKnown(
            String name, byte[] content, String owner, boolean isAnnounced, long deadline) {
        if (LookupPiece.isBoard(name) && content.length > 0 && !writer.isOn(Feature.BOARDS)) {
            return completedFuture(new LookupChangeResult.UpgradeUnconfirmed());
        }
        Optional<String> holder = writer.lookups().inForce(name).map(LookupUpload::owner);
        if (!holder.orElse(owner).equals(owner)) {
            // The caller has checked the client's right to a lookup that had another owner, or none.
            return completedFuture(new LookupChangeResult.Unconfirmed());
        }
        Optional<LookupUpload> known = writer.lookups().latest(name);
        boolean isNews =
                !Arrays.equals(content, known.map(LookupUpload::content).orElse(new byte[0]))
                        || writer.announcements()
                                .mayLackChangeAfter(
                                        name, known.map(LookupUpload::createdAt).orElse(Long.MIN_VALUE));
        if (isNews && !isAnnounced) {
            return writer.announcements()
                    .announce(
                            ChangeAnnouncements.nameOfLookup(name),
                            deadline,
                            new LookupChangeResult.Unconfirmed(),
                            () -> putAsKnown(name, content, owner, true, deadline));
        }
        if (isNews && writer.tryAddUpload(name, content, owner).orElse(null) instanceof String refusal) {
            return completedFuture(new LookupChangeResult.NoRoom(refusal));
        }
        List<QueryDefinition> pieces =
                writer.lookups().latest(name).map(LookupUpload::pieces).orElse(List.of());
        return writer.awaitStored(pieces, deadline)
                .thenApply(isStored -> isStored
                        ? new LookupChangeResult.Stored(holder.isPresent())
                        : new LookupChangeResult.Unconfirmed());
    }
}
