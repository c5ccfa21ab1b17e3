package skycube.app.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;
import skycube.app.SystemClock;
import skycube.wire.ConnectionLimit;

/**
 * One HTTP connection, which is always counted against one of its port's limits. It begins among the
 * <em>strangers</em>, which have shown no token. A request with a valid token moves it to the port's requests,
 * and afterwards it waits for the next.
 *
 * <p>It extends an internal class of Jetty's, because Jetty has no setting for the number of header fields and no event
 * for headers that are still arriving.
 */
final class LimitedConnection extends HttpConnection {
    /** Jetty's parser keeps builders that have grown by doubling, besides the strings that it made from them. */
    private static final int BYTES_PER_HEADER_BYTE = 4;

    /** @param bearer who made the request under way, or null if there is none with a valid token */
    private record Phase(@Nullable String bearer, long deadline, BooleanSupplier isTokenValid) {}

    private final LimitedConnector port;
    private final EndPoint socket;
    private final String address;
    private final AtomicInteger longestHeader = new AtomicInteger();
    private volatile Phase phase = new Phase(null, Long.MAX_VALUE, () -> true);
    /** Whether the port's last sweep found the token refused. Only that sweep touches it. */
    private boolean wasRefused;
    /** Only the thread that handles the request touches it. */
    private long requestBytes;

    LimitedConnection(HttpConfiguration settings, LimitedConnector port, EndPoint endPoint) {
        super(settings, port, endPoint);
        this.port = port;
        socket = endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint;
        address = socket.getRemoteSocketAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
    }

    static LimitedConnection of(Request request) {
        return (LimitedConnection) request.getConnectionMetaData().getConnection();
    }

    @Override
    public void onOpen() {
        enter(port.strangers, port.limits.strangerTime());
        super.onOpen();
    }

    @Override
    public void onFillable() {
        super.onFillable();
        chargeForHeaders();
    }

    @Override
    public void onClose(Throwable cause) {
        leave();
        super.onClose(cause);
    }

    @Override
    protected RequestHandler newRequestHandler() {
        return new FieldCounter();
    }

    /** Begins a request that has a valid token, or throws a 429. */
    void beginRequest(String bearer, long bodyBytes, BooleanSupplier isTokenValid) {
        long bytes = ownBytes() + unreadBytes() + bodyBytes;
        charge(bearer, bytes);
        requestBytes = bytes;
        phase = new Phase(bearer, SystemClock.elapsed() + port.limits.bodyTime().toMillis(), isTokenValid);
        leave();
    }

    /** Counts the buffer in which a stranger's body, or its next request, is waiting. */
    void chargeForUnread() {
        raiseCost(ownBytes() + unreadBytes());
    }

    /** Counts a reply that stays in memory until the client has read it. A token's holder may get a 429 instead. */
    void chargeForReply(int bytes) {
        if (phase.bearer() == null) {
            raiseCost(ownBytes() + unreadBytes() + bytes);
        } else if (bytes > HttpLimits.CONNECTION_BYTES) {
            charge(phase.bearer(), bytes);
            requestBytes += bytes;
        }
    }

    /** See {@link HttpCall#noteReceipt}. */
    void noteReceipt(long bodyBytes) {
        port.pacer.onReceipt(bodyBytes, SystemClock.elapsed());
    }

    void endRequest() {
        if (phase.bearer() instanceof String bearer) {
            port.requests.giveBack(bearer, requestBytes);
            enter(port.waiting, port.limits.headerTime());
        }
    }

    /** A request with a token may last as long as it likes, unless it is still waiting for its body. */
    boolean isOverdue() {
        Phase now = phase;
        return SystemClock.elapsed() > now.deadline()
                && (now.bearer() == null || getEndPoint().isFillInterested());
    }

    /** Whether this sweep and the last have found the request's token refused. One alone may have met its file while it was being copied. */
    boolean isRevoked() {
        boolean before = wasRefused;
        wasRefused = !phase.isTokenValid().getAsBoolean();
        return before && wasRefused;
    }

    boolean isConnected() {
        return socket.isOpen();
    }

    /**
     * Jetty reads nothing while a request is handled, so this reads to find out. Only the thread that handles the request may
     * call it, after it has read the body. It swallows the start of any request that was sent behind this one.
     *
     * @return -1 if the client has hung up, and otherwise how many bytes were swallowed
     */
    int readAhead() {
        try {
            return getEndPoint().fill(BufferUtil.allocate(1));
        } catch (IOException _) {
            return -1;
        }
    }

    /** Resets the connection, so that the kernel too forgets what was not read. Any thread may call it. */
    void drop() {
        try {
            ((SocketChannel) socket.getTransport()).setOption(StandardSocketOptions.SO_LINGER, 0);
        } catch (IOException _) {
            // It is closed already.
        }
        socket.close();
    }

    private void charge(String bearer, long bytes) {
        if (!port.requests.tryTake(bearer, bytes)) {
            throw new Problem(
                    429,
                    "this token has as many requests under way as this node takes; close some, ask again, or ask another node");
        }
    }

    private void enter(ConnectionLimit<LimitedConnection> limit, Duration time) {
        phase = new Phase(null, SystemClock.elapsed() + time.toMillis(), () -> true);
        limit.add(this, address, ownBytes());
        if (!isConnected()) {
            leave();
        }
    }

    private void leave() {
        port.strangers.remove(this);
        port.waiting.remove(this);
    }

    private void chargeForHeaders() {
        int length = getParser().getHeaderLength();
        if (longestHeader.getAndAccumulate(length, Math::max) < length) {
            raiseCost(ownBytes());
        }
    }

    private void raiseCost(long bytes) {
        port.strangers.raiseCost(this, bytes);
        port.waiting.raiseCost(this, bytes);
    }

    /** Only the thread that handles the request may call it. */
    private int unreadBytes() {
        return isRequestBufferEmpty() && !getParser().hasContent() ? 0 : HttpLimits.READ_BYTES;
    }

    private long ownBytes() {
        return HttpLimits.CONNECTION_BYTES + (long) BYTES_PER_HEADER_BYTE * longestHeader.get();
    }

    /** Refuses a request with too many fields in its headers and trailers. */
    private final class FieldCounter extends RequestHandler {
        private int fields;

        @Override
        public void startRequest(String method, String uri, HttpVersion version) {
            fields = 0;
            super.startRequest(method, uri, version);
        }

        @Override
        public void parsedHeader(HttpField field) {
            count();
            super.parsedHeader(field);
        }

        @Override
        public void parsedTrailer(HttpField field) {
            count();
            super.parsedTrailer(field);
        }

        @Override
        public boolean headerComplete() {
            chargeForHeaders();
            return super.headerComplete();
        }

        @Override
        public void badMessage(HttpException failure) {
            chargeForHeaders();
            super.badMessage(failure);
        }

        private void count() {
            if (++fields > HttpLimits.MAX_HEADER_FIELDS) {
                throw new HttpException.RuntimeException(
                        HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431,
                        "it has more than " + HttpLimits.MAX_HEADER_FIELDS + " header fields");
            }
        }
    }
}
