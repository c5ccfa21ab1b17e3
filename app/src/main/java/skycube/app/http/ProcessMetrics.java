package skycube.app.http;

import skycube.app.NodeSetup;
import skycube.app.Version;
import skycube.app.security.Identity;

/** The metrics that every node has. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void report(NodeSetup node, Metrics metrics) {
        Identity identity = node.identity();
        metrics.gauge(
                "skycube_node_info",
                "This node's names and version.",
                1,
                "cluster_id",
                node.credentials().cluster().text(),
                "role",
                identity.role().word(),
                "member",
                identity.member(),
                "node",
                identity.node(),
                "version",
                Version.OF_THIS_BUILD);
        var runtime = Runtime.getRuntime();
        metrics.gauge(
                "skycube_heap_used_bytes",
                "Heap in use, garbage included.",
                runtime.totalMemory() - runtime.freeMemory());
        metrics.gauge("skycube_heap_max_bytes", "The most that the heap may grow to.", runtime.maxMemory());
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(cpu -> metrics.counter(
                        "process_cpu_seconds_total", "Processor time of this process.", cpu.toMillis() / 1e3));
        metrics.gauge(
                "skycube_certificate_expiry_timestamp_seconds",
                "When the first of the certificates that this node uses expires.",
                node.credentials().expiry().getEpochSecond());
    }
}
