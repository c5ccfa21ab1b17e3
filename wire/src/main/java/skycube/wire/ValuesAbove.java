package skycube.wire;

import java.util.Optional;
import skycube.cube.Buckets;
import skycube.cube.Shape;

/**
 * Counts a group's values that lie above one bucket of a distribution. A percentile is over a threshold only if enough values
 * are, so thresholds and caps treat this count as a measure. Its number follows those of the view's own measures.
 */
public record ValuesAbove(int distribution, int bucket) {
    public static Optional<ValuesAbove> of(int measure, Shape shape) {
        int index = measure - shape.width();
        return measure >= shape.width() && index / Buckets.COUNT < shape.distributions()
                ? Optional.of(new ValuesAbove(index / Buckets.COUNT, index % Buckets.COUNT))
                : Optional.empty();
    }

    public int measure(Shape shape) {
        return shape.width() + distribution * Buckets.COUNT + bucket;
    }
}
