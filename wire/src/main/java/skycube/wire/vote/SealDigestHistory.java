package skycube.wire.vote;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Marks that all lie on one history of a site's log. It keeps the newest ones, and fewer and fewer of the older, which
 * tell roughly when another history parted from this one.
 *
 * @param sealDigests the oldest first, at most {@link #MAX_MARKS}
 */
public record SealDigestHistory(List<SealDigest> sealDigests) {
    public static final int MAX_MARKS = 48;
    public static final SealDigestHistory EMPTY = new SealDigestHistory(List.of());

    /** So many of the newest marks are never thinned. They span two minutes or more. */
    public static final int DENSE_MARKS = 24;

    public SealDigestHistory {
        sealDigests = List.copyOf(sealDigests);
    }

    public boolean isEmpty() {
        return sealDigests.isEmpty();
    }

    public SealDigest newest() {
        return sealDigests.isEmpty() ? SealDigest.NONE : sealDigests.getLast();
    }

    public boolean contains(SealDigest sealDigest) {
        return sealDigests.contains(sealDigest);
    }

    public List<Long> times() {
        return sealDigests.stream().map(SealDigest::sealedBefore).toList();
    }

    /** The caller vouches that those marks lie on the same history. */
    public SealDigestHistory with(Collection<SealDigest> more) {
        var byTime = new TreeMap<Long, SealDigest>();
        more.forEach(sealDigest -> byTime.put(sealDigest.sealedBefore(), sealDigest));
        sealDigests.forEach(sealDigest -> byTime.put(sealDigest.sealedBefore(), sealDigest));
        var all = new ArrayList<>(byTime.values());
        while (all.size() > MAX_MARKS) {
            all.remove(leastMissed(all));
        }
        return new SealDigestHistory(all);
    }

    /** Finds the mark without which the gap would be smallest for its age. */
    private static int leastMissed(List<SealDigest> sealDigests) {
        long newest = sealDigests.getLast().sealedBefore();
        return IntStream.range(1, sealDigests.size() - DENSE_MARKS)
                .boxed()
                .min(Comparator.comparingDouble(
                        i -> (double) (newest - sealDigests.get(i - 1).sealedBefore())
                                / (newest - sealDigests.get(i + 1).sealedBefore())))
                .orElseThrow();
    }
}
