package skycube.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of an answer.
 *
 * @param values one for each of {@link Plan#outputs}
 * @param maybe whether it might not be a row of the truth
 */
public record Row(List<Value> values, boolean maybe) {
    public sealed interface Value {
        /** The value itself, or its estimate. */
        default @Nullable Object shown() {
            return switch (this) {
                case Exact exact -> exact.value();
                case Bounded bounded -> bounded.estimate();
            };
        }
    }

    /** A list, struct or map, as JSON text. */
    public record Json(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    /** A String, Long, BigInteger or finite Double, and from outer SQL also a Boolean or {@link Json}. Null is SQL's. */
    public record Exact(@Nullable Object value) implements Value {}

    /** The truth is null or lies between the ends, and so does the estimate. A null end means no limit. */
    public record Bounded(
            @Nullable Number estimate,
            @Nullable Number low,
            @Nullable Number high) implements Value {}
}
