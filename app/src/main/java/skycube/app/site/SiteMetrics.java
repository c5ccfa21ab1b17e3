package skycube.app.site;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import skycube.app.http.Metrics;
import skycube.app.link.LinkLoop;
import skycube.site.SiteLog;
import skycube.site.ingest.Intake;
import skycube.site.uplink.Uplink;

/** What a site node adds to {@code /metrics}. */
record SiteMetrics(SiteLog log, Progress progress, Intake intake, LinkLoop loop, Uplink uplink) {
    /** A link loop that is stuck must not take the other metrics with it. */
    private static final long LOOP_WAIT_MILLIS = 2_000;

    void report(Metrics metrics) {
        reportLog(metrics);
        reportIntake(metrics);
        loop.report(metrics);
        loop.submit(_ -> Optional.of(uplink.stats()))
                .completeOnTimeout(Optional.empty(), LOOP_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join()
                .ifPresent(stats -> reportUplink(stats, metrics));
    }

    private void reportLog(Metrics metrics) {
        SiteLog.Role role = log.health().role();
        metrics.flag("skycube_site_serving", "Whether this node can serve.", role != SiteLog.Role.NOT_SERVING);
        metrics.flag("skycube_site_leader", "Whether this node leads its site.", role == SiteLog.Role.LEADER);
        progress.mark().ifPresent(mark -> {
            metrics.gauge("skycube_site_position", "The newest position that this node has applied.", mark.position());
            metrics.gauge(
                    "skycube_site_seal_lag_seconds",
                    "How far the seal is behind the site's clock. Windows that end in that time cannot be final.",
                    (log.clockMillis() - mark.sealedBefore()) / 1e3);
        });
    }

    private void reportIntake(Metrics metrics) {
        Intake.Stats stats = intake.stats();
        metrics.counter("skycube_ingest_bytes_total", "Bytes of bodies, once decoded.", stats.decodedBytes());
        metrics.counter("skycube_ingest_records_total", "Records in this node's receipts.", stats.savedRecords());
        metrics.counter("skycube_ingest_late_records_total", "Of those, the late ones.", stats.lateRecords());
        metrics.counter(
                "skycube_ingest_rejected_lines_total",
                "Bad lines. GET /v1/rejected shows the latest.",
                intake.rejectedLines().count());
        metrics.gauge("skycube_ingest_held_bytes", "Memory set aside for requests under way.", stats.heldBytes());
    }

    private static void reportUplink(Uplink.Stats stats, Metrics metrics) {
        metrics.counter("skycube_uplink_bytes_total", "Bytes of frames sent to hubs.", stats.bytesSent());
        metrics.counter("skycube_uplink_frames_total", "Frames sent to hubs.", stats.framesSent());
        metrics.counter("skycube_uplink_chains_total", "Chains of frames begun from nothing.", stats.chainsBegun());
        metrics.gauge("skycube_uplink_rate_bytes_per_second", "What the link has lately delivered.", stats.linkRate());
        metrics.gauge("skycube_uplink_backlog_bytes", "About how much hubs still lack.", stats.backlogBytes());
    }
}
