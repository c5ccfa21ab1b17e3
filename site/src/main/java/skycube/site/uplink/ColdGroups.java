package skycube.site.uplink;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Coarsener;
import skycube.cube.GroupKey;
import skycube.cube.HashOrderedKeys;
import skycube.cube.KeyIndex;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;

/**
 * Holds a window's small groups that have occurred in only one increment, as a flood's do. They stay in that increment,
 * which many windows and views share, so each costs a window only an entry in its index. The cold groups of one
 * increment are a <em>lot</em>.
 *
 * <p>A group is <em>released</em> into the window's own table when it comes again, is named, or is to be sent. So no group
 * is in two places, and the caps are as tight as if all were merged.
 */
final class ColdGroups {
    /**
     * A lot keeps its whole increment alive. So it needs at least this many groups, and a quarter of the increment's.
     */
    private static final int LEAST_LOT_GROUPS = 500;

    /** A refresh brings an increment for each of two slices, and other windows have yet to read those. */
    static final int LOTS_ON_HEAP = 2;

    private final ViewShape shape;
    private final ObjIntConsumer<IndexedPartial> releaser;
    private final KeyIndex index = new KeyIndex();
    private final List<ColdGroupRows> lots = new ArrayList<>();
    private final Coarsener coarsener;
    private CoarseTotals coarse;
    private int coarsenedLots;
    private int spilledLots;
    private int size;
    private long lotBytes;

    /** @param releaser merges a row into the window's table */
    ColdGroups(ViewShape shape, Coarsener coarsener, ObjIntConsumer<IndexedPartial> releaser) {
        this.shape = shape;
        this.releaser = releaser;
        this.coarsener = coarsener;
        coarse = new CoarseTotals(shape, coarsener);
    }

    int size() {
        return size;
    }

    /** It counts the increments as if no other window shared them. */
    long memoryBytes() {
        return index.memoryBytes() + lotBytes + coarse.memoryBytes();
    }

    /** For reading. */
    Stream<ColdGroupRows> lots() {
        return lots.stream();
    }

    /**
     * Releases the groups that the increment has again, and takes its small new ones.
     *
     * @param rows those whose keys the window's table lacks. It keeps this set.
     * @return the rows that it has taken, for reading
     */
    BitSet add(SharedTotalsDelta increment, BitSet rows) {
        index.removeKnown(increment.hashedKeys(), rows).forEach(this::release);
        rows.and(increment.smallRows());
        int count = rows.cardinality();
        if (count < Math.max(LEAST_LOT_GROUPS, increment.groups().size() / 4)
                || !index.hasRoomFor(increment.groups().keys())) {
            return new BitSet();
        }
        index.add(increment.hashedKeys(), rows);
        lots.add(new ColdGroupRows(shape, increment.table(), rows));
        size += count;
        lotBytes += increment.table().memoryBytes();
        return rows;
    }

    void release(Collection<GroupKey> names) {
        var keys = new NumberedKeySet();
        var rows = new BitSet();
        names.forEach(name -> rows.set(keys.add(name.bytes())));
        index.removeKnown(new HashOrderedKeys(keys), rows).forEach(this::release);
    }

    /** Releases the rows that are chosen from each lot in which a group may withhold more than that amount. */
    void releaseAbove(int measure, long amount, Function<ColdGroupRows, IntStream> choice) {
        for (int number = 0; number < lots.size(); number++) {
            ColdGroupRows coldRows = lots.get(number);
            if (coldRows.mayExceed(measure, amount)) {
                for (int row : choice.apply(coldRows).toArray()) {
                    release(number, row);
                }
                coldRows.survey();
            }
        }
    }

    /** The lots in which a group may withhold more than that amount. */
    Stream<ColdGroupRows> lotsAbove(int measure, long amount) {
        return lots.stream().filter(coldRows -> coldRows.mayExceed(measure, amount));
    }

    /** Widens the bounds of the window's table, so that they hold for these groups too. */
    void addBoundsTo(long[] caps, long[] totals) {
        lots.forEach(coldRows -> coldRows.addBoundsTo(caps, totals));
    }

    /** For reading. Each group's key is coarsened once, and only if this is called. */
    CoarseTotals coarse() {
        for (; coarsenedLots < lots.size(); coarsenedLots++) {
            ColdGroupRows coldRows = lots.get(coarsenedLots);
            coldRows.rows().stream().forEach(row -> coarse.add(coldRows.table().groups(), row));
        }
        return coarse;
    }

    /** Until the next {@link #coarse}, it then needs no {@link Coarsener}, which only one thread may use. */
    void forgetCoarse() {
        coarse = new CoarseTotals(shape, coarsener);
        coarsenedLots = 0;
    }

    /** Moves all but the newest lots off the heap. Returns false if the spill has too little room. */
    boolean spillOldLots() {
        while (spilledLots < lots.size() - LOTS_ON_HEAP
                && lots.get(spilledLots).table().partial().moveOffHeap()) {
            spilledLots++;
        }
        return spilledLots >= lots.size() - LOTS_ON_HEAP;
    }

    /** The index keeps the groups that have left. */
    private void release(KeyIndex.Location at) {
        if (lots.get(at.set()).rows().get(at.row())) {
            release(at.set(), at.row());
        }
    }

    private void release(int number, int row) {
        ColdGroupRows coldRows = lots.get(number);
        releaser.accept(coldRows.table(), row);
        coldRows.remove(row);
        size--;
        if (number < coarsenedLots) {
            coarse.subtract(coldRows.table().groups(), row);
        }
    }
}
