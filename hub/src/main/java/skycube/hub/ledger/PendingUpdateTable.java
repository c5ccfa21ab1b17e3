package skycube.hub.ledger;

import static skycube.cube.NumberedKeySet.ABSENT;

import skycube.wire.NumberedCells;

/**
 * One table of a {@link PendingUpdate}, and where each of its cells belongs. Each step is one short loop over all cells, so that their
 * cache misses overlap.
 */
final class PendingUpdateTable {
    private static final boolean[] NO_CELLS = {};

    final NumberedCells cells;
    final SiteTotalsByRow tally;
    final boolean isHistogram;
    /** By cell, its row in the site's {@link SiteTotalsByRow}. Until {@link #addNewRows}, only those that it remembers are here. */
    final int[] rows;
    /** By cell, the {@linkplain SiteTotalsByRow#number number} of that row, once the window has the cell's group. */
    final long[] places;

    private final int[] remembered;
    private boolean[] wereUnknown = NO_CELLS;
    private int newRows;
    private boolean lacksGroups;

    PendingUpdateTable(NumberedCells cells, SiteTotalsByRow tally, boolean isHistogram) {
        this.cells = cells;
        this.tally = tally;
        this.isHistogram = isHistogram;
        rows = new int[cells.size()];
        places = new long[cells.size()];
        remembered = tally.rowsByKeyNumber(cells);
    }

    /** Returns whether the site's totals knew all rows by number. It only reads the window's keys. */
    boolean findRows(WindowGroupFinder groups) {
        int[] numbers = cells.numbers();
        int unknown = 0;
        for (int cell = 0; cell < rows.length; cell++) {
            rows[cell] = numbers[cell] < remembered.length ? remembered[numbers[cell]] - 1 : ABSENT;
            unknown += rows[cell] >>> 31;
        }
        tally.numbersOf(rows, places);
        newRows = unknown;
        lacksGroups = newRows > 0 && !groups.find(cells, isHistogram, places);
        return newRows == 0;
    }

    void addNewGroups(WindowGroupFinder groups) {
        if (lacksGroups) {
            groups.add(cells, isHistogram, places);
        }
    }

    /** Comes after {@link #addNewGroups}. */
    void addNewRows(int groupsInWindow) {
        if (newRows == 0) {
            return;
        }
        tally.reserve(Math.min(tally.size() + newRows, cells.keys().size()), groupsInWindow);
        wereUnknown = new boolean[rows.length];
        int[] numbers = cells.numbers();
        for (int cell = 0; cell < rows.length; cell++) {
            if (rows[cell] == ABSENT) {
                wereUnknown[cell] = true;
                rows[cell] = tally.row(places[cell]);
                if (numbers[cell] < remembered.length) {
                    remembered[numbers[cell]] = rows[cell] + 1;
                }
            }
        }
    }

    /** Whether the site's totals remember the rows of these cells by their numbers from now on. */
    boolean isRemembered() {
        return remembered.length > 0;
    }

    /** Whether they did not remember that cell's row before. */
    boolean wasUnknown(int cell) {
        return cell < wereUnknown.length && wereUnknown[cell];
    }
}
