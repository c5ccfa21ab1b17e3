package skycube.lab.light;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.app.topology.Topology;
import skycube.cube.Span;
import skycube.lab.audit.Findings;
import skycube.lab.audit.Timing;
import skycube.lab.bench.Figures;
import skycube.lab.bench.Observer;
import skycube.lab.bench.Share;
import skycube.lab.bench.Workload;
import skycube.lab.client.Api;
import skycube.lab.client.Clients;
import skycube.lab.client.Folders;
import skycube.lab.client.Standing;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Blueprint;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.Launcher;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;

@Command(
        name = "light",
        description = {
            "Lab: load two real hubs with many light sites, and print the hubs' cores, memory, freshness and page latency.",
            "There are no raw records, so answers are checked for regress and between the hubs, but not recomputed."
        })
public final class LightCommand implements Subcommand, Callable<Integer> {
    private static final long PAGE_PAUSE_MILLIS = 100;
    private static final int PAGE_ROWS = 1_000;

    @Option(names = "--sites", description = "Default: ${DEFAULT-VALUE}.")
    private int siteCount = 60;

    @Option(names = "--out", paramLabel = "DIR", description = "A new folder for logs, seconds.csv and seconds.svg.")
    private @Nullable Path named;

    @Mixin
    private Workload workload = new Workload();

    private final Findings findings = new Findings();
    private final Histogram pageMillis = new SynchronizedHistogram(3);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path out = Folders.fresh(named, "skycube-light");
        Topology topology = Blueprint.local(siteCount).write(out.resolve(Cluster.TOPOLOGY));
        var reel =
                new Reel(workload.traffic().profile(), (int) workload.traffic().rate());
        long startMillis;
        try (var cluster = new Cluster(
                        out.resolve(Cluster.TOPOLOGY),
                        workload.sized(Launcher.ofThisBuild()),
                        out.resolve("data"),
                        out.resolve("logs"));
                var sites = new LightSites(topology, reel)) {
            startMillis = run(cluster, start(cluster, sites, out.resolve("data")), out);
            cluster.crashes().forEach(crash -> findings.violation("crash", crash));
        } finally {
            Folders.delete(out.resolve("data"));
        }
        var figures = new Figures(topology, workload, startMillis, out, findings);
        figures.print(System.out);
        figures.writeSeconds(out);
        Timing.print(System.out, "first page", pageMillis);
        return findings.print(System.out);
    }

    private Map<String, LightCube> start(Cluster cluster, LightSites sites, Path data)
            throws IOException, InterruptedException {
        Clients clients = cluster.clients();
        for (Topology.Hub hub : clients.topology().hubs()) {
            cluster.shape(hub.name(), hub.via(), workload.links(clients));
            cluster.node(hub.name()).start();
        }
        sites.prepare(workload.queries(clients));
        var cubes = new LinkedHashMap<String, LightCube>();
        for (Topology.Site site : clients.topology().sites()) {
            cluster.shape(site.name(), site.via(), workload.links(clients));
            cubes.put(site.name(), sites.start(site, data));
        }
        cluster.awaitHealthy();
        return cubes;
    }

    /** Returns when the traffic started. */
    private long run(Cluster cluster, Map<String, LightCube> cubes, Path out) throws IOException, InterruptedException {
        try (var observer = new Observer(cluster.clients(), workload, out)) {
            Span span = workload.span(Workload.nextStartMillis());
            System.err.printf("Traffic starts at %s. Files go to %s.%n", Instant.ofEpochMilli(span.start()), out);
            try (var share = new Share(cluster, workload, span.start(), out);
                    var readers = new Tasks()) {
                for (var site : cubes.entrySet()) {
                    keep(site.getValue().play(span), out.resolve(site.getKey() + ReceiptFile.SUFFIX));
                    share.attend(site.getKey(), Optional.of(site.getValue()));
                }
                for (Api hub : cluster.clients().hubs()) {
                    share.attend(hub.name(), Optional.empty());
                    readers.start(() -> readPages(hub, observer.followed(), workload.steadySpan(span.start())));
                }
                observer.awaitEnd(span.start(), findings);
            }
            return span.start();
        }
    }

    private static void keep(List<Receipt> receipts, Path path) throws IOException {
        try (var file = new ReceiptFile(path)) {
            for (Receipt receipt : receipts) {
                file.add(receipt);
            }
        }
    }

    /** Asks for the newest window of each query in turn. */
    private void readPages(Api hub, List<Standing> queries, Span span) throws InterruptedException {
        Wait.until(span.start());
        for (int turn = 0; System.currentTimeMillis() < span.end(); turn++) {
            Thread.sleep(PAGE_PAUSE_MILLIS);
            Standing query = queries.get(turn % queries.size());
            long millis = System.currentTimeMillis();
            if (millis < query.fromMillis() + 1_000) {
                continue;
            }
            try (InputStream page = hub.open(
                    query.path(Math.floorDiv(millis - 1_000, query.slideMillis()) * query.slideMillis(), PAGE_ROWS))) {
                page.readAllBytes();
                pageMillis.recordValue(System.currentTimeMillis() - millis);
            } catch (IOException hubIsDown) {
                findings.count("first pages refused", 1);
            }
        }
    }
}
