package skycube.app.hub;

import java.util.Locale;
import java.util.Optional;
import skycube.app.SystemClock;
import skycube.app.http.Metrics;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.hub.model.HubStatus;
import skycube.hub.model.SiteStatus;
import skycube.hub.model.StandingQuery;

/** The hub's view of the cluster, for Prometheus. It needs no token, so it holds nothing from any record. */
final class HubMetrics {
    private static final String SERVING = "Whether the hub has caught up and answers.";

    private HubMetrics() {}

    static void report(HubCaller hubCaller, HubStatusCache statusCache, Metrics metrics) {
        boolean isPaused = hubCaller.diskGuard().shortage().isPresent();
        metrics.flag("skycube_hub_disk_full", "Whether the hub is paused until its disk has room.", isPaused);
        for (Kind kind : Kind.values()) {
            metrics.counter(
                    "skycube_hub_failures_total",
                    "Faults of its own that the hub has survived. Each is a bug, and its log says more.",
                    hubCaller.hub().failures().total(kind),
                    "in",
                    kind.name().toLowerCase(Locale.ROOT));
        }
        Optional<HubStatus> reading =
                hubCaller.standstill().isPresent() ? Optional.empty() : statusCache.statusIfRead();
        if (reading.isEmpty()) {
            metrics.flag("skycube_hub_serving", SERVING, false);
            return;
        }
        HubStatus status = reading.get();
        metrics.flag("skycube_hub_serving", SERVING, status.waitingFor().isEmpty());
        if (status.peer().isPresent()) {
            metrics.flag("skycube_hub_peer_reachable", "Whether the other hub is in reach.", status.peerReachable());
        }
        metrics.gauge("skycube_fleet_version", "The version of the fleet that the hub goes by.", status.fleetVersion());
        metrics.flag(
                "skycube_topology_differs",
                "Whether the hub's topology file is not what the cluster goes by.",
                !status.warnings().isEmpty());
        metrics.flag(
                "skycube_hub_copying_finals",
                "Whether the other hub may have the only copy of some final answers.",
                status.isCopyingFinals());
        metrics.flag(
                "skycube_fleet_confirmed",
                "Whether the hub cannot have missed a change of the fleet. Until then it makes no final answer.",
                status.knowsFleet());
        metrics.gauge(
                "skycube_unproved_catalogs",
                "Sites with catalog entries that the hub lacks and cannot check, which wait for an operator.",
                status.unprovedCatalogs().size());
        metrics.gauge("skycube_queries", "Standing queries.", status.queries());
        metrics.gauge("skycube_views", "Distinct views that the standing queries need.", status.views());
        long time = SystemClock.now().wall();
        status.sites().stream()
                .filter(site -> !site.isRetired() && !site.member().isDrainedAt(time))
                .forEach(site -> report(site, metrics));
        status.sites().forEach(site -> reportDoubt(site, metrics));
        if (metrics.mayNameQueries()) {
            statusCache.queries().forEach(query -> report(query, metrics));
        }
    }

    private static void report(SiteStatus site, Metrics metrics) {
        String[] labels = {"site", site.site(), "region", site.region()};
        metrics.flag(
                "skycube_site_reachable",
                "Whether the site is in reach, directly or by way of the other hub.",
                site.reachable(),
                labels);
        metrics.gauge(
                "skycube_site_silent_seconds", "Since the site was last heard.", seconds(site.silentMillis()), labels);
        metrics.gauge(
                "skycube_site_reported_position",
                "How far into its log the site has reported.",
                site.position(),
                labels);
        metrics.counter(
                "skycube_site_received_bytes_total", "Bytes of the site's reports.", site.bytesReceived(), labels);
        metrics.gauge(
                "skycube_site_link_bytes_per_second",
                "What the site believes its link can carry.",
                site.linkRate(),
                labels);
        reportBacklog(site, labels, metrics);
        reportDegradation(site, metrics);
    }

    private static void reportBacklog(SiteStatus site, String[] labels, Metrics metrics) {
        metrics.gauge("skycube_site_backlog_bytes", "What the site has yet to send.", site.backlogBytes(), labels);
        metrics.gauge(
                "skycube_site_windows_owed",
                "Ended windows that the site should have completed by now.",
                site.windowsOwed(),
                labels);
        metrics.gauge(
                "skycube_site_silent_producers",
                "Producers with a lease that have fallen silent.",
                site.silentProducers(),
                labels);
        metrics.gauge(
                "skycube_site_time_to_final_seconds",
                "Until those windows are expected to be final.",
                seconds(site.millisToFinal()),
                labels);
    }

    private static void reportDegradation(SiteStatus site, Metrics metrics) {
        for (var way : Answer.Degradation.values()) {
            metrics.flag(
                    "skycube_site_degraded",
                    "Whether the site withholds in this way.",
                    site.degradedBy().contains(way),
                    "site",
                    site.site(),
                    "region",
                    site.region(),
                    "by",
                    way.name().toLowerCase(Locale.ROOT));
        }
    }

    static void reportDoubt(SiteStatus site, Metrics metrics) {
        Span span = site.finalsInDoubt().orElse(new Span(0, 0));
        String[] labels = {"site", site.site(), "region", site.region()};
        metrics.gauge(
                "skycube_site_finals_may_differ_from_timestamp_seconds",
                "The hubs' finals with the site can differ for windows that end after this time.",
                span.start() / 1e3,
                labels);
        metrics.gauge(
                "skycube_site_finals_may_differ_to_timestamp_seconds",
                "The hubs' finals with the site are the same again for windows that end after this time. 0 if they never differed.",
                span.end() / 1e3,
                labels);
    }

    private static void report(StandingQuery query, Metrics metrics) {
        query.bytesPerMinute()
                .forEach((site, bytes) -> metrics.gauge(
                        "skycube_query_bytes_per_minute",
                        "What the query's view has lately cost on the site's link. Queries that share a view each show all of it.",
                        bytes,
                        "query",
                        query.name(),
                        "site",
                        site));
    }

    private static double seconds(long millis) {
        return SiteJson.known(millis) == null ? Double.POSITIVE_INFINITY : millis / 1e3;
    }
}
