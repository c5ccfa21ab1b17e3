package skycube.app.site;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that Linux gives a tenth of another's share of a busy core. Any thread or process that they start inherits that. */
final class LowPriorityThreads {
    private static final Logger LOG = LoggerFactory.getLogger(LowPriorityThreads.class);

    /** At 19, a thread that was stopped with a lock in hand, or before a collection, would keep the others waiting for too long. */
    private static final int NICENESS = 10;

    private LowPriorityThreads() {}

    static Executor newPool(String name) {
        var threads = Thread.ofPlatform().name(name, 1).daemon().factory();
        return Executors.newCachedThreadPool(task -> threads.newThread(() -> {
            // Other systems would lower the whole process.
            if (System.getProperty("os.name").equals("Linux")) {
                lowerThisThread();
            }
            task.run();
        }));
    }

    private static void lowerThisThread() {
        try {
            Linker linker = Linker.nativeLinker();
            var _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(0, 0, NICENESS);
        } catch (Throwable e) {
            LOG.debug("A thread keeps its priority", e);
        }
    }
}
