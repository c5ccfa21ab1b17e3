package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Name;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.wire.Bands;
import skycube.wire.OrderMessage.Detail;

/**
 * Turns the histograms that leave one window into runs, as its {@link SendPolicy} says. It keeps their buckets, so that after a change of the
 * bands each new run can be sent with all that the window has had in it. Only a window's first groups are kept, and others cross as they are.
 */
final class BandedHistograms {
    private static final long CELL_BYTES = 24;
    private static final long GROUP_BYTES = 400;

    /** Wider bands are mostly empty, and soon narrowed. */
    private static final int MAX_LISTED_BUCKETS = 200;

    /** @param group its row in the block's groups */
    record Cell(int group, int distribution, int run, long count) {}

    private record Histogram(Int2LongMap byBucket, Int2LongMap sentByRun) {}

    private static final class Group {
        final List<Histogram> histograms;
        Bands sentIn = Bands.ALL;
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

    private final Shape shape;
    private final SendPolicy wish;
    private final Map<Name, Group> groups = new LinkedHashMap<>();

    /** False once a group has crossed without being kept, since it must not be kept from halfway. */
    private boolean keepsMore = true;

    private final Set<Name> asked = new HashSet<>();
    private long memoryBytes;

    BandedHistograms(Shape shape, SendPolicy wish) {
        this.shape = shape;
        this.wish = wish;
    }

    /** From now on all the buckets of those groups cross by themselves. */
    void onAsked(List<Name> names) {
        asked.addAll(names);
    }

    /** Returns the groups of which a wanted bucket has crossed only within a longer run. They catch up when they next cross. */
    List<Name> lackingDetail() {
        Function<Name, Bands> bands = bands();
        return groups.entrySet().stream()
                .filter(group -> !group.getValue().sentIn.includes(bands.apply(group.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Takes note of a block that is about to cross, and returns whether it must then go through {@link #cellsOf}. */
    boolean admits(Partial block) {
        Keys keys = block.groups().keys();
        int most = keepsMore && shape.distributions() > 0 ? wish.mostBandedGroups(shape) : 0;
        keepsMore &= keys.size() <= most && keys.keyBytes() <= (long) Detail.MAX_NAME_BYTES * keys.size();
        for (int row = 0; keepsMore && row < keys.size(); row++) {
            groups.computeIfAbsent(new Name(keys.get(row)), name -> {
                memoryBytes += GROUP_BYTES * shape.distributions() + name.bytes().length;
                return new Group(shape.distributions());
            });
            keepsMore = groups.size() < most;
        }
        return !groups.isEmpty() && groups.keySet().stream().anyMatch(name -> keys.find(name.bytes()) != Keys.ABSENT);
    }

    /** Returns what crosses in place of the block's histograms. */
    List<Cell> cellsOf(Partial block) {
        Keys keys = block.groups().keys();
        @Nullable Group[] kept = new Group[keys.size()];
        for (int row = 0; row < kept.length; row++) {
            kept[row] = groups.get(new Name(keys.get(row)));
        }
        var cells = new ArrayList<Cell>();
        for (int distribution = 0; distribution < shape.distributions(); distribution++) {
            keepOrPassOn(block, distribution, kept, cells);
        }
        Function<Name, Bands> bands = bands();
        for (int row = 0; row < kept.length; row++) {
            if (kept[row] instanceof Group group) {
                group.sentIn = bands.apply(new Name(keys.get(row)));
                takeUnsent(group, row, block.groups().get(row, 0) > 0, cells);
                memoryBytes += CELL_BYTES * group.takeGrowth();
            }
        }
        return cells;
    }

    /** Returns the block with those cells, if there are any, in place of its histograms. */
    static Partial replace(Partial block, Optional<List<Cell>> cells, Shape shape) {
        return cells.map(present -> blockOf(block.groups(), present, shape)).orElse(block);
    }

    private static Partial blockOf(Cells groups, List<Cell> cells, Shape shape) {
        List<Cells> histograms = Partial.empty(shape).histograms();
        var key = new Key();
        for (Cell cell : cells) {
            Cells histogram = histograms.get(cell.distribution);
            histogram.merge(
                    histogram.row(key.clear().encoded(groups.keys(), cell.group).integer(cell.run)), 0, cell.count);
        }
        return new Partial(groups, histograms);
    }

    long memoryBytes() {
        return memoryBytes;
    }

    private Function<Name, Bands> bands() {
        Function<Name, Bands> wished = groups.isEmpty() ? _ -> Bands.ALL : wish.bandsByGroup(shape);
        return group -> asked.contains(group) ? Bands.ALL : wished.apply(group);
    }

    private void keepOrPassOn(Partial block, int distribution, @Nullable Group[] kept, List<Cell> cells) {
        Cells buckets = block.histograms().get(distribution);
        var key = new Key();
        for (int cell = 0; cell < buckets.size(); cell++) {
            byte[] bytes = key.clear().encoded(buckets.keys(), cell).bytes();
            int length = Key.skip(shape.keys(), bytes);
            int row = block.groups().keys().find(bytes, 0, length);
            int bucket = (int) Key.integerAt(bytes, length);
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
        Bands bands = group.sentIn;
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
