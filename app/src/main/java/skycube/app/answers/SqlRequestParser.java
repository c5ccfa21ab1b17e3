package skycube.app.answers;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Times;
import skycube.cube.Span;
import skycube.outer.OneTimeQuestion;
import skycube.wire.QueryDefinition;

/** Reads the body of {@code POST /v1/sql}. */
public final class SqlRequestParser {
    static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

    private SqlRequestParser() {}

    static OneTimeQuestion read(HttpCall call) throws IOException {
        ConfigValueReader body = call.json("sql", "from", "to", "timeout", "wait_for_missing");
        return Problem.ifInvalid(() -> {
            OptionalLong from = boundary(body.get("from"));
            OptionalLong to = boundary(body.get("to"));
            body.get("to").require(to.orElse(Long.MAX_VALUE) > from.orElse(0), "must be later than from");
            long timeout = body.get("timeout").as(Times::duration, DEFAULT_TIMEOUT_MILLIS);
            body.get("timeout").require(timeout <= MAX_TIMEOUT_MILLIS, "must be 1h at most");
            return new OneTimeQuestion(
                    body.get("sql").text(),
                    from,
                    to,
                    timeout,
                    body.get("wait_for_missing").flag(false));
        });
    }

    /** Empty if the body is no question, as when a request with a cursor has none. */
    static Optional<OneTimeQuestion> readIfValid(HttpCall call) throws IOException {
        try {
            return Optional.of(read(call));
        } catch (Problem _) {
            return Optional.empty();
        }
    }

    /** Reads {@code from} or {@code to}. */
    public static OptionalLong boundary(ConfigValueReader setting) {
        if (!setting.isPresent()) {
            return OptionalLong.empty();
        }
        long millis = setting.as(Times::instant);
        setting.require(
                millis >= 0 && millis % Span.SLICE_MILLIS == 0,
                "must be a multiple of 5 s, such as " + Span.sliceOf(Math.max(0, millis)));
        setting.require(millis <= QueryDefinition.MAX_MILLIS, "is too far in the future");
        return OptionalLong.of(millis);
    }
}
