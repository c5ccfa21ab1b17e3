package skycube.hub.answers.stored;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.cube.columns.ValueColumn;

/** The rows of an {@link Archive}'s blocks that pass a filter, sorted back into their windows. It is safe for any thread once it is made. */
public final class ArchivedRows {
    private static final int SLICES_IN_AN_HOUR = (int) (FinalAnswerStore.HOUR_MILLIS / Span.SLICE_MILLIS);

    private final List<ValueColumn[]> blocks = new ArrayList<>();

    /** By a window's start, its rows in their order: each one's place in the high half, and where the blocks have it in the low half. */
    private final Long2ObjectMap<LongArrayList> windows = new Long2ObjectOpenHashMap<>();

    private long memoryBytes = 1_024;

    ArchivedRows(Iterator<ColumnBlock> stored, KeyFilter filter) {
        stored.forEachRemaining(block -> add(block, filter));
        windows.values().forEach(rows -> Arrays.sort(rows.elements(), 0, rows.size()));
    }

    /** Each row has the plan's outputs. */
    public List<@Nullable Object[]> of(long windowStart) {
        LongArrayList rows = windows.getOrDefault(windowStart, new LongArrayList());
        return new AbstractList<>() {
            @Override
            public @Nullable Object[] get(int index) {
                int position = (int) rows.getLong(index);
                ValueColumn[] columns = blocks.get(position / ColumnBlock.MAX_ROWS);
                @Nullable Object[] row = new Object[columns.length];
                for (int column = 0; column < row.length; column++) {
                    row[column] = columns[column].get(position % ColumnBlock.MAX_ROWS);
                }
                return row;
            }

            @Override
            public int size() {
                return rows.size();
            }
        };
    }

    long memoryBytes() {
        return memoryBytes;
    }

    private void add(ColumnBlock block, KeyFilter filter) {
        var outputs = new ValueColumn[block.chunks().size() - Archive.FIRST_OUTPUT];
        int[] passing = rowsThatPass(filter, block, outputs);
        if (passing.length == 0) {
            return;
        }
        int needed = passing[passing.length - 1] + 1;
        long[] starts = block.column(Archive.START_COLUMN, needed).numbers();
        int[] places = placesIn(block, starts);
        for (int row : passing) {
            windows.computeIfAbsent(starts[row], _ -> new LongArrayList())
                    .add((long) places[row] << Integer.SIZE | ((long) blocks.size() * ColumnBlock.MAX_ROWS + row));
        }
        for (int column = 0; column < outputs.length; column++) {
            for (Object value : decoded(block, outputs, column, needed).dictionary()) {
                memoryBytes += ArchiveBuilder.bytesOf(value);
            }
        }
        memoryBytes += (outputs.length + 2L) * Long.BYTES * block.rows();
        blocks.add(outputs);
    }

    private static ValueColumn decoded(ColumnBlock block, ValueColumn[] outputs, int column, int rows) {
        if (outputs[column] == null) {
            outputs[column] = block.column(Archive.FIRST_OUTPUT + column, rows);
        }
        return outputs[column];
    }

    /** The rows are sorted by key, so the filter is asked only where one of the columns that it has read changes. */
    private static int[] rowsThatPass(KeyFilter filter, ColumnBlock block, ValueColumn[] outputs) {
        var passing = new IntArrayList();
        for (int row = 0; row < block.rows(); ) {
            int first = row;
            boolean passes = filter.passes(
                    column -> decoded(block, outputs, column, block.rows()).get(first));
            int end = block.rows();
            for (ValueColumn read : outputs) {
                end = read == null ? end : read.endOfRun(first, end);
            }
            for (row = passes ? first : end; row < end; row++) {
                passing.add(row);
            }
        }
        return passing.toIntArray();
    }

    /** The windows end in one hour, so they differ in their starts' slices within an hour. */
    private static int[] placesIn(ColumnBlock block, long[] starts) {
        long[] steps = block.column(Archive.PLACE_COLUMN, starts.length).numbers();
        int[] last = new int[SLICES_IN_AN_HOUR];
        int[] places = new int[steps.length];
        for (int row = 0; row < steps.length; row++) {
            int window = Math.floorMod(starts[row] / Span.SLICE_MILLIS, SLICES_IN_AN_HOUR);
            last[window] += (int) steps[row];
            places[row] = last[window];
        }
        return places;
    }
}
