package skycube.duckdb;

import static skycube.duckdb.DuckDbException.Kind.UNAVAILABLE;

import com.fasterxml.jackson.core.JsonFactory;
import com.github.luben.zstd.Zstd;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.ColumnBlock;

/** Starts children when sessions need them, and ends all but one once they have long been idle. It is safe for any thread. */
public final class DuckDbPool implements DuckDbSessions, AutoCloseable {
    /** The driver comes last, so that a child has opened all the others before it removes its temporary folder. */
    private static final ChildClassPath CHILD_CODE =
            new ChildClassPath(ChildMain.class, JsonFactory.class, ColumnBlock.class, Zstd.class, DuckDBDriver.class);

    /**
     * @param children how many sessions may be open at once
     * @param queryBytes the memory that DuckDB allows itself
     * @param resultBytes the size of one result
     * @param threads with one, sums and ties keep their order, so equal input gives equal bytes on every machine
     */
    public record Limits(int children, long queryBytes, long resultBytes, int threads) {
        /** An ordinary child takes about a second for so many rows, and has the memory to group them. */
        public static final long ROWS_OF_ONE_THREAD = 3_000_000;

        static final long CHILD_HEAP_BYTES = 192 << 20;

        /** The JVM's other memory, and DuckDB's allocations that its own limit misses. */
        private static final long SLACK_BYTES = 320 << 20;

        /** A further thread's stack and buffers. */
        private static final long THREAD_BYTES = 32 << 20;

        public Limits(int children, long queryBytes, long resultBytes) {
            this(children, queryBytes, resultBytes, 1);
        }

        public static Limits of(int children) {
            return new Limits(children, 512 << 20, resultBytes(64 << 20));
        }

        /** One child with all cores, and half of the memory that this process's heap leaves. It yields both to this process. */
        public static Limits forLargeScans() {
            var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
            long spare = machine.getTotalMemorySize() - Runtime.getRuntime().maxMemory();
            Limits usual = of(1);
            return new Limits(
                    1,
                    Math.max(usual.queryBytes, spare / 2),
                    usual.resultBytes,
                    Math.max(2, Runtime.getRuntime().availableProcessors()));
        }

        /** Results lie on this process's heap, and all children may give one at once. */
        public static long resultBytes(long wanted) {
            return Math.min(wanted, Runtime.getRuntime().maxMemory() / 32);
        }

        /** What the kernel allows one child. */
        public long processBytes() {
            return queryBytes + CHILD_HEAP_BYTES + SLACK_BYTES + (threads - 1) * THREAD_BYTES;
        }
    }

    private static final Duration IDLE_LIFE = Duration.ofMinutes(10);

    /** Most sessions take milliseconds, so no further child is started while one comes free this often. */
    private static final long PATIENCE_MILLIS = 250;
    /** About what a start takes. A session that has waited so long has a child started in any case. */
    private static final Duration START_TIME = Duration.ofSeconds(1);

    /** The syntax trees of the largest statement take about a fifth of this. */
    private static final long HEAP_BYTES_PER_LARGE_STATEMENT = 384 << 20;

    /** The owner of the node's own sessions. */
    private static final String NODE = "";

    private record Idle(ChildProcess child, long sinceNanos) {}

    private final Limits limits;
    private final SharedCapacity shares;
    private final SharedCapacity largeStatements;
    /** One for each child that is neither running nor starting. */
    private final Semaphore unstarted;
    /** The most recently used is first, so that the others can grow old. */
    private final Deque<Idle> idle = new ConcurrentLinkedDeque<>();

    private final Semaphore idleCount = new Semaphore(0, true);
    /** Its holder gets the next child, so that sessions are served in the order of their arrival. */
    private final ReentrantLock queue = new ReentrantLock(true);

    private final AtomicInteger starting = new AtomicInteger();
    private final AtomicReference<@Nullable IOException> failedStart = new AtomicReference<>();
    private volatile boolean isClosed;

