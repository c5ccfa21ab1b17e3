package skycube.lab.light;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import skycube.site.CatalogAndVoteLog;
import skycube.wire.Catalog;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.VoterState;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** Stands in for a light site's log. It keeps the catalog and the votes in memory, and has only one history. */
final class LightSiteLog implements CatalogAndVoteLog {
    private final LongSupplier sealedBefore;
    private final Map<Long, SignedEntry> sharedEntries;
    private final Consumer<Catalog> onChange;
    private final VoterState votes = new VoterState();
    private Catalog catalog = Catalog.EMPTY;

    /** @param sharedEntries lets all sites of the process hold one copy of each entry, by its digest */
    LightSiteLog(LongSupplier sealedBefore, Map<Long, SignedEntry> sharedEntries, Consumer<Catalog> onChange) {
        this.sealedBefore = sealedBefore;
        this.sharedEntries = sharedEntries;
        this.onChange = onChange;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        change(catalog.with(entries.stream()
                .map(entry -> sharedEntries.computeIfAbsent(entry.digest(), _ -> entry))
                .toList()));
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        return switch (request) {
            case VoteRequest.ReadLog(long id, List<Long> times) ->
                CompletableFuture.completedFuture(new VoteReply.LogRead(
                        id,
                        0,
                        new SealDigestHistory(
                                times.stream().map(LightSiteLog::markAt).toList())));
            case VoteRequest.TellTime _, VoteRequest.Drain _ ->
                CompletableFuture.failedFuture(
                        new UnsupportedOperationException("a light site plays records by its own schedule"));
            default -> CompletableFuture.completedFuture(votes.apply(request, catalog.fleet()));
        };
    }

    @Override
    public SealDigest newestMark() {
        return markAt(sealedBefore.getAsLong());
    }

    @Override
    public void forget(List<Long> digests) {
        change(catalog.without(digests));
    }

    private static SealDigest markAt(long time) {
        return new SealDigest(time, 1);
    }

    private void change(Catalog next) {
        catalog = next;
        onChange.accept(next);
    }
}
