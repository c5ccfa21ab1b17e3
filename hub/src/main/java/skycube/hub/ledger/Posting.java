package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.ByteWriter;
import skycube.cube.Cells;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Partial;
import skycube.cube.Shape;

/** An update on its way onto a board: its groups, which the site gave by name, get the board's rows. */
final class Posting {
    /** @param rows by cell, the board's row of its group */
    private record Table(Cells cells, boolean isHistogram, int[] rows) {}

    private final Update update;
    private final Shape shape;
    private final List<Table> tables = new ArrayList<>();

    /** It only reads the keys, so many can be made at once. */
    Posting(Update update, Shape shape, Keys keys) {
        this.update = update;
        this.shape = shape;
        for (Partial block : update.blocks()) {
            tables.add(lookUp(block.groups(), false, keys));
            block.histograms().forEach(histogram -> tables.add(lookUp(histogram, true, keys)));
        }
    }

    Update update() {
        return update;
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

    void writeBlocks(ByteWriter out) {
        out.varint(update.blocks().size());
        for (Table table : tables) {
            out.varint(table.rows.length);
            for (int cell = 0; cell < table.rows.length; cell++) {
                out.varint(
                        table.isHistogram ? Sheet.cellOf(table.rows[cell], bucketOf(table, cell)) : table.rows[cell]);
                for (int measure = 0; measure < table.cells.width(); measure++) {
                    out.varint(table.cells.get(cell, measure));
                }
            }
        }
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
