package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.Report.Withheld;

/**
 * Holds a window's small groups that the uplink has had no time to merge. Like {@link ColdGroups}, they stay in their increments, as
 * lots. But they have no index, so a group may have parts in many lots, and one among the window's other groups too. The caps of
 * all those places therefore add up, and a group's parts are gathered before it is sent.
 */
final class DeferredGroups {
    /** Each group that is sent is looked for in every lot. An uplink with so many is minutes behind. */
    private static final int MOST_LOTS = 64;

    private final ViewShape shape;
    private final List<ColdGroupRows> lots = new ArrayList<>();
    private int size;

    DeferredGroups(ViewShape shape) {
        this.shape = shape;
    }

    /** A group counts once for each lot that has it. */
    int size() {
        return size;
    }

    boolean isFull() {
        return lots.size() >= MOST_LOTS;
    }

    /** For reading. */
    Stream<ColdGroupRows> lots() {
        return lots.stream();
    }

    long memoryBytes() {
        long bytes = 0;
        for (ColdGroupRows lot : lots) {
            bytes += lot.table().memoryBytes();
        }
        return bytes;
    }

    /** @param rows some of the increment's {@linkplain SharedTotalsDelta#smallRows small} ones. It keeps this set. */
    void add(IndexedPartial increment, BitSet rows) {
        if (!rows.isEmpty()) {
            lots.add(new ColdGroupRows(shape, increment, rows));
            size += rows.cardinality();
        }
    }

    /** Hands over the newest lot, which is the likeliest to be on the heap. */
    ColdGroupRows takeLot() {
        size -= lots.getLast().rows().cardinality();
        return lots.removeLast();
    }

    /** Hands over all parts of that group. */
    void release(byte[] key, ObjIntConsumer<IndexedPartial> releaser) {
        for (ColdGroupRows lot : lots) {
            int row = lot.table().groups().keys().find(key);
            if (row != NumberedKeySet.ABSENT && lot.rows().get(row)) {
                releaser.accept(lot.table(), row);
                lot.remove(row);
                size--;
            }
        }
    }

    /** Moves all but the newest lots off the heap. Returns false if the spill has too little room. */
    boolean spillOldLots() {
        return lots.size() <= ColdGroups.LOTS_ON_HEAP
                || lots.subList(0, lots.size() - ColdGroups.LOTS_ON_HEAP).stream()
                        .allMatch(lot -> lot.table().partial().moveOffHeap());
    }

    /** Widens the bounds of the window's other groups, so that they hold with these added. */
    Withheld addTo(Withheld others) {
        if (size == 0) {
            return others;
        }
        var sum = new WithheldSummary(shape);
        sum.add(others.caps(), others.totals());
        for (ColdGroupRows lot : lots) {
            long[] caps = shape.identities();
            long[] totals = shape.identities();
            lot.addBoundsTo(caps, totals);
            sum.add(caps, totals);
        }
        return requireNonNull(sum.bounds());
    }
}
