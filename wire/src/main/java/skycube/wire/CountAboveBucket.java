package skycube.wire;

import java.util.Optional;
import skycube.cube.HistogramBuckets;
import skycube.cube.ViewShape;

/**
 * Counts a group's values that lie above one bucket of a distribution. A percentile is over a threshold only if enough values
 * are, so thresholds and caps treat this count as a measure. Its number follows those of the view's own measures.
 */
public record CountAboveBucket(int distribution, int bucket) {
    public static Optional<CountAboveBucket> of(int measure, ViewShape shape) {
        int index = measure - shape.width();
        return measure >= shape.width() && index / HistogramBuckets.COUNT < shape.distributions()
                ? Optional.of(new CountAboveBucket(index / HistogramBuckets.COUNT, index % HistogramBuckets.COUNT))
                : Optional.empty();
    }

    public int measure(ViewShape shape) {
        return shape.width() + distribution * HistogramBuckets.COUNT + bucket;
    }
}
