package skycube.app.link;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.app.Halt;
import skycube.app.SystemClock;
import skycube.app.http.Metrics;
import skycube.cube.Now;
import skycube.cube.SpillChecks;
import skycube.wire.BusyHubHeartbeat;
import skycube.wire.Endpoint;
import skycube.wire.GuardedEndpoint;

/**
 * Drives an {@link Endpoint} on one thread. A turn takes what has arrived, polls, and then sends all that was queued.
 */
public final class LinkLoop implements AutoCloseable {
    private static final long POLL_MILLIS = 50;
    /**
     * So that polling and sending get their share however much arrives. After a long poll, what has arrived gets up to half as long, or a busy
     * endpoint would never get through it.
     */
    private static final long MAX_TURN_MILLIS = 20;

    /**
     * A poll goes through all peers, whatever has come. So turns that have no work waiting begin a millisecond apart for so many connections,
     * which keeps that to a few percent of the thread.
     */
    private static final int CONNECTIONS_PER_MILLI = 20;

    /** Calls from other threads queue under this name, which no peer has. */
    private static final String CALLERS = "";

    interface Event {
        void happen(Endpoint endpoint, Now now);
    }

    /** Bounded by those who fill it: a reader waits for room, and a caller waits for its result. */
    private final FairQueue<Event> events = new FairQueue<>();

    private final Set<TlsConnection> unflushed = new LinkedHashSet<>();
    private final Set<TlsConnection> open = ConcurrentHashMap.newKeySet();
    private final LinkCounters counters = new LinkCounters();
    private final StandstillWatch standstills = new StandstillWatch(SystemClock.elapsed());
    private final Consumer<Throwable> onFailure;
    private volatile boolean closed;
    private volatile long turnBeganAt = Now.LONG_AGO;
    private @Nullable Thread thread;
    /** What the last poll took. */
    private long pollMillis;

    /** An exception on this loop stops the process, unless {@link GuardedEndpoint} confines it. */
    public LinkLoop() {
        this(Halt::because);
    }

    public LinkLoop(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    /** From here on, only the loop's thread may touch the endpoint. */
    public void start(Endpoint endpoint) {
        var guarded = new GuardedEndpoint(endpoint, counters::survived);
        thread = Thread.ofPlatform().name("link-loop").daemon().start(() -> {
            try {
                while (!closed) {
                    turn(guarded);
                }
            } catch (Throwable cause) {
                onFailure.accept(cause);
            } finally {
                open.forEach(TlsConnection::abort);
            }
        });
        // It is virtual as the readers are, so that it stands still whenever they do.
        repeat(Thread.ofVirtual().name("link-watch"), StandstillWatch.TICK_MILLIS, () -> {
            standstills.tick(SystemClock.elapsed());
            open.forEach(TlsConnection::sendReceiptIfDue);
        });
    }

    /** Gives a hub's loop, which must have been started, a {@link BusyHubHeartbeat}. */
    public void keepLinksWhileBusy(Consumer<Now> onStillBusy) {
        var heartbeat = new BusyHubHeartbeat(isMeant -> open.forEach(link -> link.pulseIf(isMeant)), onStillBusy);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        repeat(
                Thread.ofPlatform().name("long-turn-pulse").daemon(),
                BusyHubHeartbeat.CHECK_GAP_MILLIS,
                () -> heartbeat.check(turnBeganAt, threads.getThreadCpuTime(thread().threadId()), SystemClock.now()));
    }

    /** Makes a call on the loop's thread, for any other. An exception from it is as fatal as the endpoint's own. */
    public <T> CompletableFuture<T> submit(Function<Now, T> call) {
        var result = new CompletableFuture<T>();
        post(CALLERS, (_, now) -> result.complete(call.apply(now)));
        return result;
    }

    /** Has the endpoint polled soon. Any thread may call it. */
    public void wake() {
        post(CALLERS, (_, _) -> {});
    }

    public void report(Metrics metrics) {
        counters.report(metrics, open.size());
    }

    @Override
    public void close() {
        closed = true;
    }

    void post(String peer, Event event) {
        events.add(peer, event);
    }

    void flushAfterTurn(TlsConnection connection) {
        unflushed.add(connection);
    }

    Set<TlsConnection> open() {
        return open;
    }

    Thread thread() {
        return requireNonNull(thread);
    }

    StandstillWatch standstills() {
        return standstills;
    }

    LinkCounters counters() {
        return counters;
    }

    /** Repeats the task on a new thread, for as long as the loop's runs. */
    private void repeat(Thread.Builder builder, long gapMillis, Runnable task) {
        builder.start(() -> {
            while (thread().isAlive()) {
                task.run();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(gapMillis));
            }
        });
    }

    private void turn(Endpoint endpoint) throws InterruptedException {
        boolean hasWork = endpoint.hasWork();
        long pollAt =
                hasWork ? Now.LONG_AGO : turnBeganAt + Math.min(MAX_TURN_MILLIS, open.size() / CONNECTIONS_PER_MILLI);
        Event event = events.poll(hasWork ? 0 : POLL_MILLIS);
        Now began = SystemClock.now();
        Now now = began;
        turnBeganAt = began.elapsed();
        long idleMillis = 0;
        while (event != null) {
            long startNanos = System.nanoTime();
            event.happen(endpoint, now);
            events.charge(System.nanoTime() - startNanos);
            now = SystemClock.now();
            event = now.since(began.elapsed()) < Math.max(MAX_TURN_MILLIS, pollMillis / 2) ? events.poll(0) : null;
            if (event == null && now.elapsed() < pollAt) {
                long idleSince = now.elapsed();
                event = events.poll(pollAt - idleSince);
                now = SystemClock.now();
                idleMillis += now.since(idleSince);
            }
        }
        endpoint.poll(now);
        pollMillis = SystemClock.elapsed() - now.elapsed();
        if (!unflushed.isEmpty()) {
            SpillChecks.beforeOutput();
        }
        unflushed.forEach(TlsConnection::flush);
        unflushed.clear();
        counters.turnTook(SystemClock.elapsed() - began.elapsed() - idleMillis);
    }
}
