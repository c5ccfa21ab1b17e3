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
    public sealed interface Value {}

    /** A String, Long, BigInteger or finite Double; null is SQL's. */
    public record Exact(@Nullable Object value) implements Value {}

    /** The truth is null or lies between the ends, and so does the estimate. A null end means no limit. */
    public record Bounded(
            @Nullable Number estimate,
            @Nullable Number low,
            @Nullable Number high) implements Value {}
}
