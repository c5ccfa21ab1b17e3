package skycube.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import skycube.wire.ClusterLayout;

/** A whole cluster on one thread. */
public final class World {
    /** A hub's turn for each message of so many sites would take most of a run's time. */
    private static final int SITES_OF_A_BUSY_HUB = 50;

    private final ClusterLayout layout;
    private final VirtualTimeScheduler timeline = new VirtualTimeScheduler();
    private final SplittableRandom random;
    private final Network network;
    private final List<SimulatedHub> hubs;
    private final List<SimulatedSite> sites = new ArrayList<>();
    private final long memoryBytes;
    private TestHooks seams;

    /** @param memoryBytes for each cube, uplink and hub; a small one makes them evict and load again */
    public World(ClusterLayout layout, long memoryBytes, SplittableRandom random, TestHooks seams) {
        this(layout, layout.sites(), memoryBytes, random, seams);
    }

    /** Starts only the hubs. The caller runs a {@link FileBackedSite} for each site. */
    public static World ofHubs(ClusterLayout layout, long memoryBytes, SplittableRandom random, TestHooks seams) {
        return new World(layout, List.of(), memoryBytes, random, seams);
    }

    private World(
            ClusterLayout layout,
            List<ClusterLayout.Site> started,
            long memoryBytes,
            SplittableRandom random,
            TestHooks seams) {
        this.layout = layout;
        this.random = random;
        this.seams = seams;
        this.memoryBytes = memoryBytes;
        this.network = new Network(layout, timeline, random, seams);
        this.hubs = layout.hubs().stream()
                .map(name -> new SimulatedHub(this, name, memoryBytes))
                .toList();
        started.forEach(site -> sites.add(new SimulatedSite(this, site, layout, memoryBytes)));
        if (started.size() >= SITES_OF_A_BUSY_HUB) {
            hubs.forEach(hub -> hub.machine().pollAtFixedRate());
        }
        hubs.forEach(hub -> timeline.after(random.nextInt(500), hub::start));
    }

    /** Starts the three nodes of one more site, with that topology file. */
    public SimulatedSite addSite(ClusterLayout.Site site, ClusterLayout file) {
        network.addSite(site.name(), random());
        sites.add(new SimulatedSite(this, site, file, memoryBytes));
        return sites.getLast();
    }

    /** The topology that the cluster began with. */
    public ClusterLayout layout() {
        return layout;
    }

    public VirtualTimeScheduler timeline() {
        return timeline;
    }

    /** A stream of its own for one part of the world. */
    public SplittableRandom random() {
        return random.split();
    }

    public TestHooks seams() {
        return seams;
    }

    /** The hubs and uplinks that start from now on get those hooks. */
    public void setSeams(TestHooks next) {
        seams = next;
    }

    public Network network() {
        return network;
    }

    public List<SimulatedHub> hubs() {
        return hubs;
    }

    public List<SimulatedSite> sites() {
        return sites;
    }
}
