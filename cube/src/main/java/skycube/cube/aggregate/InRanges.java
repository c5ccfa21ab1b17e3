package skycube.cube.aggregate;

import java.util.Comparator;
import java.util.List;
import skycube.cube.Filter;

/** Keeps the records whose value lies in any of a list of ranges, with one binary search for each record. */
final class InRanges implements FilterCompiler.Condition {
    private final IntegerColumn column;
    private final long[] lows;
    /** The greatest value that this range or an earlier one holds, since ranges may overlap. */
    private final long[] reaches;

    InRanges(IntegerColumn column, List<Filter.Between> ranges) {
        this.column = column;
        List<Filter.Between> sorted = ranges.stream()
                .sorted(Comparator.comparingLong(Filter.Between::low))
                .toList();
        lows = sorted.stream().mapToLong(Filter.Between::low).toArray();
        reaches = sorted.stream().mapToLong(Filter.Between::high).toArray();
        for (int i = 1; i < reaches.length; i++) {
            reaches[i] = Math.max(reaches[i], reaches[i - 1]);
        }
    }

    @Override
    public void narrow(SelectionVector selection) {
        long[] values = column.values();
        int kept = 0;
        for (int i = 0; i < selection.size; i++) {
            int record = selection.records[i];
            selection.records[kept] = record;
            kept += holds(values[record]) ? 1 : 0;
        }
        selection.size = kept;
    }

    private boolean holds(long value) {
        int lastBegun = 0;
        for (int step = Integer.highestOneBit(lows.length); step > 0; step /= 2) {
            if (lastBegun + step < lows.length && lows[lastBegun + step] <= value) {
                lastBegun += step;
            }
        }
        return lows[lastBegun] <= value && value <= reaches[lastBegun];
    }
}
