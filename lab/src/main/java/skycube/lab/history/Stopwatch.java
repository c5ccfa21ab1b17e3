package skycube.lab.history;

import java.time.Duration;
import skycube.lab.cluster.NodeProcess;

/** Times a piece of work. CPU time is given too, since a busy machine changes it far less. */
final class Stopwatch {
    interface Work {
        void run() throws Exception;
    }

    private Stopwatch() {}

    static void print(String what, Work work) throws Exception {
        System.out.printf("%s: %.2f s%n", what, secondsOf(work));
    }

    /** For work that a hub does, which must run throughout. */
    static String atHub(NodeProcess hub, Work work) throws Exception {
        long own = hub.cpuMillis();
        long children = hub.childrenCpuMillis();
        double seconds = secondsOf(work);
        return "%.2f s (CPU: the hub %.2f s, its children %.2f s)"
                .formatted(seconds, (hub.cpuMillis() - own) / 1e3, (hub.childrenCpuMillis() - children) / 1e3);
    }

    /** For work that this process does. */
    static String here(Work work) throws Exception {
        long before = ownCpuMillis();
        double seconds = secondsOf(work);
        return "%.2f s (CPU %.2f s)".formatted(seconds, (ownCpuMillis() - before) / 1e3);
    }

    private static long ownCpuMillis() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toMillis();
    }

    private static double secondsOf(Work work) throws Exception {
        long began = System.nanoTime();
        work.run();
        return (System.nanoTime() - began) / 1e9;
    }
}
