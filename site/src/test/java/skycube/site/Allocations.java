package skycube.site;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures work by the memory that it allocates, which does not depend on how busy the machine is. */
public final class Allocations {
    public interface Work {
        void run() throws Exception;
    }

    private Allocations() {}

    /** Counts only what this thread allocates. */
    public static long bytesOf(Work work) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        try {
            work.run();
        } catch (Exception e) {
            throw new AssertionError(e);
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
