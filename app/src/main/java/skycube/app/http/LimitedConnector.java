package skycube.app.http;

import java.nio.channels.SelectableChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.SharedCapacity;
import skycube.wire.ConnectionLimit;

/** Accepts HTTP/1.1 connections, and holds them to the {@link HttpLimits}. */
final class LimitedConnector extends ServerConnector {
    /** These sockets are open but not yet counted against any limit. */
    private static final int MAX_BEING_ACCEPTED = 32;

    private static final long SWEEP_MILLIS = 1_000;

    final HttpLimits limits;
    final ConnectionLimit<LimitedConnection> strangers;
    final ConnectionLimit<LimitedConnection> waiting;
    /** The memory of the requests that are under way with a valid token. */
    final SharedCapacity requests;

    final ReadPacer pacer = new ReadPacer();

    /** @param tls null for plain HTTP */
    LimitedConnector(Server server, HttpConfiguration settings, @Nullable SSLContext tls, HttpLimits limits) {
        super(server, 1, 1);
        this.limits = limits;
        strangers = new ConnectionLimit<>(bytesOf(limits.strangers()), LimitedConnection::drop);
        waiting = new ConnectionLimit<>(bytesOf(limits.waiting()), LimitedConnection::drop);
        requests = new SharedCapacity(bytesOf(limits.requests()));
        var http = new HttpConnectionFactory(settings) {
            @Override
            public Connection newConnection(Connector connector, EndPoint endPoint) {
                return configure(new LimitedConnection(settings, LimitedConnector.this, endPoint), connector, endPoint);
            }
        };
        addConnectionFactory(http);
        if (tls != null) {
            var factory = new SslContextFactory.Server();
            factory.setSslContext(tls);
            addFirstConnectionFactory(new SslConnectionFactory(factory, http.getProtocol()));
        }
        getSelectorManager().addEventListener(new AcceptThrottle());
    }

    @Override
    protected SelectorManager newSelectorManager(Executor executor, Scheduler scheduler, int selectors) {
        return new ServerConnectorManager(executor, scheduler, selectors) {
            @Override
            protected ManagedSelector newSelector(int id) {
                return new PacedSelector(this, id, pacer);
            }
        };
    }

    @Override
    protected void doStart() throws Exception {
        super.doStart();
        sweep();
    }

    /** Drops the connections that have run out of time, or whose token is revoked. The scheduler stops with the server. */
    private void sweep() {
        getScheduler().schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        for (EndPoint endPoint : getConnectedEndPoints()) {
            Connection connection = endPoint.getConnection() instanceof SslConnection tls
                    ? tls.getSslEndPoint().getConnection()
                    : endPoint.getConnection();
            if (connection instanceof LimitedConnection limited && (limited.isOverdue() || limited.isRevoked())) {
                limited.drop();
            }
        }
    }

    private static long bytesOf(int connections) {
        return (long) connections * HttpLimits.CONNECTION_BYTES;
    }

    /** Makes the accepting thread wait for the threads that set connections up. */
    private static final class AcceptThrottle implements SelectorManager.AcceptListener {
        private final Semaphore places = new Semaphore(MAX_BEING_ACCEPTED);

        @Override
        public void onAccepting(SelectableChannel channel) {
            try {
                places.acquire();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt(); // The server is stopping.
            }
        }

        @Override
        public void onAccepted(SelectableChannel channel) {
            places.release();
        }

        @Override
        public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
            places.release();
        }
    }
}
