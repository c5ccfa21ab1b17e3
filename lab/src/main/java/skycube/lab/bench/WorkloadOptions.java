package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.topology.Topology;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.audit.FinalsReader;
import skycube.lab.audit.Findings;
import skycube.lab.audit.LightSiteAudit;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.client.Clients;
import skycube.lab.client.Fault;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.CorePinning;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.light.LightOptions;
import skycube.lab.light.LightTraffic;
import skycube.lab.light.TwinPlan;
import skycube.lab.load.TrafficOptions;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.HarshQueryMix;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.wire.ClusterLayout;

/** What a run asks of a cluster, as a picocli mixin. */
public final class WorkloadOptions {
    private static final long MINUTE_MILLIS = 60_000;
    private static final int SHARED_HUB_HEAP_MEGABYTES = 6_144;
    private static final int PINNED_HUB_HEAP_MEGABYTES = 14_000;

    /** Named as they are typed. */
    private enum Mix {
        usual,
        harsh,
        customers
    }

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Option(names = "--seconds", description = "How long traffic runs, a multiple of 5 (default: ${DEFAULT-VALUE}).")
    private int seconds = 180;

    @Option(
            names = "--settle",
            paramLabel = "SECONDS",
            description = "How long to wait for final answers after that (default: ${DEFAULT-VALUE}).")
    private int settleSeconds = 120;

    @Option(
            names = "--queries",
            paramLabel = "N",
            description = "The three headline queries, or more (default: ${DEFAULT-VALUE}).")
    private int queries = 3;

    @Option(
            names = "--mix",
            description = "Of the queries after those: usual, harsh or customers (default: ${DEFAULT-VALUE}).")
    private Mix mix = Mix.usual;

    @Option(names = "--refresh", paramLabel = "SECONDS", description = "Give every query this refresh.")
    private int refreshSeconds;

    @Option(
            names = "--followed-refresh",
            paramLabel = "SECONDS",
            description = "Give the followed queries this refresh.")
    private int followedRefreshSeconds;

    @Option(
            names = "--churn",
            paramLabel = "N",
            description = "Add or delete this many queries a second during the run.")
    private int changesPerSecond;

    // With it, three queries took 131 kB of a site's link a minute instead of 300 (journal/decisions/scaling.md). It is
    // off
    // because queries are exact by default. Turn it on to measure that saving.
    @Option(names = "--bounded", description = "Register every query with \"live\": \"bounded\".")
    private boolean isBounded;

    @Option(
            names = "--follow",
            paramLabel = "N",
            description =
                    "Follow only the first N queries, and sample the others by reads (default: ${DEFAULT-VALUE}).")
    private int follow = 400;

    @Option(
            names = "--audit",
            paramLabel = "SECOND+SECONDS",
            description = "Audit only the windows inside this part of the run.")
    private @Nullable String audited;

    @Option(names = "--mbit", description = "Each site's link (default: ${DEFAULT-VALUE}).")
    private double megabits = 20;

    @Option(names = "--hub-mbit", description = "The link between the hubs (default: ${DEFAULT-VALUE}).")
    private double hubMegabits = 200;

    @Option(
            names = "--rtt-ms",
            split = ",",
            description = "The sites' round trips, taken in turn (default: 30,100,300).")
    private long[] roundTripsMillis = {30, 100, 300};

    @Option(names = "--site-heap-mb", description = "Default: ${DEFAULT-VALUE}.")
    private int siteHeapMegabytes = 2_048;

    @Option(names = "--hub-heap-mb", description = "Default: 6,144, or 14,000 for a hub with cores of its own.")
    private int hubHeapMegabytes;

    @Option(names = "--fault", paramLabel = "FAULT", description = Fault.HELP)
    private List<String> faults = new ArrayList<>();

    // Fits sixty sites' load on the hubs into one machine; the saving itself was not measured. It is off because such
    // sites save no records. Turn it on to measure hubs. See journal/decisions/hub-capacity.md.
    @Option(names = "--light", description = "Load the hubs with light sites, which have no processes and no log.")
    private boolean isLight;

    @Mixin
    private LightOptions light = new LightOptions();

    public boolean isLight() {
        return isLight;
    }

    /** Says that the whole run is on those cores of this machine, and takes the defaults that follow from that. */
    void runOnOneMachine(CorePinning cores) {
        light.allowTwins(cores.lab().size());
        if (hubHeapMegabytes == 0 && !cores.byHub().isEmpty()) {
            hubHeapMegabytes = PINNED_HUB_HEAP_MEGABYTES;
        }
    }

    public TrafficOptions traffic() {
        return traffic;
    }

    /** The faults, which must all name members of that cluster. */
    public List<Fault> faults(Topology topology) {
        List<Fault> parsed = faults.stream().map(Fault::parse).toList();
        parsed.stream()
                .flatMap(fault -> fault.targets().stream())
                .filter(name -> !List.of("sites", "hubs").contains(name)
                        && !topology.layout().hubs().contains(name))
                .forEach(topology::site);
        return parsed;
    }

    public Duration settling() {
        return Duration.ofSeconds(settleSeconds);
    }

    /** The first time from now at which the usual windows all begin. */
    public static long nextStartMillis() {
        return Wait.next(MINUTE_MILLIS);
    }

