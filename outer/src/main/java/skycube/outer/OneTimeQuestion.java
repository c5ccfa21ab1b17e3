package skycube.outer;

import java.util.OptionalLong;
import skycube.cube.Span;

/**
 * A one-time question.
 *
 * @param from a multiple of 5 s. If it is absent, WHERE must set a lower limit on {@code ts}
 * @param to a multiple of 5 s. If it is absent, it is the newest time that is sealed
 * @param timeoutMillis how long the sites may take
 * @param waitsForMissing whether a hub waits even for the sites that it has not heard for 15 s
 * @param failsOnRecord whether a record on which an expression fails is an error, as in PostgreSQL. Otherwise that expression is null
 */
public record OneTimeQuestion(
        String sql,
        OptionalLong from,
        OptionalLong to,
        long timeoutMillis,
        boolean waitsForMissing,
        boolean failsOnRecord) {
    public OneTimeQuestion(
            String sql, OptionalLong from, OptionalLong to, long timeoutMillis, boolean waitsForMissing) {
        this(sql, from, to, timeoutMillis, waitsForMissing, false);
    }

    public OneTimeQuestion(String sql, OptionalLong from, OptionalLong to, long timeoutMillis) {
        this(sql, from, to, timeoutMillis, false);
    }

    public OneTimeQuestion(String sql, Span span, long timeoutMillis) {
        this(sql, OptionalLong.of(span.start()), OptionalLong.of(span.end()), timeoutMillis);
    }
}
