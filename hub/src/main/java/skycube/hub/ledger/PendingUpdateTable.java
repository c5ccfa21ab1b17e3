package skycube.hub.ledger;

import skycube.cube.ByteWriter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.NumberedCells;

/** One table of a {@link PendingUpdate}, and the row that each of its cells has in the site's {@link SiteTotalsByRow}. */
final class PendingUpdateTable {
    final NumberedCells cells;
    final SiteTotalsByRow tally;
    final boolean isHistogram;
    /** By cell. It is {@link NumberedKeySet#ABSENT} while the window lacks the cell's group. */
    final int[] rows;

    private final ViewShape shape;
    private final int[] remembered;
    private int unplaced;

    PendingUpdateTable(NumberedCells cells, ViewShape shape, SiteTotalsByRow tally, boolean isHistogram) {
        this.cells = cells;
        this.shape = shape;
        this.tally = tally;
        this.isHistogram = isHistogram;
        rows = new int[cells.size()];
        remembered = tally.rowsByKeyNumber(cells);
    }

    /** Returns whether it knew them all by number. It only reads the window's keys. */
    boolean findRows(NumberedKeySet keys) {
        int[] numbers = cells.numbers();
        for (int cell = 0; cell < rows.length; cell++) {
            rows[cell] = numbers[cell] < remembered.length ? remembered[numbers[cell]] - 1 : NumberedKeySet.ABSENT;
            unplaced += rows[cell] >>> 31;
        }
        boolean areAllKnown = unplaced == 0;
        if (!areAllKnown) {
            tally.reserve(Math.min(tally.size() + unplaced, cells.keys().size()), keys.size());
        }
        placeByName(keys, false);
        return areAllKnown;
    }

    void addNewGroups(NumberedKeySet keys) {
        placeByName(keys, true);
    }

    void write(int fromCell, int toCell, ByteWriter out) {
        out.varint(toCell - fromCell);
        for (int cell = fromCell; cell < toCell; cell++) {
            out.varint(tally.number(rows[cell]));
            for (int measure = 0; measure < cells.width(); measure++) {
                Totals.write(cells.columns()[measure][cell], cells.largeSum(cell, measure), out);
            }
        }
    }

    private void placeByName(NumberedKeySet keys, boolean adds) {
        if (unplaced == 0) {
            return;
        }
        var key = new GroupKeyBuilder();
        for (int cell = 0; cell < rows.length; cell++) {
            if (rows[cell] == NumberedKeySet.ABSENT) {
                place(cell, cells.key(cell, key), keys, adds);
            }
        }
    }

    private void place(int cell, GroupKeyBuilder key, NumberedKeySet keys, boolean adds) {
        int length = isHistogram ? GroupKeyBuilder.skip(shape.keys(), key.bytes()) : key.length();
        int group = adds ? keys.add(key.bytes(), 0, length) : keys.find(key.bytes(), 0, length);
        if (group != NumberedKeySet.ABSENT) {
            rows[cell] = tally.row(
                    isHistogram
                            ? HistogramCells.cellOf(group, (int) GroupKeyBuilder.integerAt(key.bytes(), length))
                            : group);
            unplaced--;
            if (cells.numbers()[cell] < remembered.length) {
                remembered[cells.numbers()[cell]] = rows[cell] + 1;
            }
        }
    }
}
