package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.Key;
import skycube.cube.KeyList;
import skycube.cube.Keys;
import skycube.cube.Totals;

/**
 * Finds the row of each selected record's group. The codes of a record's group columns combine into one number, which
 * tells whether an earlier record has the same group, so a group is looked up and counted once however many records it has.
 */
final class Grouper {
    /**
     * Beyond this many combinations their array would miss the cache as often as the table does, and seldom repay it.
     */
    private static final int MAX_COMBINATIONS = 1 << 18;

    private final Key buffer = new Key();
    private final KeyList keys = new KeyList();
    private final Selection firsts = new Selection();
    private int[] rows = {};
    private int[] combinations = {};

    /** For each of the firsts, how many records it stands for. */
    private int[] counts = {};

    /** For each combination its count of records, and then its row. All zero between calls. */
    private int[] byCombination = {};

    /** Returns the rows by record, having added those that are new. The array is only lent. */
    int[] rowsOf(Selection selection, CodedColumn[] by, Keys groups) {
        int records = selection.records[selection.size - 1] + 1;
        rows = CodedColumn.atLeast(rows, records);
        combinations = CodedColumn.atLeast(combinations, records);
        counts = CodedColumn.atLeast(counts, selection.size);
        long count = 1;
        for (CodedColumn column : by) {
            column.prepare();
            count = Math.min(count * column.entries, MAX_COMBINATIONS + 1);
        }
        firsts.copyOf(selection);
        if (count > MAX_COMBINATIONS) {
            lookUp(firsts, by, groups);
            Arrays.fill(counts, 0, firsts.size, 1);
        } else if (count == 1) {
            firsts.size = 1;
            lookUp(firsts, by, groups);
            counts[0] = selection.size;
            shareRow(selection, rows[firsts.records[0]]);
        } else {
            byCombination = CodedColumn.atLeast(byCombination, (int) count);
            combine(selection, by);
            findFirsts();
            lookUp(firsts, by, groups);
            shareRows(selection);
        }
        return rows;
    }

    /** Counts the records that were last grouped, in the first measure. */
    void countInto(Totals groups) {
        for (int i = 0; i < firsts.size; i++) {
            int row = rows[firsts.records[i]];
            groups.set(row, 0, groups.get(row, 0) + counts[i]);
        }
    }

    private void combine(Selection selection, CodedColumn[] by) {
        for (int column = 0; column < by.length; column++) {
            int[] codes = by[column].codes;
            int scale = column == 0 ? 0 : by[column].entries;
            for (int i = 0; i < selection.size; i++) {
                int record = selection.records[i];
                combinations[record] = combinations[record] * scale + codes[record];
            }
        }
    }

    /** Without a branch, since about every other record is a first and no predictor could tell which. */
    private void findFirsts() {
        int[] records = firsts.records;
        int found = 0;
        for (int i = 0; i < firsts.size; i++) {
            int record = records[i];
            records[found] = record;
            found += (byCombination[combinations[record]]++ - 1) >>> 31;
        }
        firsts.size = found;
    }

    private void shareRow(Selection selection, int row) {
        for (int i = 0; i < selection.size; i++) {
            rows[selection.records[i]] = row;
        }
    }

    private void shareRows(Selection selection) {
        for (int i = 0; i < firsts.size; i++) {
            int first = firsts.records[i];
            counts[i] = byCombination[combinations[first]];
            byCombination[combinations[first]] = rows[first];
        }
        for (int i = 0; i < selection.size; i++) {
            int record = selection.records[i];
            rows[record] = byCombination[combinations[record]];
        }
        for (int i = 0; i < firsts.size; i++) {
            byCombination[combinations[firsts.records[i]]] = 0;
        }
    }

    private void lookUp(Selection selection, CodedColumn[] by, Keys groups) {
        for (int done = 0; done < selection.size; done += keys.size()) {
            keys.clear();
            buffer.clear();
            while (!keys.isFull() && done + keys.size() < selection.size) {
                addKey(selection.records[done + keys.size()], by);
            }
            groups.addAll(keys.in(buffer.bytes()));
            for (int i = 0; i < keys.size(); i++) {
                rows[selection.records[done + i]] = keys.row(i);
            }
        }
    }

    private void addKey(int record, CodedColumn[] by) {
        int start = buffer.length();
        for (CodedColumn column : by) {
            column.appendTo(buffer, column.codes[record]);
        }
        keys.add(start, buffer.length() - start);
    }
}
