package skycube.app.site;

import skycube.app.http.Metrics;
import skycube.app.link.LinkLoop;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.site.SiteLog;
import skycube.site.ingest.IngestService;
import skycube.site.log.ReplicatedLog;
import skycube.site.log.state.LeaseSummary;
import skycube.site.log.state.SiteSettings;
import skycube.site.uplink.Uplink;
import skycube.site.views.SiteCube;

/** What a site node adds to {@code /metrics}. It waits neither for the link loop nor for the cube, whose turns can take seconds. */
record SiteMetrics(ReplicatedLog log, SiteCube cube, IngestService ingest, LinkLoop loop, Uplink uplink) {
    void report(Metrics metrics) {
        reportLog(metrics);
        reportIntake(metrics);
        reportCube(metrics);
        reportHorizon(metrics);
        loop.report(metrics);
        reportUplink(uplink.stats(), metrics);
    }

    private void reportLog(Metrics metrics) {
        SiteLog.Role role = log.health().role();
        metrics.flag("skycube_site_serving", "Whether this node can serve.", role != SiteLog.Role.NOT_SERVING);
        metrics.flag("skycube_site_leader", "Whether this node leads its site.", role == SiteLog.Role.LEADER);
        ReplicatedLog.Figures figures = log.figures();
        metrics.gauge("skycube_site_position", "The newest position that this node has applied.", figures.position());
        if (role != SiteLog.Role.NOT_SERVING) {
            metrics.gauge(
                    "skycube_site_seal_lag_seconds",
                    "How far the seal is behind the site's clock. Windows that end in that time cannot be final.",
                    (log.clockMillis() - figures.sealedBefore()) / 1e3);
            reportSettings(log.settings(), metrics);
        }
        metrics.gauge("skycube_site_reachable_peers", "Of the site's two other nodes.", figures.reachablePeers());
        metrics.gauge(
                "skycube_site_producers", "Names that the site remembers, of at most 500,000.", log.producerCount());
        LeaseSummary leases = log.leaseSummary();
        metrics.gauge("skycube_site_leases", "Producers with a lease, of at most 50,000.", leases.count());
        metrics.gauge(
                "skycube_site_silent_leases",
                "Of those, the ones whose producers have fallen silent.",
                leases.silent());
        metrics.gauge("skycube_site_record_bytes", "What the saved records take on disk.", figures.recordBytes());
        metrics.gauge("skycube_site_waiting_bytes", "Batches on their way into the log.", figures.waitingBytes());
        metrics.gauge("skycube_site_suspect_segments", "Segments that may be damaged.", figures.suspectSegments());
        metrics.counter("skycube_site_mended_segments_total", "Segments copied from peers.", figures.mendedSegments());
    }

    private static void reportSettings(SiteSettings settings, Metrics metrics) {
        Retention retention = settings.retention();
        String name = "skycube_site_retention_seconds";
        String help = "How long the site keeps its records, and the minutes and the hours of its roll-up.";
        metrics.gauge(name, help, retention.recordsMillis() / 1e3, "of", "records");
        metrics.gauge(name, help, retention.minutesMillis() / 1e3, "of", "minutes");
        metrics.gauge(name, help, retention.hoursMillis() / 1e3, "of", "hours");
        metrics.gauge(
                "skycube_site_lateness_seconds",
                "How long after its time a record may be sent.",
                settings.latenessMillis() / 1e3);
        metrics.gauge(
                "skycube_site_producer_wait_seconds",
                "How long the site holds its seal for a silent producer.",
                settings.producerWaitMillis() / 1e3);
    }

    private void reportCube(Metrics metrics) {
        SiteCube.Stats stats = cube.stats();
        metrics.gauge("skycube_cube_views", "Distinct views that standing queries need here.", stats.views());
        metrics.gauge("skycube_cube_queued_bytes", "Saved records that are yet to be totalled.", stats.queuedBytes());
        metrics.gauge("skycube_cube_memory_bytes", "The totals of open slices.", stats.memoryBytes());
        metrics.gauge("skycube_cube_pane_bytes", "The totals of sealed slices, on disk.", stats.paneBytes());
        metrics.counter("skycube_cube_lost_panes_total", "Panes found missing or damaged.", stats.panesLost());
        metrics.flag(
                "skycube_cube_rollup_checked",
                "Whether this node has all of the roll-up that any node has.",
                cube.rollUpObstacle().isEmpty());
        metrics.counter(
                "skycube_cube_rollup_copied_files_total",
                "Files of the roll-up copied from peers.",
                stats.rollUpCopied());
        metrics.gauge(
                "skycube_cube_rollup_lost_files",
                "Files of the roll-up that no node has or can make.",
                stats.rollUpLost());
        metrics.gauge(
                "skycube_cube_retained_bytes",
                "Totals kept in place of expired records, for final answers that a hub lacks.",
                stats.retainedBytes());
        metrics.gauge(
                "skycube_cube_retained_lost_files", "Minutes of those totals that no node has.", stats.retainedLost());
        metrics.counter(
                "skycube_cube_scanned_seconds_total",
                "Event time totalled from records on disk.",
                stats.scannedMillis() / 1e3);
    }

    private void reportHorizon(Metrics metrics) {
        RetentionHorizon horizon = log.records().horizon();
        String name = "skycube_site_kept_from_seconds";
        String help = "The oldest time of which the site keeps records, and retained totals; 0 until any have expired.";
        metrics.gauge(name, help, horizon.recordsFrom() / 1e3, "of", "records");
        metrics.gauge(name, help, horizon.retainedFrom() / 1e3, "of", "totals");
        if (log.health().role() == SiteLog.Role.LEADER) {
            uplink.needs()
                    .byHub()
                    .forEach((hub, from) -> metrics.gauge(
                            "skycube_site_needed_from_seconds",
                            "The oldest time that a hub last said it needs; 0 if this leader has not heard it.",
                            from / 1e3,
                            "hub",
                            hub));
        }
    }

    private void reportIntake(Metrics metrics) {
        IngestService.Stats stats = ingest.stats();
        metrics.counter("skycube_ingest_bytes_total", "Bytes of bodies, once decoded.", stats.decodedBytes());
        metrics.counter("skycube_ingest_records_total", "Records in this node's receipts.", stats.savedRecords());
        metrics.counter("skycube_ingest_late_records_total", "Of those, the late ones.", stats.lateRecords());
        metrics.counter(
                "skycube_ingest_uncounted_records_total",
                "Of those, the ones that were booked outside the site's time in service.",
                stats.uncountedRecords());
        metrics.counter(
                "skycube_ingest_rejected_lines_total",
                "Bad lines. GET /v1/rejected shows the latest.",
                ingest.rejectedLines().count());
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
