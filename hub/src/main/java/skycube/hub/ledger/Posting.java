package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Cells;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.wire.Chain;
import skycube.wire.Plain;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * An update on its way into a window's totals. Its groups, which the site gave by name, get the rows of that window's keys.
 *
 * <pre>
 * chain, frame, whether it voids the caps, status if any; for each block its groups (row, totals) and buckets (cell, count)
 * </pre>
 *
 * A large one is written in pieces of that form. Each has the next of the cells, and only the first has the status.
 */
final class Posting {
    /** @param rows by cell, the window's row of its group */
    private record Table(Cells cells, boolean isHistogram, int[] rows) {}

    /** A total takes ten bytes at most. */
    private static final int TOTALS_IN_PIECE = 100_000;

    private final Update update;
    private final Shape shape;
    private final List<Table> tables = new ArrayList<>();
    private long pieces;
    private boolean isWritten;

    /** It only reads the keys, so many can be made at once. */
    Posting(Update update, Shape shape, Keys keys) {
        this.update = update;
        this.shape = shape;
        for (Partial block : update.blocks()) {
            tables.add(lookUp(block.groups(), false, keys));
            block.histograms().forEach(histogram -> tables.add(lookUp(histogram, true, keys)));
        }
    }

    static void replay(ByteReader in, SiteTotals siteTotals, Shape shape, Keys keys) {
        siteTotals.begin(Chain.read(in), in.varint(), in.flag(), in.flag() ? Plain.readStatus(shape, in) : null);
        for (int blocks = in.count(); blocks > 0; blocks--) {
            for (int left = in.count(); left > 0; left--) {
                siteTotals.addGroup(in.below(keys.size()), in);
            }
            for (int distribution = 0; distribution < shape.distributions(); distribution++) {
                for (int left = in.count(); left > 0; left--) {
                    siteTotals.addBucket(distribution, in.varint(), in.varint());
                }
            }
        }
    }

    String site() {
        return update.site();
    }

    void addNewGroups(Keys keys) {
        for (Table table : tables) {
            for (int cell = 0; cell < table.rows.length; cell++) {
                if (table.rows[cell] == Keys.ABSENT) {
                    table.rows[cell] = add(table, cell, keys);
                }
            }
        }
    }

    boolean isWritten() {
        return isWritten;
    }

    /** @param siteTotals with the earlier pieces, and nothing else of this update */
    void writeNextPiece(SiteTotals siteTotals, ByteWriter out) {
        Status status = pieces == 0 ? update.status() : null;
        update.chain().write(out);
        out.varint(update.frame()).flag(pieces == 0 && voidsCaps(siteTotals)).flag(status != null);
        if (status != null) {
            Plain.write(status, out);
        }
        out.varint(update.blocks().size());
        long cellsInPiece = TOTALS_IN_PIECE / shape.width();
        long first = cellsInPiece * pieces++;
        for (Table table : tables) {
            int cells = table.rows.length;
            write(table, Math.clamp(first, 0, cells), Math.clamp(first + cellsInPiece, 0, cells), out);
            first -= cells;
        }
        isWritten = first + cellsInPiece >= 0;
    }

    private void write(Table table, int fromCell, int toCell, ByteWriter out) {
        out.varint(toCell - fromCell);
        for (int cell = fromCell; cell < toCell; cell++) {
            out.varint(
                    table.isHistogram ? SiteTotals.cellOf(table.rows[cell], bucketOf(table, cell)) : table.rows[cell]);
            for (int measure = 0; measure < table.cells.width(); measure++) {
                table.cells.write(cell, measure, out);
            }
        }
    }

    /**
     * A report about the very same records voids nothing, wherever in the log it is. Going by the position alone, two
     * hubs with the same frames would differ if only one had heard that nothing was new, or had learned from a copy.
     */
    private boolean voidsCaps(SiteTotals siteTotals) {
        boolean isRepeat = update.status() instanceof Status status
                && recordsIn(update.blocks(), status)
                        == (status.fresh() ? siteTotals.total(0) : withheldRecords(siteTotals.withheld()));
        return update.advances() && !isRepeat;
    }

    private static long withheldRecords(@Nullable Withheld withheld) {
        return withheld == null ? 0 : withheld.totals()[0];
    }

    private static long recordsIn(List<Partial> blocks, Status status) {
        long records = withheldRecords(status.withheld());
        for (Partial block : blocks) {
            for (int row = 0; row < block.groups().size(); row++) {
                records += block.groups().get(row, 0);
            }
        }
        return records;
    }

    private Table lookUp(Cells cells, boolean isHistogram, Keys keys) {
        int[] rows = new int[cells.size()];
        for (int cell = 0; cell < rows.length; cell++) {
            byte[] key = cells.keys().get(cell);
            rows[cell] = keys.find(key, 0, isHistogram ? Key.skip(shape.keys(), key) : key.length);
        }
        return new Table(cells, isHistogram, rows);
    }

    private int add(Table table, int cell, Keys keys) {
        if (!table.isHistogram) {
            return keys.add(table.cells.keys(), cell);
        }
        byte[] key = table.cells.keys().get(cell);
        return keys.add(key, 0, Key.skip(shape.keys(), key));
    }

    private int bucketOf(Table table, int cell) {
        byte[] key = table.cells.keys().get(cell);
        return (int) Key.integerAt(key, Key.skip(shape.keys(), key));
    }
}
