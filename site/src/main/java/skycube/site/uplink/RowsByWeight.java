package skycube.site.uplink;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;

/**
 * Rows in falling order of weight, to be taken from the front. Millions are sorted in two passes, since weights within
 * an eighth of each other count as equal.
 */
final class RowsByWeight {
    private static final int DROPPED_BITS = 20;

    private final int[] rows;
    /** By grade, how many rows have that grade or a higher one. */
    private final int[] ends = new int[1 << (31 - DROPPED_BITS)];

    private int taken;

    /** @param weight never negative */
    RowsByWeight(BitSet members, IntToDoubleFunction weight) {
        int[] unsorted = members.stream().toArray();
        short[] grades = new short[unsorted.length];
        for (int i = 0; i < unsorted.length; i++) {
            grades[i] = (short) grade(weight.applyAsDouble(unsorted[i]));
            ends[grades[i]]++;
        }
        for (int grade = ends.length - 1, start = 0; grade >= 0; grade--) {
            start += ends[grade];
            ends[grade] = start - ends[grade];
        }
        rows = new int[unsorted.length];
        for (int i = 0; i < unsorted.length; i++) {
            rows[ends[grades[i]]++] = unsorted[i];
        }
    }

    /** The heaviest of the members, in no particular order. */
    static int[] largest(BitSet members, int count, IntToDoubleFunction weight) {
        return members.cardinality() <= count
                ? members.stream().toArray()
                : new RowsByWeight(members, weight).take(count);
    }

    int size() {
        return rows.length - taken;
    }

    /** How many of the rows that are left have about that weight or more. */
    int heavierThan(double weight) {
        return Math.max(0, ends[grade(weight)] - taken);
    }

    int[] take(int count) {
        int from = taken;
        taken += Math.min(count, size());
        return Arrays.copyOfRange(rows, from, taken);
    }

    private static int grade(double weight) {
        return Float.floatToRawIntBits((float) weight) >>> DROPPED_BITS;
    }
}
