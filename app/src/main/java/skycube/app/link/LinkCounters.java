package skycube.app.link;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.SystemClock;
import skycube.app.http.Metrics;
import skycube.cube.Now;
import skycube.wire.LogThrottle;

/** What happened on a node's links, for its metrics and its log. Safe for any thread. */
final class LinkCounters {
    private static final Logger LOG = LoggerFactory.getLogger(LinkLoop.class);
    private static final long QUIET_MILLIS = 60_000;

    final LongAdder bytesSent = new LongAdder();
    final LongAdder bytesReceived = new LongAdder();
    final LongAdder writes = new LongAdder();
    private final LongAdder failures = new LongAdder();
    private final LongAdder survivedFailures = new LongAdder();
    private final LogThrottle survivals = new LogThrottle();
    private final LongAdder busyMillis = new LongAdder();
    private final AtomicLong slowestTurnMillis = new AtomicLong();
    private final Map<String, Long> lastLogged = new HashMap<>();

    void turnTook(long millis) {
        busyMillis.add(millis);
        slowestTurnMillis.accumulateAndGet(millis, Math::max);
    }

    /** Logs one failure a minute for each peer, and only counts the rest. */
    synchronized void failed(String peer, String why) {
        failures.increment();
        if (SystemClock.elapsed() - lastLogged.getOrDefault(peer, Now.LONG_AGO) >= QUIET_MILLIS) {
            lastLogged.put(peer, SystemClock.elapsed());
            LOG.warn("A link with {} failed: {}", peer, why);
        }
    }

    /** The node failed on what a peer sent, and has hung up. That is a bug at one end, so the log has the stack. */
    synchronized void survived(String peer, RuntimeException cause) {
        survivedFailures.increment();
        if (survivals.admits(peer, SystemClock.now())) {
            LOG.error("Hanging up, since this node failed on a message from {}. Please report this", peer, cause);
        }
    }

    void report(Metrics metrics, int connections) {
        metrics.gauge("skycube_link_connections", "Wide-area connections, open or opening.", connections);
        metrics.counter("skycube_link_sent_bytes_total", "Bytes sent on links, before TLS.", bytesSent.sum());
        metrics.counter(
                "skycube_link_received_bytes_total", "Bytes received on links, after TLS.", bytesReceived.sum());
        metrics.counter("skycube_link_writes_total", "Writes to links, each at least one TLS record.", writes.sum());
        metrics.counter("skycube_link_failures_total", "Connections that broke or were refused.", failures.sum());
        metrics.counter(
                "skycube_link_message_failures_total",
                "Times that the node failed on a peer's message, and hung up.",
                survivedFailures.sum());
        metrics.counter(
                "skycube_loop_busy_seconds_total",
                "Time that the protocol's thread has worked.",
                busyMillis.sum() / 1e3);
        metrics.gauge(
                "skycube_loop_slowest_turn_seconds",
                "The longest turn of the protocol's thread.",
                slowestTurnMillis.get() / 1e3);
    }
}
