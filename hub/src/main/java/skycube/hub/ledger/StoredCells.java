package skycube.hub.ledger;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Totals;
import skycube.cube.ZigZag;
import skycube.wire.NumberedCells;

/**
 * The two forms in which an entry holds one table of a {@link PendingUpdate}. A <em>place</em> is a group's row in the window's keys, or
 * a {@linkplain HistogramCells histogram's cell}.
 *
 * <pre>
 * plain    the number of cells; for each its place and its totals
 * packed   the number of cells, whether their numbers count; for each a head, its place if the head says so, and its totals
 * head     the signed step from the last cell's number, a bit for "has a place", and a bit for "has only its first total; the others are 0"
 * </pre>
 *
 * The packed form goes by the chain's numbers of the keys, which ascend in small steps. A cell without a place has that of the site's last
 * cell with its number, in this or an earlier entry of the window. A listing's cell takes two bytes, where the plain form takes five.
 */
enum StoredCells {
    PLAIN,
    /** See {@link skycube.wire.Feature#PACKED_WINDOW_ENTRIES}. */
    PACKED;

    private static final int HAS_PLACE = 2;
    private static final int HAS_ONE_TOTAL = 1;
    private static final int FLAG_BITS = 2;

    interface Visitor {
        /** It must read so many totals. The cell's others are 0. */
        void onCell(long place, int storedTotals);
    }

    void write(PendingUpdateTable table, int fromCell, int toCell, ByteWriter out) {
        out.varint(toCell - fromCell);
        if (this == PACKED) {
            writePacked(table, fromCell, toCell, out);
            return;
        }
        for (int cell = fromCell; cell < toCell; cell++) {
            writeTotalsFrom(0, table.cells, cell, out.varint(table.places[cell]));
        }
    }

    /** @param tally the site's totals that the cells are for */
    void read(ByteReader in, SiteTotalsByRow tally, Visitor visitor) {
        int cells = in.count();
        int width = tally.own().width();
        boolean numbersCount = this == PACKED && in.flag();
        long number = 0;
        for (; cells > 0; cells--) {
            long head = this == PACKED ? in.varint() : HAS_PLACE;
            number += ZigZag.decode(head >>> FLAG_BITS);
            boolean hasPlace = (head & HAS_PLACE) != 0;
            long place = hasPlace ? in.varint() : tally.number(tally.rememberedRow(Math.toIntExact(number)));
            visitor.onCell(place, (head & HAS_ONE_TOTAL) != 0 ? 1 : width);
            if (hasPlace && numbersCount) {
                tally.rememberRow(Math.toIntExact(number), tally.find(place));
            }
        }
    }

    private static void writePacked(PendingUpdateTable table, int fromCell, int toCell, ByteWriter out) {
        boolean numbersCount = table.isRemembered();
        out.flag(numbersCount);
        int[] numbers = table.cells.numbers();
        long[][] columns = table.cells.columns();
        int last = 0;
        for (int cell = fromCell; cell < toCell; cell++) {
            long others = 0;
            for (int measure = 1; measure < columns.length; measure++) {
                others |= columns[measure][cell];
            }
            int number = numbersCount ? numbers[cell] : 0;
            boolean hasPlace = table.wasUnknown(cell);
            out.varint(ZigZag.encode(number - last) << FLAG_BITS
                    | (hasPlace ? HAS_PLACE : 0)
                    | (others == 0 ? HAS_ONE_TOTAL : 0));
            last = number;
            if (hasPlace) {
                out.varint(table.places[cell]);
            }
            out.varint(columns[0][cell]);
            if (others != 0) {
                writeTotalsFrom(1, table.cells, cell, out);
            }
        }
    }

    private static void writeTotalsFrom(int firstMeasure, NumberedCells cells, int cell, ByteWriter out) {
        for (int measure = firstMeasure; measure < cells.width(); measure++) {
            Totals.write(cells.columns()[measure][cell], cells.largeSum(cell, measure), out);
        }
    }
}
