package skycube.app.answers;

import java.io.IOException;
import java.util.Optional;
import skycube.app.http.Call;
import skycube.app.http.Problem;
import skycube.app.topology.Setting;
import skycube.app.topology.Times;
import skycube.cube.Span;
import skycube.wire.Definition;

/** The body of {@code POST /v1/sql}. */
public record LookBack(String sql, Span span, long timeoutMillis) {
    private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

    LookBack(String sql, Span span) {
        this(sql, span, DEFAULT_TIMEOUT_MILLIS);
    }

    static LookBack read(Call call) throws IOException {
        Setting body = call.json("sql", "from", "to", "timeout");
        return Problem.ifInvalid(() -> {
            var span = new Span(boundary(body.get("from")), boundary(body.get("to")));
            body.get("to").require(span.length() > 0, "must be later than from");
            long timeout = body.get("timeout").as(Times::duration, DEFAULT_TIMEOUT_MILLIS);
            body.get("timeout").require(timeout <= MAX_TIMEOUT_MILLIS, "must be 1h at most");
            return new LookBack(body.get("sql").text(), span, timeout);
        });
    }

    /** Empty if the body is no question, as when a request with a cursor has none. */
    static Optional<LookBack> readIfValid(Call call) throws IOException {
        try {
            return Optional.of(read(call));
        } catch (Problem _) {
            return Optional.empty();
        }
    }

    private static long boundary(Setting setting) {
        long millis = setting.as(Times::instant);
        setting.require(
                millis >= 0 && millis % Span.SLICE_MILLIS == 0,
                "must be a multiple of 5 s, such as " + Span.sliceOf(Math.max(0, millis)));
        setting.require(millis <= Definition.MAX_MILLIS, "is too far in the future");
        return millis;
    }
}
