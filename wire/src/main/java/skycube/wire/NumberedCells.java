package skycube.wire;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.LargeSumConverter;

/**
 * A table whose keys go by number, so that a hub which has met a number before need not read or hash its key. The arrays may be
 * longer than {@code size}, and nobody changes them.
 *
 * @param numbers by cell
 * @param columns by measure, then by cell
 * @param firstNew the cells before this one have keys that an earlier table of the chain has had
 * @param keyBytes the lengths of all cells' keys together
 * @param largeSums the {@linkplain skycube.cube.LargeSumConverter large sums} that are known in full, by {@link #indexOf}
 */
public record NumberedCells(
        KeyNumbers keys,
        int size,
        int[] numbers,
        long[][] columns,
        int firstNew,
        long keyBytes,
        Map<Long, BigInteger> largeSums) {
    private static final long OBJECT_BYTES = 150;

    public static NumberedCells of(KeyedTotals cells) {
        long[][] columns = new long[cells.width()][cells.size()];
        var largeSums = new HashMap<Long, BigInteger>();
        for (int cell = 0; cell < cells.size(); cell++) {
            for (int measure = 0; measure < columns.length; measure++) {
                columns[measure][cell] = cells.get(cell, measure);
                if (cells.isLargeSum(cell, measure) && LargeSumConverter.isFinite(cells.sum(cell, measure))) {
                    largeSums.put(indexOf(cell, measure), cells.sum(cell, measure));
                }
            }
        }
        int[] rows = IntStream.range(0, cells.size()).toArray();
        return new NumberedCells(
                new KeyNumbers.OfRows(cells.keys()),
                cells.size(),
                rows,
                columns,
                0,
                cells.keys().keyBytes(),
                largeSums);
    }

    public static long indexOf(int cell, int measure) {
        return (long) measure << 32 | cell;
    }

    public int width() {
        return columns.length;
    }

    /** See {@link KeyNumbers#key}. */
    public GroupKeyBuilder key(int cell, GroupKeyBuilder buffer) {
        return keys.key(numbers[cell], buffer);
    }

    /** Null unless that total is a large sum which is known in full. */
    public @Nullable BigInteger largeSum(int cell, int measure) {
        return columns[measure][cell] == Fold.UNBOUNDED ? largeSums.get(indexOf(cell, measure)) : null;
    }

    /** Puts these cells into a table that has none of their keys, and returns that. */
    public KeyedTotals copyTo(KeyedTotals target) {
        var buffer = new GroupKeyBuilder();
        for (int cell = 0; cell < size; cell++) {
            int row = target.row(key(cell, buffer));
            for (int measure = 0; measure < columns.length; measure++) {
                target.set(row, measure, columns[measure][cell]);
                if (largeSum(cell, measure) instanceof BigInteger sum) {
                    target.setSum(row, measure, sum);
                }
            }
        }
        return target;
    }

    long heapBytes() {
        return OBJECT_BYTES + 12L * numbers.length + (Long.BYTES * (size + 2L)) * columns.length;
    }
}
