package skycube.hub.tails;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.BinarySearch;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.pages.GroupCursor;
import skycube.wire.pages.KeyRange;
import skycube.wire.pages.MergingCursor;
import skycube.wire.pages.RunCursor;

/** Merges one range of keys out of several runs. The readers of different ranges share nothing that changes. */
public final class KeyRangeMerger implements GroupReader {
    /** Each range begins in the middle of a page of each run, and reads that half for nothing. A longer one would outgrow a task's output. */
    private static final int PAGES_PER_RUN = 2;

    private record Indexed(PageRun run, List<byte[]> ends) {
        RunCursor open(ViewShape shape, KeyRange range) {
            int first = BinarySearch.firstIndex(
                    ends.size(), page -> Arrays.compareUnsigned(ends.get(page), range.from()) >= 0);
            return new RunCursor(
                    shape,
                    IntStream.range(first, ends.size()).mapToObj(run::page).iterator(),
                    range);
        }
    }

    private final ViewShape shape;
    private final List<Indexed> runs;
    private final KeyRange range;
    private final List<RunCursor> cursors = new ArrayList<>();
    private @Nullable GroupCursor merged;

    private KeyRangeMerger(ViewShape shape, List<Indexed> runs, KeyRange range) {
        this.shape = shape;
        this.runs = runs;
        this.range = range;
    }

    /**
     * Divides the runs into ranges of about equal size, in their order. It reads only their indexes.
     *
     * @param wholeColumns keys that agree in these first columns stay in one range
     * @param leastPages how many pages a range has at least
     */
    public static List<GroupReader> split(
            ViewShape shape, List<PageRun> runs, Optional<List<Column.Type>> wholeColumns, int leastPages) {
        List<Indexed> indexed =
                runs.stream().map(run -> new Indexed(run, run.index())).toList();
        List<byte[]> ends = indexed.stream()
                .flatMap(one -> one.ends.stream())
                .sorted(Arrays::compareUnsigned)
                .toList();
        var readers = new ArrayList<GroupReader>();
        byte[] from = KeyRange.ALL.from();
        for (int step = Math.max(leastPages, PAGES_PER_RUN * runs.size()), page = step;
                page < ends.size();
                page += step) {
            byte[] end = ends.get(page);
            int length = wholeColumns
                    .map(columns -> GroupKeyBuilder.checkedEnd(columns, end, end.length))
                    .orElse(-1);
            byte[] to = length < 0 ? end : Arrays.copyOf(end, length);
            if (Arrays.compareUnsigned(from, to) < 0) {
                readers.add(new KeyRangeMerger(shape, indexed, new KeyRange(from, to)));
                from = to;
            }
        }
        readers.add(new KeyRangeMerger(shape, indexed, new KeyRange(from, null)));
        return readers;
    }

    @Override
    public KeyedTotals next() {
        try {
            return nextLot();
        } catch (CorruptException e) {
            for (int run = 0; run < cursors.size(); run++) {
                if (cursors.get(run).isBroken()) {
                    throw new BrokenRunException(runs.get(run).run, e);
                }
            }
            throw e;
        }
    }

    private KeyedTotals nextLot() {
        if (merged == null) {
            runs.forEach(run -> cursors.add(run.open(shape, range)));
            merged = new MergingCursor(shape.folds(), cursors);
        }
        var lot = new KeyedTotals(shape.folds(), NumberedKeySet.unindexed());
        while (!GroupReader.isFull(lot) && merged.advance()) {
            lot.append(merged.key(), merged.keyLength(), merged.totals(), 0);
        }
        return lot;
    }
}
