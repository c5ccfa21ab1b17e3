package skycube.app.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;
import skycube.app.security.TokenGrant;
import skycube.app.topology.ConfigValueReader;
import skycube.cube.SpillChecks;
import skycube.outer.ReaderScope;

/** One request and its reply. Whatever reads the request throws a {@link Problem} if the client got it wrong. */
public final class HttpCall {
    private static final int MAX_JSON_BYTES = 128 << 10;

    private final Request request;
    private final Response response;
    private final LimitedConnection connection;
    private final Map<String, String> segments;
    private final Supplier<TokenGrant> authorize;
    private @Nullable Fields parameters;
    private final String peer;
    private @Nullable JsonNode document;
    private boolean readsRecords;

    HttpCall(Request request, Response response, Map<String, String> segments, Supplier<TokenGrant> authorize) {
        this.request = request;
        this.response = response;
        this.segments = segments;
        this.authorize = authorize;
        connection = LimitedConnection.of(request);
        peer = Request.getRemoteAddr(request);
    }

    /** It checks the token again, so a long reply can notice that it was revoked. A public route must not call it. */
    public TokenGrant grant() {
        return authorize.get();
    }

    /** See {@link TokenGrant#owner}. */
    public String bearer() {
        return grant().owner();
    }

    /** Whether the request has a token that may read everything, although its route may need none. */
    boolean isFromOperator() {
        try {
            TokenGrant grant = grant();
            return grant.role() != TokenGrant.Role.INGEST && grant.where().isEmpty();
        } catch (Problem _) {
            return false;
        }
    }

    /** Any thread may call it. */
    boolean isStillGrantedTo(String owner) {
        try {
            return bearer().equals(owner);
        } catch (Problem _) {
            return false;
        }
    }

    public ReaderScope scope() {
        return grant().scope();
    }

    /** Has a GET go to the audit log, as an operator's other requests do. */
    public void noteReadOfRecords() {
        readsRecords = true;
    }

    /** Tells the port's {@link ReadPacer} that the log has just saved this request's batch. */
    public void noteReceipt() {
        connection.noteReceipt(Request.getContentBytesRead(request));
    }

    boolean readsRecords() {
        return readsRecords;
    }

    /** The body, if {@link #json} has read it. */
    String jsonText() {
        return document == null ? "" : document.toString();
    }

    /** The part of the path that the route's {@code {name}} stands for. */
    public String segment(String name) {
        return requireNonNull(segments.get(name), name);
    }

    public @Nullable String header(String name) {
        return request.getHeaders().get(name);
    }

    /** The client's IP address. */
    public String peer() {
        return peer;
    }

    public @Nullable String parameter(String name) {
        return parameters().getValue(name);
    }

    /** Refuses any other URL parameter, and one that is given twice, since the client expects each to be obeyed. */
    void requireOnly(List<String> known) {
        for (Fields.Field given : parameters()) {
            if (!known.contains(given.getName())) {
                String expected = known.isEmpty() ? "none" : "only " + String.join(", ", known);
                throw new Problem(
                        400, "unknown URL parameter \"" + given.getName() + "\"; this request takes " + expected);
            }
            if (given.hasMultipleValues()) {
                throw new Problem(400, "the URL parameter \"" + given.getName() + "\" is given more than once");
            }
        }
    }

    private Fields parameters() {
        if (parameters == null) {
            try {
                parameters = Request.extractQueryParameters(request);
            } catch (RuntimeException _) {
                throw new Problem(400, "the URL's parameters are not well encoded");
            }
        }
        return parameters;
    }

    public OptionalLong number(String parameter) {
        String text = parameter(parameter);
        return text == null ? OptionalLong.empty() : OptionalLong.of(wholeNumber(parameter, text));
    }

    public static long wholeNumber(String name, String text) {
        if (!text.matches("\\d{1,15}")) {
            throw new Problem(400, name + ": expected a whole number that is not negative, found \"" + text + "\"");
        }
        return Long.parseLong(text);
    }

    /** As the client declared it, or -1. */
    public long bodyLength() {
        return request.getLength();
    }

