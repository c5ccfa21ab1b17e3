package skycube.app.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;
import skycube.duckdb.DuckDbException;
import skycube.outer.UnansweredException;
import skycube.sql.SqlException;

/** A reply in the form of RFC 9457. Throw it from a handler. Those that invite a retry get {@code Retry-After}. */
public final class Problem extends RuntimeException {
    private final int status;
    private final transient ObjectNode body;

    /** @param detail what was wrong and how to mend it */
    public Problem(int status, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.body = Json.object()
                .put("type", "about:blank")
                .put("title", HttpStatus.getMessage(status))
                .put("status", status)
                .put("detail", detail);
    }

    public static Problem of(SqlException cause) {
        return new Problem(cause.isOverLimit() ? 422 : 400, String.valueOf(cause.getMessage()))
                .with("line", cause.line())
                .with("column", cause.column());
    }

    public static Problem of(UnansweredException cause) {
        int status = switch (cause.reason()) {
            case INVALID -> 400;
            case NOT_FOUND -> 404;
            case EXPIRED -> 410;
            case FAILED -> 422;
            case CONFLICT -> 409;
            case NOT_YET -> 503;
        };
        return new Problem(status, String.valueOf(cause.getMessage()));
    }

    public static Problem of(DuckDbException cause) {
        return switch (cause.kind()) {
            case INVALID -> new Problem(400, String.valueOf(cause.getMessage()));
            case TOO_LARGE, TOO_SLOW ->
                new Problem(
                        422,
                        "the query is too costly: " + cause.getMessage()
                                + ". Narrow its WHERE or its span, or give it fewer groups");
            case UNAVAILABLE -> new Problem(503, cause.getMessage() + "; ask again");
        };
    }

    public static Problem ownFault() {
        return new Problem(500, "the node met a fault of its own; its log says more");
    }

    /** Runs code that reads a client's input, and turns its {@link IllegalArgumentException} into a 400. */
    public static <T> T ifInvalid(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (IllegalArgumentException e) {
            throw new Problem(400, String.valueOf(e.getMessage()));
        }
    }

    /** Adds a member to the reply. */
    public Problem with(String name, Object value) {
        body.putPOJO(name, value);
        return this;
    }

    public int status() {
        return status;
    }

    ObjectNode body() {
        return body;
    }
}
