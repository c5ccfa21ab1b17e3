package skycube.lab.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import skycube.app.CommandFailure;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;

/** A site or a hub of a running cluster, as something to which faults are done. */
public final class FaultTarget implements Fault.Victim {
    private final Cluster cluster;
    private final String name;
    private final Optional<? extends Fault.Victim> traffic;
    private final Set<Fault.Kind> inForce = new ConcurrentSkipListSet<>();
    private final Map<Fault.Kind, NodeProcess> struck = new ConcurrentHashMap<>();

    /** @param traffic what can be flooded, if anything */
    public FaultTarget(Cluster cluster, String name, Optional<? extends Fault.Victim> traffic) {
        this.cluster = cluster;
        this.name = name;
        this.traffic = traffic;
    }

    public List<Fault.Kind> inForce() {
        return List.copyOf(inForce);
    }

    @Override
    public void begin(Fault.Kind kind, double amount) throws IOException, InterruptedException {
        inForce.add(kind);
        switch (kind) {
            case SQUEEZE, CUT, RESET -> cluster.link(name).begin(kind, amount);
            case FLOOD -> traffic.orElseThrow().begin(kind, amount);
            case KILL -> strike(kind).kill();
            case PAUSE -> strike(kind).pause();
            case HOLD -> changeLease("PUT");
        }
    }

    @Override
    public void end(Fault.Kind kind) throws IOException, InterruptedException {
        switch (kind) {
            case SQUEEZE, CUT, RESET -> cluster.link(name).end(kind);
            case FLOOD -> traffic.orElseThrow().end(kind);
            case KILL -> requireNonNull(struck.remove(kind)).start();
            case PAUSE -> requireNonNull(struck.remove(kind)).resume();
            case HOLD -> changeLease("DELETE");
        }
        inForce.remove(kind);
    }

    /** Tries the site's nodes in turn until one has done it. */
    private void changeLease(String method) throws IOException, InterruptedException {
        var nodes = new ArrayDeque<>(cluster.clients().ingestAt(name));
        Wait.until(method + " of a lease at " + name, Duration.ofMinutes(2), () -> {
            NodeHttpClient node = nodes.remove();
            nodes.add(node);
            String now = Long.toString(System.currentTimeMillis());
            return node.send(node.request("/v1/leases/silent")
                            .headers("Skycube-Sequence", now, "Skycube-Sent-Through", now)
                            .method(method, BodyPublishers.noBody()))
                    .isOk();
        });
    }

    private NodeProcess strike(Fault.Kind kind) throws IOException, InterruptedException {
        String node = cluster.clients().hubNames().contains(name) ? name : cluster.leaderOf(name);
        if (!cluster.node(node).isStarted()) {
            throw new CommandFailure("cannot " + kind.word() + " " + node + ", which does not run on this machine");
        }
        struck.put(kind, cluster.node(node));
        return cluster.node(node);
    }
}
