package skycube.site.uplink;

import java.util.BitSet;
import java.util.function.IntToDoubleFunction;

/** Picks the highest-scoring rows out of millions in two passes. Scores within an eighth of each other count as equal. */
final class Largest {
    private static final int DROPPED_BITS = 20;

    private Largest() {}

    /** @param score never negative */
    static BitSet of(BitSet rows, int count, IntToDoubleFunction score) {
        if (rows.cardinality() <= count) {
            return rows;
        }
        int[] rowsByGrade = new int[1 << (31 - DROPPED_BITS)];
        rows.stream().forEach(row -> rowsByGrade[grade(score, row)]++);
        int lastGrade = rowsByGrade.length - 1;
        int room = count;
        for (; rowsByGrade[lastGrade] <= room; lastGrade--) {
            room -= rowsByGrade[lastGrade];
        }
        var picked = new BitSet();
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            int grade = grade(score, row);
            if (grade > lastGrade || (grade == lastGrade && room-- > 0)) {
                picked.set(row);
            }
        }
        return picked;
    }

    private static int grade(IntToDoubleFunction score, int row) {
        return Float.floatToRawIntBits((float) score.applyAsDouble(row)) >>> DROPPED_BITS;
    }
}
