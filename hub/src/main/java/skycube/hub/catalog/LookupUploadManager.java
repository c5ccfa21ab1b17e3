package skycube.hub.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.LookupUpload;
import skycube.wire.Catalog;
import skycube.wire.LookupPiece;
import skycube.wire.QueryDefinition;

/** Makes the catalog's entries for an upload, and finds the uploads that nobody needs any more. */
public final class LookupUploadManager {
    /** The missing pieces of an upload that is this old were lost with the hub that took it. */
    private static final long PARTIAL_LIFE_MILLIS = 86_400_000;

    private final Supplier<Catalog> catalog;
    private Catalog indexed = Catalog.EMPTY;
    private LookupIndex index = new LookupIndex(Catalog.EMPTY);
    private Set<Long> wereUnneeded = Set.of();

    public LookupUploadManager(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    /** Any thread may ask. */
    synchronized LookupIndex index() {
        Catalog newest = catalog.get();
        if (Stream.concat(newest.addedSince(indexed), newest.removedSince(indexed))
                .anyMatch(changed -> changed.entry() instanceof QueryDefinition one
                        && one.lookupPiece().isPresent())) {
            index = new LookupIndex(newest);
        }
        indexed = newest;
        return index;
    }

    /**
     * The entries of an upload, with consecutive ids. They are later than all others of that name, since clocks can be wrong.
     *
     * @param content empty for a deletion
     */
    List<QueryDefinition> draft(String name, byte[] content, String owner, long firstId, long time) {
        long createdAt = Math.max(
                time, index().latest(name).map(known -> known.createdAt() + 1).orElse(time));
        int count = Math.max(1, Math.ceilDiv(content.length, LookupPiece.MAX_BYTES));
        return IntStream.range(0, count)
                .mapToObj(place -> {
                    int from = place * LookupPiece.MAX_BYTES;
                    byte[] bytes =
                            Arrays.copyOfRange(content, from, Math.min(content.length, from + LookupPiece.MAX_BYTES));
                    return QueryDefinition.of(new LookupPiece(name, firstId, place, count, bytes), owner, createdAt);
                })
                .toList();
    }

    /**
     * The pieces of the uploads that were unneeded at the last call too. Call it about once a minute. No hub adds a query over an
     * upload that it knows to be replaced, and in that minute each has heard of the other's uploads and queries.
     *
     * @param isInTouch whether this hub has just read the catalog at a quorum, and hears the other hub if there is one
     */
    List<QueryDefinition> takeUnneeded(boolean isInTouch, long time) {
        Set<Long> used = catalog.get().live().stream()
                .flatMap(query -> query.cut().stream())
                .flatMap(cut -> cut.lookups().stream())
                .collect(Collectors.toSet());
        List<LookupUpload> unneeded = index().all().stream()
                .filter(upload -> isInTouch && isUnneeded(upload, used::contains, time))
                .toList();
        List<QueryDefinition> pieces = unneeded.stream()
                .filter(upload -> wereUnneeded.contains(upload.id()))
                .flatMap(upload -> upload.pieces().stream())
                .toList();
        wereUnneeded = unneeded.stream().map(LookupUpload::id).collect(Collectors.toSet());
        return pieces;
    }

    /** Whether any upload has been replaced or deleted, or lacks pieces. */
    boolean hasOutdatedUploads() {
        return index().all().stream().anyMatch(upload -> !index().isCurrent(upload.id()));
    }

    /** A deletion is needed while an upload that it hides is there. */
    private boolean isUnneeded(LookupUpload upload, LongPredicate isUsed, long time) {
        if (isUsed.test(upload.id()) || index().isCurrent(upload.id())) {
            return false;
        }
        if (!upload.isWhole()) {
            return upload.createdAt() < time - PARTIAL_LIFE_MILLIS;
        }
        boolean isLatest = index().latest(upload.name()).orElseThrow().id() == upload.id();
        return !isLatest
                || index().all().stream()
                        .noneMatch(other ->
                                other.id() != upload.id() && other.name().equals(upload.name()));
    }
}
