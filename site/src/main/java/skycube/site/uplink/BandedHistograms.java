package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.PercentileBands;

/**
 * Turns the histograms that leave one window into runs, as its {@link SendPolicy} says. It keeps their buckets, so that after a change of the
 * bands each new run can be sent with all that the window has had in it. Only a window's first groups are kept, and others cross as they are.
 *
 * <p>A window that is expected to have many groups has no bands. It has {@link RoughHistograms}, if those will do.
 */
final class BandedHistograms {
    private static final long CELL_BYTES = 24;
    private static final long GROUP_BYTES = 400;

    /** Wider bands are mostly empty, and soon narrowed. */
    private static final int MAX_LISTED_BUCKETS = 200;

    /** How a block's histograms cross. Windows can share a block if theirs are equal. */
    interface Form {
        PartialTotals applyTo(PartialTotals block, ViewShape shape);
    }

    private record Unchanged() implements Form {
        @Override
        public PartialTotals applyTo(PartialTotals block, ViewShape shape) {
            return block;
        }
    }

    private record Banded(List<Cell> cells) implements Form {
        @Override
        public PartialTotals applyTo(PartialTotals block, ViewShape shape) {
            return blockOf(block.groups(), cells, shape);
        }
    }

    /** @param group its row in the block's groups */
    private record Cell(int group, int distribution, int run, long count) {}

    private record Histogram(Int2LongMap byBucket, Int2LongMap sentByRun) {}

    private static final class Group {
        final List<Histogram> histograms;
        PercentileBands sentIn = PercentileBands.ALL;
        int cells;

        Group(int distributions) {
            histograms = Stream.generate(() -> new Histogram(new Int2LongOpenHashMap(2), new Int2LongOpenHashMap(2)))
                    .limit(distributions)
                    .toList();
        }

        /** Returns how many cells it has gained since the last call. */
        int takeGrowth() {
            int before = cells;
            cells = histograms.stream()
                    .mapToInt(one -> one.byBucket.size() + one.sentByRun.size())
                    .sum();
            return cells - before;
        }
    }

    private final ViewShape shape;
    private final SendPolicy policy;
    private final Map<GroupKey, Group> groups = new LinkedHashMap<>();

    /** False once a group has crossed without being kept, since it must not be kept from halfway. */
    private boolean keepsMore = true;

    private final Set<GroupKey> asked = new HashSet<>();
    private boolean hasBegun;

    /** It is settled by the first block, since a hub cannot add up runs that overlap. */
    private @Nullable RoughHistograms rough;

    private long memoryBytes;

    BandedHistograms(ViewShape shape, SendPolicy policy) {
        this.shape = shape;
        this.policy = policy;
    }

    /** From now on all the buckets of those groups cross by themselves. */
    void onAsked(List<GroupKey> names) {
        asked.addAll(names);
    }

