package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.Cells;
import skycube.cube.Keys;
import skycube.cube.Partial;
import skycube.cube.Shape;

/** One view's totals over some records of one slice, with the very values that its histograms count. */
public final class SliceTally {
    /** About what the objects around the arrays take, which is most of a small tally. */
    public static final long OVERHEAD_BYTES = 600;

    private final Partial partial;
    private final Samples[] samples;
    private long memoryBytes;

    SliceTally(Shape shape, Keys groups) {
        partial = new Partial(
                new Cells(shape.folds(), groups), Partial.empty(shape).histograms());
        samples = partial.histograms().stream()
                .map(histogram -> new Samples(partial.groups().keys(), histogram))
                .toArray(Samples[]::new);
    }

    /** Not a copy: do not write to it. */
    public Partial partial() {
        return partial;
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    /** Leaves the tally as it is, so other threads may read it meanwhile. */
    public Chunk toChunk() {
        return Chunk.of(partial, Arrays.stream(samples).map(Samples::toRuns).toList());
    }

    Samples samples(int distribution) {
        return samples[distribution];
    }

    /** Brings {@link #memoryBytes} up to date, and returns by how much it rose. */
    long measureGrowth() {
        long before = memoryBytes;
        memoryBytes = OVERHEAD_BYTES + partial.groups().memoryBytes();
        for (Samples values : samples) {
            memoryBytes += OVERHEAD_BYTES + values.memoryBytes();
        }
        return memoryBytes - before;
    }
}
