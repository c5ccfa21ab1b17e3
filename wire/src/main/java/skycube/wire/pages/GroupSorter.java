package skycube.wire.pages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;

/**
 * Sorts the groups of several tables into one run. It keeps the tables as {@link LooseRun}s, and packs them into pages when they
 * are many. If those outgrow its
 * memory it keeps only the first keys, and another sorter can go on from where this one's run ends.
 */
public final class GroupSorter {
    private final ViewShape shape;
    private final long maxBytes;
    private final List<List<SortedPage>> runs = new ArrayList<>();
    private final List<LooseRun> loose = new ArrayList<>();
    private final long maxLooseBytes;
    private long looseBytes;
    private KeyRange range;
    private long bytes;

    /** It packs each table at once. */
    public GroupSorter(ViewShape shape) {
        this(shape, KeyRange.ALL.from(), Long.MAX_VALUE, 0);
    }

    /**
     * @param from the groups before this key are left out
     * @param maxBytes about the most that the run may have. The sorter holds up to four times as much.
     */
    public GroupSorter(ViewShape shape, byte[] from, long maxBytes) {
        this(shape, from, maxBytes, maxBytes);
    }

    private GroupSorter(ViewShape shape, byte[] from, long maxBytes, long maxLooseBytes) {
        this.maxLooseBytes = maxLooseBytes;
        this.shape = shape;
        this.maxBytes = maxBytes;
        range = new KeyRange(from, null);
    }

    /** Groups without records are left out. */
    public void add(KeyedTotals table) {
        loose.add(new LooseRun(table, range));
        looseBytes += loose.getLast().bytes();
        if (looseBytes >= maxLooseBytes) {
            packLoose();
        }
        if (bytes / 2 > maxBytes) {
            mergeRuns();
        }
    }

    public long bytes() {
        return bytes;
    }

    public List<SortedPage> finish() {
        if (!loose.isEmpty()) {
            packLoose();
        }
        if (runs.size() != 1) {
            mergeRuns();
        }
        return runs.getFirst();
    }

    /** Whether the run that {@link #finish} has returned ends with the last of all groups. */
    public boolean reachesEnd() {
        return range.to() == null;
    }

    private void packLoose() {
        var merged = new MergingCursor(shape.folds(), loose);
        var writer = new RunWriter(shape);
        while (merged.advance()) {
            writer.add(merged.key(), merged.keyLength(), merged.totals(), 0);
        }
        runs.add(writer.finish(range.to()));
        bytes += writer.bytes();
        loose.clear();
        looseBytes = 0;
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
