package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.app.topology.Topology;
import skycube.lab.client.Api;
import skycube.lab.client.Clients;
import skycube.lab.client.LineFile;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.Member;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.load.Feed;
import skycube.lab.load.Load;
import skycube.lab.shaper.Link;

/** One machine's part in a run: for each site or hub whose link is here, its traffic, its faults and its meter. */
public final class Share implements AutoCloseable {
    private final Tasks meters = new Tasks();
    private final Tasks faults = new Tasks();
    private final List<Load> loads = new ArrayList<>();
    private final Cluster cluster;
    private final Workload workload;
    private final long startMillis;
    private final Path out;

    public Share(Cluster cluster, Workload workload, long startMillis, Path out) {
        this.cluster = cluster;
        this.workload = workload;
        this.startMillis = startMillis;
        this.out = out;
    }

    /** Sends the traffic of the sites here, and returns when it is all saved and every fault has ended. */
    public void run() throws IOException, InterruptedException {
        Clients clients = cluster.clients();
        for (String member : cluster.links().keySet()) {
            if (clients.hubNames().contains(member)) {
                attend(member, Optional.empty());
            } else {
                loads.add(workload.traffic().load(clients, member, out));
                attend(
                        member,
                        Optional.of(loads.getLast()
                                .start(startMillis, workload.span(startMillis).end())));
            }
        }
        long deadlineMillis =
                workload.span(startMillis).end() + workload.settling().toMillis();
        for (Load load : loads) {
            load.join(deadlineMillis);
            load.close();
        }
        faults.join();
    }

    /** Begins to meter a member and to do its faults to it. */
    public void attend(String member, Optional<? extends Feed> feed) {
        var victim = new Member(cluster, member, feed);
        Topology topology = cluster.clients().topology();
        workload.faults(topology).stream()
                .filter(fault -> fault.hits(member, topology.layout().hubs().contains(member)))
                .forEach(fault -> faults.start(() -> fault.inflict(victim, startMillis)));
        meters.start(() -> meter(member, feed));
    }

    @Override
    public void close() throws IOException {
        try (meters;
                faults) {
            for (Load load : loads) {
                load.close();
            }
        }
    }

    private void meter(String member, Optional<? extends Feed> feed) throws IOException, InterruptedException {
        Link link = cluster.link(member);
        List<NodeProcess> nodes = cluster.nodesOf(member);
        try (var file = new LineFile(out.resolve(member + Reading.SUFFIX))) {
            for (long millis = startMillis; ; millis += 1000) {
                Wait.until(millis);
                file.add(Api.JSON.writeValueAsString(new Reading(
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
                        feed.map(Feed::savedRecords).orElse(0L),
                        feed.map(Feed::savedBytes).orElse(0L))));
            }
        }
    }
}
