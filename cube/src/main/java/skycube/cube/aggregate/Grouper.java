package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.Cells;
import skycube.cube.Key;

/**
 * Finds the row of each selected record's group. The codes of a record's group columns combine into one number, under
 * which the row is remembered, so a group is looked up once however many of the records it has.
 */
final class Grouper {
    /** Beyond this many combinations the memory would miss the cache as often as the table does, and seldom repay it. */
    private static final int MAX_COMBINATIONS = 1 << 18;

    private final Key key = new Key();
    private int[] rows = {};
    private int[] combinations = {};

    /** A row plus one, by combination. All zero between calls. */
    private int[] remembered = {};

    /** Returns the rows by record, having added those that are new. The array is only lent. */
    int[] rowsOf(Selection selection, CodedColumn[] by, Cells groups) {
        rows = CodedColumn.atLeast(rows, selection.records[selection.size - 1] + 1);
        long count = 1;
        for (CodedColumn column : by) {
            column.prepare();
            count = Math.min(count * column.entries, MAX_COMBINATIONS + 1);
        }
        if (count > MAX_COMBINATIONS) {
            for (int i = 0; i < selection.size; i++) {
                rows[selection.records[i]] = lookUp(selection.records[i], by, groups);
            }
        } else {
            remembered = CodedColumn.atLeast(remembered, (int) count);
            combine(selection, by);
            lookUpOnce(selection, by, groups);
        }
        return rows;
    }

    private void combine(Selection selection, CodedColumn[] by) {
        combinations = CodedColumn.atLeast(combinations, selection.size);
        Arrays.fill(combinations, 0, selection.size, 0);
        for (CodedColumn column : by) {
            for (int i = 0; i < selection.size; i++) {
                combinations[i] = combinations[i] * column.entries + column.codes[selection.records[i]];
            }
        }
    }

    private void lookUpOnce(Selection selection, CodedColumn[] by, Cells groups) {
        for (int i = 0; i < selection.size; i++) {
            int record = selection.records[i];
            if (remembered[combinations[i]] == 0) {
                remembered[combinations[i]] = lookUp(record, by, groups) + 1;
            }
            rows[record] = remembered[combinations[i]] - 1;
        }
        for (int i = 0; i < selection.size; i++) {
            remembered[combinations[i]] = 0;
        }
    }

    private int lookUp(int record, CodedColumn[] by, Cells groups) {
        key.clear();
        for (CodedColumn column : by) {
            column.appendTo(key, column.codes[record]);
        }
        return groups.row(key);
    }
}
