package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

/** Collects one view's totals over some records of one slice, and the exact values that its histograms count. */
public final class SliceAccumulator {
    /** About what the objects around the arrays take, which is most of a small accumulator. */
    public static final long OVERHEAD_BYTES = 600;

    private final PartialTotals partial;
    private final DistributionSamples[] samples;
    private long memoryBytes;

    SliceAccumulator(ViewShape shape, NumberedKeySet groups) {
        partial = new PartialTotals(
                new KeyedTotals(shape.folds(), groups),
                PartialTotals.empty(shape).histograms());
        samples = partial.histograms().stream()
                .map(histogram -> new DistributionSamples(partial.groups().keys(), histogram))
                .toArray(DistributionSamples[]::new);
    }

    /** Not a copy: do not write to it. */
    public PartialTotals partial() {
        return partial;
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    /** Changes nothing here, so other threads may read the accumulator meanwhile. */
    public EncodedTotals toChunk() {
        return EncodedTotals.of(
                partial, Arrays.stream(samples).map(DistributionSamples::toRuns).toList());
    }

    DistributionSamples samples(int distribution) {
        return samples[distribution];
    }

    /** Brings {@link #memoryBytes} up to date, and returns by how much it rose. */
    long measureGrowth() {
        long before = memoryBytes;
        memoryBytes = OVERHEAD_BYTES + partial.groups().memoryBytes();
        for (DistributionSamples values : samples) {
            memoryBytes += OVERHEAD_BYTES + values.memoryBytes();
        }
        return memoryBytes - before;
    }
}
