package skycube.sql;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Picks rows without sorting them all. */
final class RowPicker {
    private RowPicker() {}

    /** The first of the rows, in order. Most of the others cost one comparison. */
    static int[] first(int count, int[] rows, IntComparator order) {
        if (count > rows.length / 8) {
            int[] sorted = rows.clone();
            IntArrays.mergeSort(sorted, order);
            return count < sorted.length ? Arrays.copyOf(sorted, count) : sorted;
        }
        var lastOnTop = new IntHeapPriorityQueue(count, order.reversed());
        for (int row : rows) {
            if (lastOnTop.size() < count) {
                lastOnTop.enqueue(row);
            } else if (count > 0 && order.compare(row, lastOnTop.firstInt()) < 0) {
                lastOnTop.dequeueInt();
                lastOnTop.enqueue(row);
            }
        }
        int[] first = new int[count];
        for (int place = count - 1; place >= 0; place--) {
            first[place] = lastOnTop.dequeueInt();
        }
        return first;
    }

    /** Returns the rows that pass, in the same array if all do. */
    static int[] where(int[] rows, IntPredicate test) {
        var passed = new IntArrayList();
        for (int row : rows) {
            if (test.test(row)) {
                passed.add(row);
            }
        }
        return passed.size() == rows.length ? rows : passed.toIntArray();
    }
}
