package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.ObjIntConsumer;
import skycube.cube.Cells;
import skycube.cube.Keys;
import skycube.cube.Shape;

/**
 * The small groups of increments, with their buckets, that there was no time to merge. They stay where they are, under a cap for each increment,
 * which takes a hundredth of the time. The increments are only read, since other windows share them.
 */
final class DeferredGroups {
    /** Some rows of one increment. The caps may be those of rows that have left; the totals of additive measures are exact. */
    private record Lot(IndexedPartial increment, BitSet rows, long[] caps, long[] totals) {}

    private final Shape shape;
    private final Deque<Lot> lots = new ArrayDeque<>();
    private int size;

    DeferredGroups(Shape shape) {
        this.shape = shape;
    }

    /** A group counts once for each increment that has it. */
    int size() {
        return size;
    }

    int increments() {
        return lots.size();
    }

    long memoryBytes() {
        return lots.stream().mapToLong(lot -> lot.increment.memoryBytes()).sum();
    }

    /** @param rows at least one. Each must count a record, and their sums must not saturate. */
    void add(IndexedPartial increment, BitSet rows) {
        Cells cells = increment.groups();
        var lot = new Lot(increment, rows, shape.identities(), shape.identities());
        for (int measure = 0; measure < shape.width(); measure++) {
            var fold = shape.folds().get(measure);
            for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
                lot.caps[measure] = fold.furthest(lot.caps[measure], cells.get(row, measure));
                lot.totals[measure] = fold.merge(lot.totals[measure], cells.get(row, measure));
            }
        }
        lots.add(lot);
        size += rows.cardinality();
    }

    /** Hands over all the rows of that group. */
    void takeGroup(byte[] key, ObjIntConsumer<IndexedPartial> target) {
        for (Lot lot : lots) {
            int row = lot.increment.groups().keys().find(key);
            if (row != Keys.ABSENT && lot.rows.get(row)) {
                take(lot, row, target);
            }
        }
        lots.removeIf(lot -> lot.rows.isEmpty());
    }

    /** Hands over up to that many rows of the oldest increment. */
    void takeOldest(int count, ObjIntConsumer<IndexedPartial> target) {
        Lot lot = lots.element();
        int row = lot.rows.nextSetBit(0);
        for (int taken = 0; taken < count && row >= 0; taken++, row = lot.rows.nextSetBit(row)) {
            take(lot, row, target);
        }
        if (lot.rows.isEmpty()) {
            lots.remove();
        }
    }

    void addBoundsTo(WithheldSummary summary) {
        lots.forEach(lot -> summary.add(lot.caps, lot.totals));
    }

    private void take(Lot lot, int row, ObjIntConsumer<IndexedPartial> target) {
        target.accept(lot.increment, row);
        lot.rows.clear(row);
        size--;
        for (int measure = 0; measure < shape.width(); measure++) {
            lot.totals[measure] -= shape.folds().get(measure).isAdditive()
                    ? lot.increment.groups().get(row, measure)
                    : 0;
        }
    }
}
