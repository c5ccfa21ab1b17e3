package skycube.lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.client.Clients;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.FaultTarget;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.light.LightSites;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.SiteRecordSource;
import skycube.lab.shaper.Link;

/** One machine's part in a run: for each site or hub whose link is here, its traffic, its faults and its meter. */
public final class MachineBenchRunner implements AutoCloseable {
    private final Tasks meters = new Tasks();
    private final Tasks faults = new Tasks();
    private final List<SiteLoadGenerator> loads = new ArrayList<>();
    private final Cluster cluster;
    private final Clients clients;
    private final WorkloadOptions workload;
    private final Path out;
    private @Nullable LightSites lightSites;

    public MachineBenchRunner(Cluster cluster, WorkloadOptions workload, Path out) {
        this.cluster = cluster;
        this.workload = workload;
        this.out = out;
        clients = cluster.clients();
    }

    /** Starts what the topology puts on those hosts, and returns when it can serve. */
    public void start(Predicate<String> hosts) throws IOException, InterruptedException {
        if (workload.isLight()) {
            cluster.startLinksAndHubsOn(hosts, workload.links(clients));
            startLightSites();
        } else {
            cluster.startOn(hosts, workload.links(clients));
        }
        cluster.awaitHealthy();
    }

    public List<String> sites() {
        return clients.siteNames().stream().filter(cluster.links()::containsKey).toList();
    }

    /** How many of the topology's light sites make their own frames. */
    int originals() {
        return requireNonNull(lightSites).traffic().groups().size();
    }

    /** Feeds the sites here from that time on, and returns when all is saved and every fault has ended. */
    public void run(long startMillis) throws IOException, InterruptedException {
        Span span = workload.span(startMillis);
        if (lightSites != null) {
            workload.scheduleFloods(lightSites.traffic(), clients, startMillis);
        }
        for (String member : cluster.links().keySet()) {
            Optional<SiteRecordSource> feed =
                    clients.hubNames().contains(member) ? Optional.empty() : Optional.of(feed(member, span));
            var victim = new FaultTarget(cluster, member, feed);
            workload.faults(clients.topology()).stream()
                    .filter(fault -> fault.hits(member, feed.isEmpty()))
                    .filter(fault -> lightSites == null || fault.kind() != Fault.Kind.FLOOD)
                    .forEach(fault -> faults.start(() -> fault.inflict(victim, startMillis)));
            meters.start(() -> meter(member, feed, startMillis));
        }
        for (SiteLoadGenerator load : loads) {
            load.join(span.end() + workload.settling().toMillis());
            load.close();
        }
        faults.join();
    }

    /** Completes the meters' files. */
    public void stopMeters() throws IOException {
        meters.close();
        if (lightSites != null) {
            lightSites.writeFrameTimes(out);
        }
    }

    @Override
    public void close() throws IOException {
        try (var _ = lightSites;
                meters;
                faults) {
            for (SiteLoadGenerator load : loads) {
                load.close();
            }
        }
    }

    private void startLightSites() {
        if (!sites().isEmpty()) {
            lightSites = new LightSites(clients.topology(), workload.lightTraffic(clients));
            Set<String> here = Set.copyOf(sites());
            for (List<SiteLocation> group : lightSites.traffic().groups()) {
                if (here.contains(group.getFirst().site())) {
                    lightSites.start(group, cluster.data());
                }
            }
        }
    }

    private SiteRecordSource feed(String site, Span span) throws IOException {
        if (lightSites != null) {
            return lightSites.play(site, span, out);
        }
        loads.add(workload.traffic().load(clients, site, out));
        return loads.getLast().start(span.start(), span.end());
    }

    private void meter(String member, Optional<SiteRecordSource> feed, long startMillis)
            throws IOException, InterruptedException {
        Link link = cluster.link(member);
        List<NodeProcess> nodes = lightSites != null && feed.isPresent() ? List.of() : cluster.nodesOf(member);
        try (var file = new CompressedLineFile(out.resolve(member + MeterReading.SUFFIX))) {
            for (long millis = startMillis; ; millis += 1000) {
                Wait.until(millis);
                file.add(NodeHttpClient.JSON.writeValueAsString(new MeterReading(
                        millis,
                        Math.round(link.share() * link.usualBytesPerSecond()),
                        link.bytesUp(),
                        link.bytesDown(),
                        nodes.stream().mapToLong(NodeProcess::cpuMillis).sum(),
                        nodes.stream()
                                        .mapToLong(NodeProcess::residentBytes)
                                        .max()
                                        .orElse(0)
                                / 1_000_000,
                        feed.map(SiteRecordSource::savedRecords).orElse(0L),
                        feed.map(SiteRecordSource::savedBytes).orElse(0L))));
            }
        }
    }
}