    /** Returns the groups of which a wanted bucket has crossed only within a longer run. They catch up when they next cross. */
    List<GroupKey> lackingDetail() {
        Function<GroupKey, PercentileBands> bands = bands();
        return groups.entrySet().stream()
                .filter(group -> !group.getValue().sentIn.includes(bands.apply(group.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether a window with many groups may leave out buckets. A hub that has asked for some will not search by rank. */
    boolean needsFewBuckets() {
        return policy.bands().needsFewBuckets() && asked.isEmpty();
    }

    boolean isRough() {
        return rough != null;
    }

    /** Takes note of a block that is about to cross. */
    Form formOf(Span window, PartialTotals block) {
        if (needsFewBuckets() && policy.hasManyGroups(window, block.groups().size()) && !hasBegun) {
            rough = policy.newRoughHistograms();
        }
        hasBegun = true;
        if (rough != null) {
            return rough;
        }
        return admits(block) ? new Banded(cellsOf(block)) : new Unchanged();
    }

    private boolean admits(PartialTotals block) {
        NumberedKeySet keys = block.groups().keys();
        int most = keepsMore && shape.distributions() > 0 ? policy.mostBandedGroups(shape) : 0;
        keepsMore &= keys.size() <= most && keys.keyBytes() <= (long) Detail.MAX_NAME_BYTES * keys.size();
        for (int row = 0; keepsMore && row < keys.size(); row++) {
            groups.computeIfAbsent(new GroupKey(keys.get(row)), name -> {
                memoryBytes += GROUP_BYTES * shape.distributions() + name.bytes().length;
                return new Group(shape.distributions());
            });
            keepsMore = groups.size() < most;
        }
        return !groups.isEmpty()
                && groups.keySet().stream().anyMatch(name -> keys.find(name.bytes()) != NumberedKeySet.ABSENT);
    }

    /** Returns what crosses in place of the block's histograms. */
    private List<Cell> cellsOf(PartialTotals block) {
        NumberedKeySet keys = block.groups().keys();
        @Nullable Group[] kept = new Group[keys.size()];
        for (int row = 0; row < kept.length; row++) {
            kept[row] = groups.get(new GroupKey(keys.get(row)));
        }
        var cells = new ArrayList<Cell>();
        for (int distribution = 0; distribution < shape.distributions(); distribution++) {
            keepOrPassOn(block, distribution, kept, cells);
        }
        Function<GroupKey, PercentileBands> bands = bands();
        for (int row = 0; row < kept.length; row++) {
            if (kept[row] instanceof Group group) {
                group.sentIn = bands.apply(new GroupKey(keys.get(row)));
                takeUnsent(group, row, block.groups().get(row, 0) > 0, cells);
                memoryBytes += CELL_BYTES * group.takeGrowth();
            }
        }
        return cells;
    }

    private static PartialTotals blockOf(KeyedTotals groups, List<Cell> cells, ViewShape shape) {
        List<KeyedTotals> histograms = PartialTotals.empty(shape).histograms();
        var key = new GroupKeyBuilder();
        for (Cell cell : cells) {
            KeyedTotals histogram = histograms.get(cell.distribution);
            histogram.merge(
                    histogram.row(key.clear().encoded(groups.keys(), cell.group).integer(cell.run)), 0, cell.count);
        }
        return new PartialTotals(groups, histograms);
    }

    long memoryBytes() {
        return memoryBytes + (rough == null ? 0 : rough.memoryBytes());
    }

    private Function<GroupKey, PercentileBands> bands() {
        Function<GroupKey, PercentileBands> wished =
                groups.isEmpty() ? _ -> PercentileBands.ALL : policy.bandsByGroup(shape);
        return group -> asked.contains(group) ? PercentileBands.ALL : wished.apply(group);
    }

    private void keepOrPassOn(PartialTotals block, int distribution, @Nullable Group[] kept, List<Cell> cells) {
        KeyedTotals buckets = block.histograms().get(distribution);
        var key = new GroupKeyBuilder();
        for (int cell = 0; cell < buckets.size(); cell++) {
            byte[] bytes = key.clear().encoded(buckets.keys(), cell).bytes();
            int length = GroupKeyBuilder.skip(shape.keys(), bytes);
            int row = block.groups().keys().find(bytes, 0, length);
            int bucket = (int) GroupKeyBuilder.integerAt(bytes, length);
            if (kept[row] instanceof Group group) {
                group.histograms.get(distribution).byBucket.mergeLong(bucket, buckets.get(cell, 0), Long::sum);
            } else {
                cells.add(new Cell(row, distribution, bucket, buckets.get(cell, 0)));
            }
        }
    }

    /**
     * With new records, even empty runs are listed, since a list that never changes costs the codec least. One of them is always empty, which
     * tells the codec that the table is a selection, so that it expects no counts of the other buckets that it knows.
     */
    private void takeUnsent(Group group, int row, boolean hasRecords, List<Cell> cells) {
        PercentileBands bands = group.sentIn;
        boolean listsEmpty = hasRecords && bands.size() <= MAX_LISTED_BUCKETS;
        for (int distribution = 0; distribution < shape.distributions(); distribution++) {
            Histogram histogram = group.histograms.get(distribution);
            var byRun = new Int2LongOpenHashMap();
            for (Int2LongMap.Entry bucket : histogram.byBucket.int2LongEntrySet()) {
                byRun.addTo(bands.runOf(bucket.getIntKey()), bucket.getLongValue());
            }
            for (int run :
                    (listsEmpty ? bands.runs() : byRun.keySet().intStream().sorted()).toArray()) {
                long unsent = byRun.get(run) - histogram.sentByRun.put(run, byRun.get(run));
                if (unsent > 0 || listsEmpty) {
                    cells.add(new Cell(row, distribution, run, unsent));
                }
            }
            if (listsEmpty) {
                cells.add(new Cell(row, distribution, 0, 0));
            }
        }
    }
}