    public DuckDbPool(Limits limits) {
        this(limits, Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LARGE_STATEMENT));
    }

    /** @param largeStatements how many sessions may {@linkplain DuckDbSession#awaitRoomForLargeStatement work on one} at once */
    public DuckDbPool(Limits limits, long largeStatements) {
        this.largeStatements = new SharedCapacity(largeStatements);
        this.limits = limits;
        shares = new SharedCapacity(limits.children());
        unstarted = new Semaphore(limits.children());
    }

    /** For the node's own work, which counts against no owner's share. */
    @Override
    public DuckDbSession open(long timeoutMillis, BooleanSupplier isAbandoned) throws InterruptedException {
        return open(NODE, System.nanoTime(), timeoutMillis, isAbandoned, () -> {});
    }

    /** Opens sessions for the owner of a token. One beyond the owner's {@link SharedCapacity share} of the children waits. */
    public DuckDbSessions shareOf(String owner) {
        return shareOf(owner, false);
    }

    /** @param isUrgent whether they go before the waiting sessions that are not */
    public DuckDbSessions shareOf(String owner, boolean isUrgent) {
        return (timeoutMillis, isAbandoned) -> {
            long began = System.nanoTime();
            if (!shares.awaitPlace(owner, isUrgent, timeoutMillis, isAbandoned)) {
                throw new DuckDbException(
                        UNAVAILABLE,
                        "this token's share of the " + limits.children() + " processes that run SQL is busy");
            }
            try {
                return open(owner, began, timeoutMillis, isAbandoned, () -> shares.giveBack(owner, 1));
            } catch (InterruptedException | RuntimeException e) {
                shares.giveBack(owner, 1);
                throw e;
            }
        };
    }

    private DuckDbSession open(
            String owner, long began, long timeoutMillis, BooleanSupplier isAbandoned, Runnable afterClose)
            throws InterruptedException {
        ChildProcess child = null;
        if (queue.tryLock(
                timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began), TimeUnit.MILLISECONDS)) {
            try {
                child = awaitChild(began, timeoutMillis, isAbandoned);
            } finally {
                queue.unlock();
            }
        }
        if (child == null) {
            throw new DuckDbException(UNAVAILABLE, "all " + limits.children() + " processes that run SQL are busy");
        }
        return new DuckDbSession(this, owner, child, limits, timeoutMillis, isAbandoned, afterClose);
    }

    /** Starts the first child in the background, unless there is one. */
    public void prestart() {
        if (runningChildren() == 0) {
            startChild();
        }
    }

    public int runningChildren() {
        return limits.children() - unstarted.availablePermits();
    }

    @Override
    public void close() {
        isClosed = true;
        while (idleCount.tryAcquire()) {
            discard(idle.removeFirst().child());
        }
    }

    SharedCapacity largeStatements() {
        return largeStatements;
    }

    /** A child keeps much of what a statement has freed. Beyond the slack, that would be missing from the next session's memory. */
    boolean hasRoomForAnotherSession(ChildProcess child) {
        return child.mappedBytes() <= Limits.SLACK_BYTES;
    }

    void giveBack(ChildProcess child) {
        idle.addFirst(new Idle(child, System.nanoTime()));
        idleCount.release();
        if (isClosed) {
            close();
        }
    }

    /**
     * The session that has used a child up keeps its owner's place until the next child is ready. Otherwise that owner would take the
     * idle children, and leave the starts to the others.
     */
    void replace(ChildProcess child, Runnable freePlace) {
        if (isClosed) {
            discard(child);
            freePlace.run();
        } else {
            child.kill();
            launch(freePlace);
        }
    }

    private void discard(ChildProcess child) {
        child.kill();
        unstarted.release();
    }

    /** Children start in the background, so a session takes whichever is free first. It never gives up while one is starting. */
    private @Nullable ChildProcess awaitChild(long beganNanos, long timeoutMillis, BooleanSupplier isAbandoned)
            throws InterruptedException {
        failedStart.set(null);
        while (true) {
            prestart();
            ChildProcess child = takeIdle(PATIENCE_MILLIS);
            long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
            if (child == null && failedStart.get() instanceof IOException failure) {
                throw new DuckDbException(
                        UNAVAILABLE, "the process that runs SQL did not start: " + failure.getMessage());
            }
            int waiting = queue.getQueueLength() + (child == null ? 1 : 0);
            if ((child == null || waitedMillis > START_TIME.toMillis()) && starting.get() < waiting) {
                startChild();
            }
            boolean isOneComing = starting.get() > 0 || idleCount.availablePermits() > 0;
            if (child != null || isAbandoned.getAsBoolean() || (waitedMillis >= timeoutMillis && !isOneComing)) {
                return child;
            }
        }
    }

    private @Nullable ChildProcess takeIdle(long waitMillis) throws InterruptedException {
        while (idleCount.tryAcquire(waitMillis, TimeUnit.MILLISECONDS)) {
            ChildProcess child = idle.removeFirst().child();
            if (child.isAlive()) {
                return child;
            }
            discard(child);
        }
        return null;
    }

    private void startChild() {
        if (unstarted.tryAcquire()) {
            launch(() -> {});
        }
    }

    private void launch(Runnable afterStart) {
        starting.incrementAndGet();
        Thread.startVirtualThread(() -> runChild(afterStart));
    }

    private void runChild(Runnable afterStart) {
        ChildProcess child;
        try {
            child = ChildProcesses.start(limits, CHILD_CODE);
            giveBack(child);
        } catch (IOException e) {
            failedStart.set(e);
            unstarted.release();
            return;
        } finally {
            starting.decrementAndGet();
            afterStart.run();
        }
        retireOnceIdle(child);
    }

    private void retireOnceIdle(ChildProcess child) {
        while (child.isAlive()) {
            LockSupport.parkNanos(IDLE_LIFE.toNanos() / 10);
            if (idleCount.tryAcquire()) {
                Idle oldest = idle.removeLast();
                if (runningChildren() > 1 && System.nanoTime() - oldest.sinceNanos() > IDLE_LIFE.toNanos()) {
                    discard(oldest.child());
                } else {
                    idle.addLast(oldest);
                    idleCount.release();
                }
            }
        }
    }
}
