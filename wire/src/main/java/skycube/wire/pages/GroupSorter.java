package skycube.wire.pages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.Cells;
import skycube.cube.Key;
import skycube.cube.KeyOrder;
import skycube.cube.Shape;

/**
 * Sorts the groups of several tables into one run. It keeps each table as pages, at a tenth of its size. If those outgrow its
 * memory it keeps only the first keys, and another sorter can go on from where this one's run ends.
 */
public final class GroupSorter {
    private final Shape shape;
    private final long maxBytes;
    private final List<List<SortedPage>> runs = new ArrayList<>();
    private KeyRange range;
    private long bytes;

    public GroupSorter(Shape shape) {
        this(shape, KeyRange.ALL.from(), Long.MAX_VALUE);
    }

    /**
     * @param from the groups before this key are left out
     * @param maxBytes about the most that the run may have. The sorter holds up to three times as much.
     */
    public GroupSorter(Shape shape, byte[] from, long maxBytes) {
        this.shape = shape;
        this.maxBytes = maxBytes;
        range = new KeyRange(from, null);
    }

    /** Groups without records are left out. */
    public void add(Cells table) {
        var writer = new RunWriter(shape);
        var key = new Key();
        for (int row : KeyOrder.of(table.keys())) {
            key.clear().encoded(table.keys(), row);
            if (table.get(row, 0) > 0 && range.contains(key.bytes(), key.length())) {
                writer.add(key.bytes(), key.length(), table, row);
            }
        }
        runs.add(writer.finish(range.to()));
        bytes += writer.bytes();
        if (bytes / 2 > maxBytes) {
            mergeRuns();
        }
    }

    public long bytes() {
        return bytes;
    }

    public List<SortedPage> finish() {
        if (runs.size() != 1) {
            mergeRuns();
        }
        return runs.getFirst();
    }

    /** Whether the run that {@link #finish} has returned ends with the last of all groups. */
    public boolean reachesEnd() {
        return range.to() == null;
    }

    private void mergeRuns() {
        var merged = new MergingCursor(
                shape.folds(),
                runs.stream()
                        .map(run -> new RunCursor(shape, run.iterator(), range))
                        .toList());
        var writer = new RunWriter(shape);
        boolean hasMore = merged.advance();
        for (; hasMore && writer.bytes() < maxBytes; hasMore = merged.advance()) {
            writer.add(merged.key(), merged.keyLength(), merged.totals(), 0);
        }
        range = hasMore ? new KeyRange(range.from(), Arrays.copyOf(merged.key(), merged.keyLength())) : range;
        runs.clear();
        runs.add(writer.finish(range.to()));
        bytes = writer.bytes();
    }
}