    /** The body as it was sent. Reading it into a buffer that is used again saves {@link #body}'s allocation. */
    public InputStream bodyStream() {
        return Content.Source.asInputStream(request);
    }

    /** The body as it was sent, or 413. */
    public byte[] body(int maxBytes) throws IOException {
        long length = bodyLength();
        if (length <= maxBytes) {
            byte[] bytes = length < 0 ? bodyStream().readNBytes(maxBytes + 1) : readExactly((int) length);
            if (bytes.length <= maxBytes) {
                return bytes;
            }
        }
        throw new Problem(413, "the body may be " + maxBytes + " bytes at most");
    }

    /**
     * The body, which must be a JSON object with no other keys than these. Read it within {@link Problem#ifInvalid}.
     */
    public ConfigValueReader json(String... keys) throws IOException {
        JsonNode read = parseJson(body(MAX_JSON_BYTES));
        document = read;
        return Problem.ifInvalid(() -> ConfigValueReader.root(read).allowing(keys));
    }

    /** It is 400 unless the body is JSON. */
    public static JsonNode parseJson(byte[] body) throws IOException {
        try {
            return Json.MAPPER.readTree(body);
        } catch (JsonProcessingException | CharConversionException e) {
            throw new Problem(
                    400,
                    "the body is not JSON: "
                            + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage()));
        }
    }

    public HttpCall replyHeader(String name, String value) {
        response.getHeaders().put(name, value);
        return this;
    }

    public void reply(int status, JsonNode body) throws IOException {
        reply(status, "application/json", Json.MAPPER.writeValueAsBytes(body));
    }

    public void reply(int status, String contentType, byte[] body) throws IOException {
        connection.chargeForReply(body.length);
        response.setStatus(status);
        replyHeader("Content-Type", contentType);
        Content.Sink.write(response, true, ByteBuffer.wrap(body));
    }

    /** Replies with 200, and returns false only if the client has surely not seen that status. See {@link #hasHungUp}. */
    public boolean replyUnlessGone(String contentType, byte[] body) throws InterruptedException {
        if (hasHungUp()) {
            replyHeader("Content-Type", contentType);
            return HungUpClientReply.send(connection.getEndPoint(), response.getHeaders(), body);
        }
        try {
            reply(200, contentType, body);
        } catch (IOException _) {
            disconnect(); // The status may have gone out before the write failed.
        }
        return true;
    }

    public void replyNoContent() {
        response.setStatus(204);
    }

    /**
     * Begins a 200 of unknown length. Each write goes straight to the socket and waits for room. Do not close it: the
     * reply ends when the handler returns, and is broken off if it throws, so that a part never passes for the whole.
     */
    public OutputStream stream(String contentType) {
        replyHeader("Content-Type", contentType);
        if (canBreakOff()) {
            // Jetty would end a connection's last reply by closing it, which looks the same as breaking it off.
            replyHeader("Transfer-Encoding", "chunked");
        }
        return SpillChecks.guarding(Content.Sink.asOutputStream(response));
    }

    /** Whether the client could tell a {@link #stream} that was broken off from a whole one. HTTP/1.0 has no means. */
    public boolean canBreakOff() {
        return request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1;
    }

    /** Breaks the connection, and so wakes a blocked write. Any thread may call it. */
    public void disconnect() {
        request.getConnectionMetaData().getConnection().getEndPoint().close();
    }

    /** Whether the client has stopped waiting for the reply. Ask only after reading the body, and before replying. */
    public boolean hasHungUp() {
        int swallowed = connection.readAhead();
        if (swallowed > 0) {
            response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
        }
        return swallowed < 0;
    }

    /** Any thread may call it, also after the reply. */
    public boolean isConnected() {
        return connection.isConnected();
    }

    /** How much of the body {@link #json} may hold. A handler that reads more has a budget of its own. */
    long bufferedBodyBytes() {
        return header("Transfer-Encoding") != null ? MAX_JSON_BYTES : Math.clamp(bodyLength(), 0, MAX_JSON_BYTES);
    }

    private byte[] readExactly(int length) throws IOException {
        var bytes = new byte[length];
        if (bodyStream().readNBytes(bytes, 0, length) < length) {
            throw new EOFException("the body ended early");
        }
        return bytes;
    }
}
