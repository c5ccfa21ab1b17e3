package skycube.lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.World;
import skycube.wire.ClusterLayout;

/** What an operator's procedures share. A site is passed around as its {@link Producer}. */
final class ProcedureContext {
    final Simulation simulation;
    final World world;
    final FleetJudge judge;
    final ProcedureRunner steps;
    final HubTopologyEditor files;
    final SplittableRandom random;
    private final Set<Producer> claimed = new HashSet<>();
    private final Map<Producer, Runnable> outages = new HashMap<>();
    private boolean areHubsClaimed;

    ProcedureContext(Simulation simulation, ProcedureRunner steps, HubTopologyEditor files, SplittableRandom random) {
        this.simulation = simulation;
        this.world = simulation.world();
        this.judge = simulation.judge();
        this.steps = steps;
        this.files = files;
        this.random = random;
    }

    long now() {
        return world.timeline().now();
    }

    SimulatedHub anyHub() {
        return world.hubs().get(random.nextInt(2));
    }

    /** The procedure is skipped if another has claimed the site. Its own claim lasts until it calls {@link #release}. */
    Runnable alone(Producer site, Runnable procedure) {
        return () -> {
            if (claimed.add(site)) {
                procedure.run();
            } else {
                steps.note("leaves %s alone", site.history().name());
            }
        };
    }

    void release(Producer site) {
        claimed.remove(site);
    }

    /** Runs one procedure at a time among those that replace a hub or rely on both. Each is given a way to say it is done. */
    void withHubsInPlace(Consumer<Runnable> procedure) {
        steps.when("another procedure to end", this::claimHubs, () -> procedure.accept(() -> areHubsClaimed = false));
    }

    private boolean claimHubs() {
        boolean wasFree = !areHubsClaimed;
        areHubsClaimed = true;
        return wasFree;
    }

    void stop(Producer site) {
        steps.note("stops %s", site.history().name());
        site.history().site().nodes().forEach(SimulatedNode::kill);
        outages.put(site, begin(Fault.Kind.KILL_SITE, site));
    }

    boolean isStopped(Producer site) {
        return outages.containsKey(site);
    }

    void start(Producer site) {
        steps.note("starts %s", site.history().name());
        site.history().site().nodes().forEach(SimulatedNode::start);
        requireNonNull(outages.remove(site)).run();
    }

    /** See {@link DeadlineExemptions#begin}. */
    Runnable begin(Fault.Kind kind, Producer site) {
        return simulation.excuses().begin(kind, simulation.producers().indexOf(site));
    }

    /** The right file for that site's nodes, whether or not the fleet lists it. */
    ClusterLayout fileFor(ClusterLayout.Site site) {
        ClusterLayout file = TopologyEdits.with(files.current(), site);
        return TopologyEdits.withHubs(
                file, world.hubs().stream().map(SimulatedHub::name).toList());
    }

    /** What {@code skycube status} shows of the site at that hub, if the hub answers and lists it. */
    Optional<SiteStatus> status(SimulatedHub hub, Producer site) {
        return hub.serving().stream()
                .flatMap(serving -> serving.status(hub.machine().now()).sites().stream())
                .filter(status -> status.site().equals(site.history().name()))
                .findFirst();
    }
}
