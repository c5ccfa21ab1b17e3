package skycube.hub.model;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;

/**
 * Measures the CPU time of the last minute by <em>account</em>: a view's id, a plan's fingerprint or a definition's id. Reading a thread's
 * clock is a system call, so a busy hub times only a random sample of its small pieces of work, and scales those up. It does nothing until
 * it has a clock, and no answer depends on it. Safe for any thread.
 */
public final class CpuMeter {
    /** Two readings of the clock for each of these take under a thousandth of a core. */
    private static final int SAMPLES_A_SECOND = 1_000;

    /** @param scale for how many pieces of work this one stands */
    private record Charge(long account, int scale) {}

    private final ViewMeters micros = new ViewMeters();
    private final ThreadLocal<@Nullable Charge> charged = new ThreadLocal<>();
    private final LongAdder smallPieces = new LongAdder();
    private volatile @Nullable LongSupplier threadNanos;
    private volatile RandomGenerator random = () -> 0;
    private volatile int oneIn = 1;
    private volatile Now now = new Now(0, 0);

    /**
     * @param clock gives the CPU time that the calling thread has used, in nanoseconds
     * @param anyThreads picks the sample. It must be safe for any thread
     */
    public void start(LongSupplier clock, RandomGenerator anyThreads) {
        random = anyThreads;
        threadNanos = clock;
    }

    /** Tells it the time, and has it choose the size of its sample once a second. */
    void onTurn(Now time) {
        long millis = time.since(now.elapsed());
        if (millis >= 1_000) {
            oneIn = (int) (1 + smallPieces.sumThenReset() * 1_000 / millis / SAMPLES_A_SECOND);
            now = time;
        }
    }

    public synchronized double millisPerMinute(long account) {
        return micros.perMinute(account, now) / 1e3;
    }

    /** Does the work, and charges that account for it. Within other work that is being timed, it counts as part of that. */
    public <R> R charge(long account, boolean isSmall, Supplier<R> work) {
        if (threadNanos == null) {
            return work.get();
        }
        int scale = 1;
        if (isSmall) {
            smallPieces.increment();
            scale = oneIn;
        }
        return scale == 1 || random.nextInt(scale) == 0 ? time(new Charge(account, scale), work) : work.get();
    }

    /** The calling thread's CPU time, or 0 without a clock. */
    public long threadNanos() {
        return threadNanos instanceof LongSupplier clock ? clock.getAsLong() : 0;
    }

    public synchronized void add(long account, long nanos) {
        micros.add(account, Math.clamp((nanos + 500) / 1_000, 0, Integer.MAX_VALUE), now);
    }

    /** Divides that time among several accounts, by their weights. */
    public void divide(long nanos, long[] weights, IntToLongFunction accounts) {
        if (nanos > 0) {
            synchronized (this) {
                micros.divide(nanos / 1_000, weights, accounts, now);
            }
        }
    }

    /** The same executor, whose tasks are charged like the work that has started them. */
    Executor inheriting(Executor executor) {
        return task -> executor.execute(
                charged.get() instanceof Charge charge
                        ? () -> time(charge, () -> {
                            task.run();
                            return task;
                        })
                        : task);
    }

    private <R> R time(Charge charge, Supplier<R> work) {
        if (charged.get() != null) {
            return work.get();
        }
        charged.set(charge);
        long before = threadNanos();
        try {
            return work.get();
        } finally {
            charged.set(null);
            add(charge.account, (threadNanos() - before) * charge.scale);
        }
    }
}
