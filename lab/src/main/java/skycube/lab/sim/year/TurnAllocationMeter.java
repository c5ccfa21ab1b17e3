package skycube.lab.sim.year;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;

/** Measures the turns of one node. The bytes that they allocate stand for their work, since no other load changes those. */
public final class TurnAllocationMeter implements Executor {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private long turns;
    private long bytes;
    private long nanos;

    @Override
    public void execute(Runnable turn) {
        nanos -= THREADS.getCurrentThreadCpuTime();
        bytes -= THREADS.getCurrentThreadAllocatedBytes();
        turn.run();
        bytes += THREADS.getCurrentThreadAllocatedBytes();
        nanos += THREADS.getCurrentThreadCpuTime();
        turns++;
    }

    public long bytesPerTurn() {
        return bytes / turns;
    }

    public long microsPerTurn() {
        return nanos / turns / 1_000;
    }
}
