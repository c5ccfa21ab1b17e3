package skycube.app.http;

import java.util.Objects;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import skycube.app.Failure;
import skycube.app.security.Tokens;
import skycube.app.topology.Address;

/** A node's HTTP port. It serves from construction until it is closed. */
public final class HttpServer implements AutoCloseable {
    /** A client that neither sends nor takes a byte for this long is disconnected. */
    private static final long IDLE_MILLIS = 60_000;
    /** The most that Jetty's pool keeps. Bodies of megabytes then take few reads. */
    private static final int READ_BYTES = 64 << 10;

    private static final int ACCEPT_QUEUE = 2_048;

    private final Server server;

    /** @param tls null for plain HTTP */
    public HttpServer(Address address, @Nullable SSLContext tls, Tokens tokens, Routes routes) {
        var selectors = new QueuedThreadPool(8, 2);
        selectors.setName("http");
        selectors.setReservedThreads(0);
        selectors.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server = new Server(selectors);
        server.addConnector(connector(server, address, tls));
        server.setHandler(new Dispatcher(tokens, routes));
        server.setErrorHandler((request, response, done) -> {
            String detail = "the request is not valid HTTP: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
            Dispatcher.refuse(new Problem(response.getStatus(), detail), response, done);
            return true;
        });
        try {
            server.start();
        } catch (Exception e) {
            throw new Failure(
                    Failure.UNAVAILABLE,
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

    private static ServerConnector connector(Server server, Address address, @Nullable SSLContext tls) {
        var settings = new HttpConfiguration();
        settings.setSendServerVersion(false);
        settings.setInputBufferSize(READ_BYTES);
        settings.setHeaderCacheCaseSensitive(true);
        settings.setRequestHeaderSize(64 << 10); // a revision names every site, and travels in the URL
        settings.addCustomizer(new SecureRequestCustomizer(false));
        var http = new HttpConnectionFactory(settings);
        var connector = tls == null
                ? new ServerConnector(server, 0, 1, http)
                : new ServerConnector(server, 0, 1, secured(tls, http), http);
        connector.setHost(address.host());
        connector.setPort(address.port());
        connector.setIdleTimeout(IDLE_MILLIS);
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        return connector;
    }

    private static SslConnectionFactory secured(SSLContext tls, HttpConnectionFactory http) {
        var factory = new SslContextFactory.Server();
        factory.setSslContext(tls);
        return new SslConnectionFactory(factory, http.getProtocol());
    }
}
