package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyList;
import skycube.cube.NumberedKeySet;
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

    private static final int MAX_PAIR_BITS = 13;

    private final GroupKeyBuilder buffer = new GroupKeyBuilder();
    private final KeyList keys = new KeyList();
    private final SelectionVector firsts = new SelectionVector();
    private int[] rows = {};
    private int[] combinations = {};

    /** For each of the firsts, how many records it stands for. */
    private int[] counts = {};

    /** For each combination its count of records, and then its row. All zero between calls. */
    private int[] byCombination = {};
    /** Each slot has a pair, and then its number. */
    private long[] pairs = {};

    /** Returns the rows by record, having added those that are new. The array is only lent. */
    int[] rowsOf(SelectionVector selection, DictionaryColumn[] by, NumberedKeySet groups) {
        int records = selection.records[selection.size - 1] + 1;
        rows = DictionaryColumn.atLeast(rows, records);
        combinations = DictionaryColumn.atLeast(combinations, records);
        counts = DictionaryColumn.atLeast(counts, selection.size);
        int count = combine(selection, by);
        firsts.copyOf(selection);
        if (count == 1) {
            firsts.size = 1;
            lookUp(firsts, by, groups);
            counts[0] = selection.size;
            shareRow(selection, rows[firsts.records[0]]);
        } else {
            byCombination = DictionaryColumn.atLeast(byCombination, count);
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

    /** Gives records the same combination only if they have the same group, and returns a number above all of those. */
    private int combine(SelectionVector selection, DictionaryColumn[] by) {
        int count = 1;
        for (DictionaryColumn column : by) {
            column.prepare();
            long scale = count == 1 ? 0 : column.entries;
            if (count * scale > MAX_COMBINATIONS) {
                count = numberPairs(selection, scale, column.codes);
                continue;
            }
            for (int i = 0; i < selection.size; i++) {
                int record = selection.records[i];
                combinations[record] = combinations[record] * (int) scale + column.codes[record];
            }
            count *= column.entries;
        }
        return count;
    }

    /**
     * Numbers those pairs of a combination and a code that occur. A pair that another has pushed out of its slot gets a second
     * number, which costs only a second lookup of its group.
     */
    private int numberPairs(SelectionVector selection, long scale, int[] codes) {
        int bits = Math.min(MAX_PAIR_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(selection.size));
        if (pairs.length < 2 << bits) {
            pairs = new long[2 << bits];
        }
        Arrays.fill(pairs, 0, 2 << bits, -1);
        for (int i = 0; i < selection.size; i++) {
            int record = selection.records[i];
            long pair = combinations[record] * scale + codes[record];
            int slot = 2 * (int) (pair * 0x9e3779b97f4a7c15L >>> -bits);
            long isKnown =
                    ((pairs[slot] ^ pair) - 1 & ~(pairs[slot] ^ pair)) >> 63; // No predictor could guess a branch here.
            pairs[slot] = pair;
            pairs[slot + 1] = (pairs[slot + 1] & isKnown) | (i & ~isKnown);
            combinations[record] = (int) pairs[slot + 1];
        }
        return selection.size;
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

    private void shareRow(SelectionVector selection, int row) {
        for (int i = 0; i < selection.size; i++) {
            rows[selection.records[i]] = row;
        }
    }

    private void shareRows(SelectionVector selection) {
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

    private void lookUp(SelectionVector selection, DictionaryColumn[] by, NumberedKeySet groups) {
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

    private void addKey(int record, DictionaryColumn[] by) {
        int start = buffer.length();
        for (DictionaryColumn column : by) {
            column.appendTo(buffer, column.codes[record]);
        }
        keys.add(start, buffer.length() - start);
    }
}
