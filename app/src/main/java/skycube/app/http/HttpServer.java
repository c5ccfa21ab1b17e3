package skycube.app.http;

import java.util.Objects;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.ByteBufferPool;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;
import skycube.app.ProcessLimits;
import skycube.app.security.Tokens;
import skycube.app.topology.Address;

/** A node's HTTP port. It serves from construction until it is closed. */
public final class HttpServer implements AutoCloseable {
    /** A client that neither sends nor takes a byte for this long is disconnected. */
    private static final long IDLE_MILLIS = 60_000;

    private static final int ACCEPT_QUEUE = 2_048;

    private final Server server;

    /** @param tls null for plain HTTP */
    public HttpServer(Address address, @Nullable SSLContext tls, Tokens tokens, Routes routes) {
        this(address, tls, tokens, routes, HttpLimits.of(ProcessLimits.current()));
    }

    HttpServer(Address address, @Nullable SSLContext tls, Tokens tokens, Routes routes, HttpLimits limits) {
        var selectors = new QueuedThreadPool(8, 2);
        selectors.setName("http");
        selectors.setReservedThreads(0);
        selectors.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        // With pooled buffers, the bytes of a request that Jetty had refused turned up in other connections' requests.
        server = new Server(selectors, null, ByteBufferPool.NON_POOLING);
        server.addConnector(connector(server, address, tls, limits));
        var dispatcher = new Dispatcher(tokens, routes);
        server.setHandler(dispatcher);
        server.setErrorHandler((request, response, done) -> {
            String detail = "the request is not valid HTTP: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
            dispatcher.refuse(new Problem(response.getStatus(), detail), request, response, done);
            return true;
        });
        try {
            server.start();
        } catch (Exception e) {
            throw new CommandFailure(
                    CommandFailure.UNAVAILABLE,
                    "cannot listen for HTTP on " + address + ": " + Objects.requireNonNullElse(e.getCause(), e));
        }
    }

    /** Waits until the server is closed. */
    public void join() throws InterruptedException {
        server.join();
    }

    @Override
    public void close() {
        try {
            server.stop();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static ServerConnector connector(
            Server server, Address address, @Nullable SSLContext tls, HttpLimits limits) {
        var settings = new HttpConfiguration();
        settings.setSendServerVersion(false);
        settings.setInputBufferSize(HttpLimits.READ_BYTES);
        settings.setUseInputDirectByteBuffers(false);
        settings.setUseOutputDirectByteBuffers(false);
        settings.setHeaderCacheCaseSensitive(true);
        settings.setHeaderCacheSize(0); // Jetty would keep a large table of header fields for each connection.
        settings.setRequestHeaderSize(HttpLimits.MAX_HEADER_BYTES);
        settings.addCustomizer(new SecureRequestCustomizer(false));
        var connector = new LimitedConnector(server, settings, tls, limits);
        connector.setHost(address.host());
        connector.setPort(address.port());
        connector.setIdleTimeout(IDLE_MILLIS);
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        return connector;
    }
}
