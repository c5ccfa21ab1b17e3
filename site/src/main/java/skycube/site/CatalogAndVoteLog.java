package skycube.site;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** What a site's log keeps for the hubs: a copy of the catalog, from which they recover theirs, and the site's votes. */
public interface CatalogAndVoteLog {
    /** What is committed. Cheap, and the same object until it changes. */
    Catalog catalog();

    /** It has every added field of a {@link #catalog} that was read before. Cheap. */
    default AddedFieldStartTimes keptFrom() {
        return AddedFieldStartTimes.NONE;
    }

    /** The lateness that is in force. Cheap. */
    default long latenessMillis() {
        return ClusterLayout.Site.DEFAULT_LATENESS_MILLIS;
    }

    /**
     * Tries to commit these, without blocking. Success shows in {@link #catalog}; the caller asks again if it does not.
     */
    void remember(List<SignedEntry> entries);

    /** Likewise tries to drop the entries with those digests, which a hub has found to be forged. */
    void forget(List<Long> digests);

    /** Has the log commit the request, without blocking. After a failure, the vote may or may not have been stored. */
    CompletableFuture<VoteReply> vote(VoteRequest request);

    /** It is at least as new as any seal that the log's listener has heard of. Cheap. */
    SealDigest newestMark();
}
