package skycube.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import skycube.wire.Layout;

/** A whole cluster on one thread. */
public final class World {
    private final Layout layout;
    private final Timeline timeline = new Timeline();
    private final SplittableRandom random;
    private final Seams seams;
    private final Network network;
    private final List<SimulatedHub> hubs;
    private final List<SimulatedSite> sites = new ArrayList<>();
    private final long memoryBytes;

    /** @param memoryBytes for each cube, uplink and hub; a small one makes them evict and load again */
    public World(Layout layout, long memoryBytes, SplittableRandom random, Seams seams) {
        this(layout, layout.sites(), memoryBytes, random, seams);
    }

    /** Starts only the hubs. The caller runs a {@link StoredSite} for each site. */
    public static World ofHubs(Layout layout, long memoryBytes, SplittableRandom random, Seams seams) {
        return new World(layout, List.of(), memoryBytes, random, seams);
    }

    private World(Layout layout, List<Layout.Site> started, long memoryBytes, SplittableRandom random, Seams seams) {
        this.layout = layout;
        this.random = random;
        this.seams = seams;
        this.memoryBytes = memoryBytes;
        this.network = new Network(layout, timeline, random, seams);
        this.hubs = layout.hubs().stream()
                .map(name -> new SimulatedHub(this, name, memoryBytes))
                .toList();
        started.forEach(site -> sites.add(new SimulatedSite(this, site, layout, memoryBytes)));
        hubs.forEach(hub -> timeline.after(random.nextInt(500), hub::start));
    }

    /** Starts the three nodes of one more site, with that topology file. */
    public SimulatedSite addSite(Layout.Site site, Layout file) {
        network.addSite(site.name(), random());
        sites.add(new SimulatedSite(this, site, file, memoryBytes));
        return sites.getLast();
    }

    /** The topology that the cluster began with. */
    public Layout layout() {
        return layout;
    }

    public Timeline timeline() {
        return timeline;
    }

    /** A stream of its own for one part of the world. */
    public SplittableRandom random() {
        return random.split();
    }

    public Seams seams() {
        return seams;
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
