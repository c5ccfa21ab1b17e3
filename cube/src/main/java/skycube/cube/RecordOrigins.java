package skycube.cube;

import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Where in the log the records of a batch stand, which were taken from several batches. Those batches' records are numbered through.
 *
 * @param times gives the record of each number its own time
 * @param numbers gives each record's number
 * @param positions of those batches
 * @param ends for each of those batches, the number after that of its last record
 */
public record RecordOrigins(IntToLongFunction times, IntUnaryOperator numbers, long[] positions, int[] ends) {
    public static int[] endsOf(IntStream batchSizes) {
        int[] ends = batchSizes.toArray();
        for (int batch = 1; batch < ends.length; batch++) {
            ends[batch] += ends[batch - 1];
        }
        return ends;
    }

    public long time(int record) {
        return times.applyAsLong(numbers.applyAsInt(record));
    }

    public long position(int record) {
        return positions[batchOf(record)];
    }

    /** Its place in the batch in which it was saved. */
    public int line(int record) {
        int batch = batchOf(record);
        return numbers.applyAsInt(record) - (batch == 0 ? 0 : ends[batch - 1]);
    }

    private int batchOf(int record) {
        int number = numbers.applyAsInt(record);
        return BinarySearch.firstIndex(ends.length, batch -> ends[batch] > number);
    }
}
