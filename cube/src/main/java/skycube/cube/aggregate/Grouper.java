package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.Key;
import skycube.cube.KeyList;
import skycube.cube.Keys;

/**
 * Finds the row of each selected record's group. The codes of a record's group columns combine into one number, which
 * tells whether an earlier record has the same group, so a group is looked up once however many records it has.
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

    /** The first record of each combination, plus one. All zero between calls. */
    private int[] firstOf = {};

    /** Returns the rows by record, having added those that are new. The array is only lent. */
    int[] rowsOf(Selection selection, CodedColumn[] by, Keys groups) {
        rows = CodedColumn.atLeast(rows, selection.records[selection.size - 1] + 1);
        long count = 1;
        for (CodedColumn column : by) {
            column.prepare();
            count = Math.min(count * column.entries, MAX_COMBINATIONS + 1);
        }
        if (count > MAX_COMBINATIONS) {
            lookUp(selection, by, groups);
        } else {
            firstOf = CodedColumn.atLeast(firstOf, (int) count);
            combine(selection, by);
            findFirsts(selection);
            lookUp(firsts, by, groups);
            copyFromFirsts(selection);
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

    /** Without a branch, since about every other record is a first and no predictor could tell which. */
    private void findFirsts(Selection selection) {
        int[] records = firsts.copyOf(selection).records;
        int found = 0;
        for (int i = 0; i < selection.size; i++) {
            int record = records[i];
            int known = firstOf[combinations[i]];
            int isFirst = (known - 1) >>> 31;
            firstOf[combinations[i]] = known | -isFirst & record + 1;
            records[found] = record;
            found += isFirst;
        }
        firsts.size = found;
    }

    private void copyFromFirsts(Selection selection) {
        for (int i = 0; i < selection.size; i++) {
            rows[selection.records[i]] = rows[firstOf[combinations[i]] - 1];
        }
        for (int i = 0; i < selection.size; i++) {
            firstOf[combinations[i]] = 0;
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
