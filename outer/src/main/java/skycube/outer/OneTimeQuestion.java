package skycube.outer;

import java.util.OptionalLong;
import skycube.cube.Span;

/**
 * A one-time question.
 *
 * @param from a multiple of 5 s. If it is absent, WHERE must set a lower limit on {@code ts}
 * @param to a multiple of 5 s. If it is absent, it is the newest time that is sealed
 * @param timeoutMillis how long the sites may take
 */
public record OneTimeQuestion(String sql, OptionalLong from, OptionalLong to, long timeoutMillis) {
    public OneTimeQuestion(String sql, Span span, long timeoutMillis) {
        this(sql, OptionalLong.of(span.start()), OptionalLong.of(span.end()), timeoutMillis);
    }
}
