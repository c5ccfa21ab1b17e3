package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

/** Merges chunks of one view into one chunk, which has each key and each distinct value once. */
public final class ChunkMerger {
    private static final byte[] NO_RUNS = {};

    private final ViewShape shape;
    private final List<List<byte[]>> runs = new ArrayList<>();
    private PartialTotals partial;
    private long runsBytes;

    public ChunkMerger(ViewShape shape) {
        this.shape = shape;
        partial = PartialTotals.empty(shape);
        partial.histograms().forEach(_ -> runs.add(new ArrayList<>()));
    }

    public boolean isEmpty() {
        return partial.groups().size() == 0;
    }

    public long memoryBytes() {
        return partial.memoryBytes() + runsBytes;
    }

    public void add(EncodedTotals chunk) {
        EncodedTotals.addTotals(chunk.totals(), partial);
        EncodedTotals.readValues(chunk.values(), this::addRuns);
    }

    /** What was added, after which the merger is empty. */
    public EncodedTotals drain() {
        EncodedTotals chunk = EncodedTotals.of(partial, runs);
        partial = PartialTotals.empty(shape);
        runs.forEach(List::clear);
        runsBytes = 0;
        return chunk;
    }

    private void addRuns(int distribution, byte[] key, byte[] more) {
        int cell = partial.histograms().get(distribution).keys().find(key);
        List<byte[]> byCell = runs.get(distribution);
        while (byCell.size() <= cell) {
            byCell.add(NO_RUNS);
            runsBytes += 24;
        }
        byte[] before = byCell.get(cell);
        byCell.set(cell, before.length == 0 ? more : BucketValueRuns.merge(before, more));
        runsBytes += byCell.get(cell).length - before.length;
    }
}
