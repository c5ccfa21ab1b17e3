package skycube.app.ship;

import java.nio.file.Path;
import java.util.function.Supplier;
import skycube.app.http.HttpServer;
import skycube.app.http.Metrics;
import skycube.app.http.Routes;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tokens;
import skycube.app.topology.Address;
import skycube.shipper.ShipperStats;

/** Serves a shipper's {@code /metrics}, over plain HTTP. */
final class ShipperMetrics {
    private ShipperMetrics() {}

    /** @param state it holds no token, and the one route needs none */
    static HttpServer serve(Address address, Path state, Supplier<ShipperStats> stats) {
        var routes = new Routes()
                .add(
                        "GET",
                        "/metrics",
                        Routes.Access.PUBLIC,
                        call -> call.reply(
                                200, Metrics.CONTENT_TYPE, of(stats.get()).toBytes()));
        return new HttpServer(address, null, new Tokens(new SecretsFolder(state)), routes);
    }

    private static Metrics of(ShipperStats stats) {
        var metrics = new Metrics();
        metrics.gauge("skycube_shipper_info", "The name of this shipper's lease.", 1, "producer", stats.producer());
        metrics.counter("skycube_shipper_counted_lines_total", "Lines that are saved and count.", stats.countedLines());
        metrics.counter(
                "skycube_shipper_kept_lines_total",
                "Lines that did not count, and are kept in the state.",
                stats.keptLines());
        metrics.gauge("skycube_shipper_failing_logs", "Logs whose newest lines do not count.", stats.failingLogs());
        metrics.gauge(
                "skycube_shipper_backlog_bytes",
                "Compressed lines that wait in the state for the site.",
                stats.backlogBytes());
        metrics.gauge(
                "skycube_shipper_sent_through_timestamp_seconds",
                "All that the logs held at this time is sent. It is 0 until that is known.",
                stats.sentThroughMillis() / 1e3);
        // A time, since most signs are found at a start, and Prometheus misses a counter's rise before its first
        // scrape.
        metrics.gauge(
                "skycube_shipper_missing_lines_timestamp_seconds",
                "When it last found a sign of lines that are in no file, or 0.",
                stats.missingLinesMillis() / 1e3);
        return metrics;
    }
}
