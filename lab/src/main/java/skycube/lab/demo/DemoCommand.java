package skycube.lab.demo;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.cube.SiteLocation;
import skycube.lab.client.Clients;
import skycube.lab.client.Folders;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.FaultTarget;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.QueryMixGenerator;

@Command(
        name = "demo",
        description = "Run three sites and two hubs on this machine, and show the headline queries live.")
public final class DemoCommand implements Subcommand, Callable<Integer> {
    private static final List<SiteLocation> PLACES = List.of(
            new SiteLocation("fra", "europe"), new SiteLocation("gru", "americas"), new SiteLocation("sin", "asia"));
    private static final Map<String, Integer> ROUND_TRIPS_MILLIS = Map.of("fra", 30, "gru", 180, "sin", 300);

    /**
     * Thin enough that a flood of the demo's modest traffic overruns a squeezed link, as a real flood does a real one.
     */
    private static final double SITE_MEGABITS = 0.8;

    private static final double HUB_MEGABITS = 50;
    private static final int DOMAINS = 5_000;

    /** Short, so that the first final answers come soon. */
    private static final int WINDOW_SECONDS = 20;

    @Option(names = "--seconds", paramLabel = "N", description = "Stop after this much traffic (default: at Ctrl-C).")
    private int seconds = Integer.MAX_VALUE;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Records a second at each site (default: ${DEFAULT-VALUE}).")
    private int rate = 5_000;

    private final CountDownLatch cleanedUp = new CountDownLatch(1);

    @Override
    public Integer call() throws IOException {
        Path folder = Folders.fresh(null, "skycube-demo");
        Thread main = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUpAfter(main)));
        var blueprint = TopologyBuilder.local(0);
        PLACES.forEach(blueprint::addSite);
        blueprint.write(folder.resolve(Cluster.TOPOLOGY));
        System.out.println("Starting 3 sites of 3 nodes and 2 hubs in " + folder + " ...");
        try (var cluster = new Cluster(
                folder.resolve(Cluster.TOPOLOGY),
                NodeLaunchSettings.ofThisBuild().frugal(),
                folder,
                folder)) {
            cluster.startOn(_ -> true, DemoCommand::link);
            cluster.awaitHealthy();
            run(cluster, folder);
        } catch (InterruptedException controlC) {
            System.out.println();
        } finally {
            Folders.delete(folder);
            System.out.println("Stopped. Nothing is left running.");
            cleanedUp.countDown();
        }
        return 0;
    }

    private void run(Cluster cluster, Path folder) throws IOException, InterruptedException {
        Clients clients = cluster.clients();
        List<RegisteredQuery> queries = RegisteredQuery.register(
                clients.hubs(),
                QueryMixGenerator.HEADLINE.stream()
                        .map(query ->
                                query.withWindow(WINDOW_SECONDS, WINDOW_SECONDS).withRefresh(2))
                        .toList());
        String rule =
                "SELECT parent_domain, count(*) AS errors FROM requests WHERE status >= 500 GROUP BY parent_domain HAVING errors > "
                        + rate / 5;
        clients.hubs()
                .getFirst()
                .put("/v1/queries/failing", Map.of("sql", rule, "window", WINDOW_SECONDS + "s", "alert", Map.of()));
        long startMillis = Wait.next(1_000);
        long endMillis = startMillis + 1000L * seconds;
        var loads = new TreeMap<String, SiteLoadGenerator>();
        var sites = new TreeMap<String, FaultTarget>();
        try {
            for (String site : clients.siteNames()) {
                SiteLoadGenerator load = TrafficOptions.of(rate, DOMAINS, 1).load(clients, site, folder);
                loads.put(site, load.start(startMillis, endMillis));
                sites.put(site, new FaultTarget(cluster, site, Optional.of(load)));
            }
            try (var controls = new FaultControlServer(clients, sites)) {
                new Screen(cluster, loads, sites, queries, controls.consoleLink()).showUntil(endMillis);
            }
        } finally {
            for (SiteLoadGenerator load : loads.values()) {
                load.close();
            }
        }
    }

    private static Link link(String member) {
        return new Link(
                ROUND_TRIPS_MILLIS.containsKey(member) ? SITE_MEGABITS : HUB_MEGABITS,
                Duration.ofMillis(ROUND_TRIPS_MILLIS.getOrDefault(member, 80)));
    }

    private void cleanUpAfter(Thread main) {
        main.interrupt();
        try {
            cleanedUp.await(10, TimeUnit.SECONDS);
        } catch (InterruptedException impatient) {
            Thread.currentThread().interrupt();
        }
    }
}
