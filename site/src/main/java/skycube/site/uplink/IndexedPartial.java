package skycube.site.uplink;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.CountAboveBucket;

/**
 * Indexes a {@link PartialTotals}, so that its groups can be merged or moved one by one, each with its histograms'
 * buckets. A flood has millions of buckets, so a pass over all of them for each report would hold up the other views.
 * The index is made when it is first needed. Several threads may read one whose totals no longer change.
 */
final class IndexedPartial {
    /** Each percentile rule has one threshold, but that of a ranking moves. Beyond so many, all counts are made anew. */
    private static final int MOST_THRESHOLDS = 8;

    private final ViewShape shape;
    private final PartialTotals partial;
    /** By distribution. */
    private final List<BucketLists> lists;

    /** By group, the result of {@link #count} plus one, or 0 if it has not been asked for. Each report asks for them all. */
    private final Map<CountAboveBucket, Totals> knownCounts = new LinkedHashMap<>();

    /** Hears of one bucket of a group's histogram. */
    interface BucketReader {
        void accept(int bucket, long count);
    }

    /** For each group, a linked list of its rows in one histogram. A link is a row plus one, so 0 ends a list. */
    private static final class BucketLists {
        final Totals firstByGroup = new Totals(List.of(Fold.COUNT));
        final Totals nextByBucket = new Totals(List.of(Fold.COUNT));

        void addNextBucketTo(int group) {
            extendThrough(firstByGroup, group);
            int bucket = nextByBucket.ensure(nextByBucket.size());
            nextByBucket.set(bucket, 0, firstByGroup.get(group, 0));
            firstByGroup.set(group, 0, bucket + 1L);
        }

        void forEachBucketOf(int group, IntConsumer action) {
            int link = group < firstByGroup.size() ? (int) firstByGroup.get(group, 0) : 0;
            for (; link != 0; link = (int) nextByBucket.get(link - 1, 0)) {
                action.accept(link - 1);
            }
        }
    }

    IndexedPartial(PartialTotals partial, ViewShape shape) {
        this.shape = shape;
        this.partial = partial;
        lists = Stream.generate(BucketLists::new).limit(shape.distributions()).toList();
    }

    PartialTotals partial() {
        return partial;
    }

    KeyedTotals groups() {
        return partial.groups();
    }

    synchronized long memoryBytes() {
        return partial.memoryBytes()
                + lists.stream()
                        .mapToLong(one -> one.firstByGroup.memoryBytes() + one.nextByBucket.memoryBytes())
                        .sum()
                + knownCounts.values().stream().mapToLong(Totals::memoryBytes).sum();
    }

    /** Merges the buckets of another partial's group into those of this one's group with the same key. */
    void mergeBuckets(int group, IndexedPartial other, int otherGroup) {
        knownCounts.forEach((values, counts) -> {
            if (isKnown(counts, group)) {
                counts.merge(group, 0, other.countBuckets(otherGroup, values));
            }
        });
        for (int distribution = 0; distribution < lists.size(); distribution++) {
            BucketLists own = listsOf(distribution);
            KeyedTotals target = partial.histograms().get(distribution);
            KeyedTotals source = other.partial.histograms().get(distribution);
            other.listsOf(distribution).forEachBucketOf(otherGroup, bucket -> {
                target.add(source, bucket);
                if (target.size() > own.nextByBucket.size()) {
                    own.addNextBucketTo(group);
                }
            });
        }
    }

    /** Adds that group's buckets to the target's histograms, and leaves them empty here. */
    void moveBuckets(int group, PartialTotals target) {
        for (Totals counts : knownCounts.values()) {
            if (isKnown(counts, group)) {
                counts.set(group, 0, 1);
            }
        }
        for (int distribution = 0; distribution < lists.size(); distribution++) {
            KeyedTotals from = partial.histograms().get(distribution);
            KeyedTotals to = target.histograms().get(distribution);
            listsOf(distribution).forEachBucketOf(group, bucket -> {
                if (from.get(bucket, 0) > 0) {
                    to.add(from, bucket);
                    from.clear(bucket);
                }
            });
        }
    }

    /** Adds that group to the target, with its buckets. */
    void copy(int group, PartialTotals target) {
        target.groups().add(groups(), group);
        for (int distribution = 0; distribution < lists.size(); distribution++) {
            KeyedTotals from = partial.histograms().get(distribution);
            KeyedTotals to = target.histograms().get(distribution);
            listsOf(distribution).forEachBucketOf(group, bucket -> to.add(from, bucket));
        }
    }

    /** How many buckets that group has in all its histograms. It may be {@link NumberedKeySet#ABSENT}. */
    int bucketsOf(int group) {
        int[] count = {0};
        for (int distribution = 0; group != NumberedKeySet.ABSENT && distribution < lists.size(); distribution++) {
            listsOf(distribution).forEachBucketOf(group, _ -> count[0]++);
        }
        return count[0];
    }

    /** Shows that group's buckets that have values. */
    void forEachBucket(int group, int distribution, BucketReader reader) {
        KeyedTotals histogram = partial.histograms().get(distribution);
        int keyLength = groups().keys().length(group);
        var key = new GroupKeyBuilder();
        listsOf(distribution).forEachBucketOf(group, row -> {
            if (histogram.get(row, 0) > 0) {
                byte[] bytes = key.clear().encoded(histogram.keys(), row).bytes();
                reader.accept((int) GroupKeyBuilder.integerAt(bytes, keyLength), histogram.get(row, 0));
            }
        });
    }

    /** It reads a group's buckets only the first time. */
    synchronized long count(int group, CountAboveBucket values) {
        if (knownCounts.size() == MOST_THRESHOLDS && !knownCounts.containsKey(values)) {
            knownCounts.clear();
        }
        Totals counts = knownCounts.computeIfAbsent(values, _ -> new Totals(List.of(Fold.COUNT)));
        if (!isKnown(counts, group)) {
            extendThrough(counts, group);
            counts.set(group, 0, countBuckets(group, values) + 1);
        }
        return counts.get(group, 0) - 1;
    }

    private static boolean isKnown(Totals counts, int group) {
        return group < counts.size() && counts.get(group, 0) > 0;
    }

    private static void extendThrough(Totals table, int row) {
        while (table.size() <= row) {
            table.ensure(table.size());
        }
    }

    private long countBuckets(int group, CountAboveBucket values) {
        long[] count = {0};
        forEachBucket(group, values.distribution(), (bucket, more) -> count[0] += bucket > values.bucket() ? more : 0);
        return count[0];
    }

    private synchronized BucketLists listsOf(int distribution) {
        BucketLists known = lists.get(distribution);
        KeyedTotals histogram = partial.histograms().get(distribution);
        while (known.nextByBucket.size() < histogram.size()) {
            byte[] key = histogram.keys().get(known.nextByBucket.size());
            known.addNextBucketTo(groups().keys().find(key, 0, GroupKeyBuilder.skip(shape.keys(), key)));
        }
        return known;
    }
}
