package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Partial;
import skycube.cube.Shape;

/** Merges chunks of one view into one chunk, which has each key and each distinct value once. */
public final class ChunkMerger {
    private static final byte[] NO_RUNS = {};

    private final Shape shape;
    private final List<List<byte[]>> runs = new ArrayList<>();
    private Partial partial;
    private long runsBytes;

    public ChunkMerger(Shape shape) {
        this.shape = shape;
        partial = Partial.empty(shape);
        partial.histograms().forEach(_ -> runs.add(new ArrayList<>()));
    }

    public boolean isEmpty() {
        return partial.groups().size() == 0;
    }

    public long memoryBytes() {
        return partial.memoryBytes() + runsBytes;
    }

    public void add(Chunk chunk) {
        Chunk.addTotals(chunk.totals(), partial);
        Chunk.readValues(chunk.values(), this::addRuns);
    }

    /** What was added, after which the merger is empty. */
    public Chunk drain() {
        Chunk chunk = Chunk.of(partial, runs);
        partial = Partial.empty(shape);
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
        byCell.set(cell, before.length == 0 ? more : Runs.merge(before, more));
        runsBytes += byCell.get(cell).length - before.length;
    }
}
