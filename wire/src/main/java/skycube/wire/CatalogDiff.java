package skycube.wire;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import skycube.wire.CatalogMessage.CatalogListing;
import skycube.wire.CatalogMessage.CatalogSummary;

/**
 * Finds in one round trip which entries a peer lacks. The sender deals its entries into buckets by their digests and sends
 * each bucket's sum. The peer lists what it has in the buckets whose sums differ from its own. The fleet takes no part.
 */
final class CatalogDiff {
    /** A listing is cut off at 32 KiB. An entry that it leaves out is sent although the peer has it. */
    static final int MAX_LISTED = 4_096;

    private CatalogDiff() {}

    /** With the square root of the entries as the number of buckets, the two messages are least for one change. */
    static CatalogSummary summarize(Catalog own) {
        int buckets = 1 + (int) Math.sqrt((double) own.withoutFleet().count());
        return new CatalogSummary(Arrays.stream(sums(own, buckets)).boxed().toList());
    }

    static CatalogListing list(Catalog own, CatalogSummary summary) {
        List<Long> theirs = summary.sums();
        long[] ours = sums(own, theirs.size());
        // The peer has nothing to send from a bucket that is empty there.
        List<Integer> differing = IntStream.range(0, ours.length)
                .filter(bucket -> theirs.get(bucket) != 0 && theirs.get(bucket) != ours[bucket])
                .boxed()
                .toList();
        Set<Integer> wanted = Set.copyOf(differing);
        return new CatalogListing(
                differing,
                own.withoutFleet()
                        .map(SignedEntry::digest)
                        .filter(digest -> wanted.contains(Math.floorMod(digest, ours.length)))
                        .limit(MAX_LISTED)
                        .toList());
    }

    /** @param listing the peer's reply to the summary of this same catalog */
    static List<SignedEntry> missing(Catalog own, CatalogListing listing) {
        int buckets = summarize(own).sums().size();
        Set<Integer> differing = Set.copyOf(listing.buckets());
        Set<Long> held = Set.copyOf(listing.digests());
        return own.withoutFleet()
                .filter(entry -> {
                    long digest = entry.digest();
                    return differing.contains(Math.floorMod(digest, buckets)) && !held.contains(digest);
                })
                .toList();
    }

    private static long[] sums(Catalog catalog, int buckets) {
        var sums = new long[buckets];
        catalog.withoutFleet()
                .mapToLong(SignedEntry::digest)
                .forEach(digest -> sums[Math.floorMod(digest, buckets)] += digest);
        return sums;
    }
}