    public Span span(long startMillis) {
        return new Span(startMillis, startMillis + 1000L * seconds);
    }

    /**
     * Where bytes and CPU are measured: after the first minute, in which names cross and code is compiled, if there is
     * time.
     */
    public Span steadySpan(long startMillis) {
        Span span = span(startMillis);
        return span.length() >= 2 * MINUTE_MILLIS ? new Span(startMillis + MINUTE_MILLIS, span.end()) : span;
    }

    public Span auditedSpan(long startMillis) {
        if (audited == null) {
            return span(startMillis);
        }
        if (!audited.matches("\\d*[05]\\+\\d*[05]")) {
            throw new CommandFailure("--audit: expected SECOND+SECONDS, both multiples of 5, such as 120+60");
        }
        long[] millis = Stream.of(audited.split("\\+"))
                .mapToLong(part -> 1000 * Long.parseLong(part))
                .toArray();
        return new Span(startMillis + millis[0], startMillis + millis[0] + millis[1]);
    }

    public List<Query> queries(Clients clients) {
        List<SiteLocation> places = clients.places();
        List<Query> mix = switch (this.mix) {
            case usual -> QueryMixGenerator.mix(queries, traffic.profile(), places);
            case customers -> QueryMixGenerator.mostlyCustomers(queries, traffic.profile(), places);
            case harsh -> HarshQueryMix.mix(queries, traffic.profile(), places, traffic.rate() * places.size());
        };
        return IntStream.range(0, mix.size())
                .mapToObj(place -> {
                    int refresh =
                            place < follow && followedRefreshSeconds > 0 ? followedRefreshSeconds : refreshSeconds;
                    return refresh > 0 ? mix.get(place).withRefresh(refresh) : mix.get(place);
                })
                .map(query -> isBounded ? query.bounded() : query)
                .toList();
    }

    int changesPerSecond() {
        return changesPerSecond;
    }

    /** Those of the registered queries that are followed and audited. */
    public List<RegisteredQuery> followed(Clients clients, List<RegisteredQuery> registered) {
        Set<String> names =
                queries(clients).stream().limit(follow).map(Query::name).collect(Collectors.toSet());
        return registered.stream().filter(query -> names.contains(query.name())).toList();
    }

    public LightTraffic lightTraffic(Clients clients) {
        return new LightTraffic(
                clients.topology().schema(), lightSites(clients.topology()), traffic, light, queries(clients));
    }

    /** In the topology's order. */
    List<TwinPlan.Site> lightSites(Topology topology) {
        List<Fault> all = faults(topology);
        var sites = new ArrayList<TwinPlan.Site>();
        for (ClusterLayout.Site site : topology.layout().sites()) {
            List<Fault> own =
                    all.stream().filter(fault -> fault.hits(site.name(), false)).toList();
            sites.add(new TwinPlan.Site(site.place(), light.size(sites.size()), own, roundTripMillis(sites.size())));
        }
        return sites;
    }

    /** Writes the floods into the playlists. Inflicted by the clock, they would begin at seconds that no audit knows. */
    public void scheduleFloods(LightTraffic played, Clients clients, long startMillis) {
        List<Fault> floods = faults(clients.topology()).stream()
                .filter(fault -> fault.kind() == Fault.Kind.FLOOD)
                .sorted(Comparator.comparingLong(Fault::atMillis))
                .toList();
        for (Fault flood : floods) {
            long second = (startMillis + flood.atMillis()) / 1000 + 1;
            clients.siteNames().stream().filter(site -> flood.hits(site, false)).forEach(site -> {
                played.playlist(site).floodFrom(second, flood.amount());
                played.playlist(site).floodFrom(second + flood.forMillis() / 1000, 0);
            });
        }
    }

    /** Checks the recording in that folder, and the finals of all the queries, against what light sites played. */
    public void auditLightSites(Clients clients, long startMillis, Path folder, Path scratch, Findings findings)
            throws IOException, SQLException, InterruptedException {
        if (!light.auditTime().isPositive()) {
            return;
        }
        var finals = new FinalsReader(clients.hubs(), light.auditTime(), findings);
        LightTraffic played = lightTraffic(clients);
        scheduleFloods(played, clients, startMillis);
        try (LightSiteRecords truth = played.truth(auditedSpan(startMillis), scratch)) {
            var audit = new LightSiteAudit(truth, light.auditTime(), findings);
            audit.checkSamples(folder, span(startMillis), auditedSpan(startMillis));
            audit.checkFinals(finals, RegisteredQuery.list(clients.hubs().getFirst()), auditedSpan(startMillis));
        }
    }

    public NodeLaunchSettings sized(NodeLaunchSettings launcher) {
        return launcher.withHeaps(
                siteHeapMegabytes, hubHeapMegabytes > 0 ? hubHeapMegabytes : SHARED_HUB_HEAP_MEGABYTES);
    }

    /** Makes the link of a site or a hub. */
    public Function<String, Link> links(Clients clients) {
        List<String> sites = clients.siteNames();
        return member -> sites.contains(member)
                ? new Link(megabits, Duration.ofMillis(roundTripMillis(sites.indexOf(member))))
                : new Link(hubMegabits, Duration.ofMillis(100));
    }

    private long roundTripMillis(int site) {
        return roundTripsMillis[site % roundTripsMillis.length];
    }
}
