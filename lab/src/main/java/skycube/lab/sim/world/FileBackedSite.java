package skycube.lab.sim.world;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.Span;
import skycube.cube.ViewDemand;
import skycube.hub.SiteDemands;
import skycube.lab.client.Folders;
import skycube.site.CatalogAndVoteLog;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.RollUpProgress;
import skycube.site.log.state.SiteSettings;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.site.views.SiteCube;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.LinkCongestionController;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** A site for long runs: one {@link FileBackedSiteNode} that always leads, and the real {@link Uplink}. Its records expire. */
public final class FileBackedSite implements CatalogAndVoteLog {
    private static final long LATENESS_MILLIS = 2_000;

    private final World world;
    private final ClusterLayout file;
    private final ClusterLayout.Site entry;
    private final Path folder;
    private final long memoryBytes;
    private final SplittableRandom random;
    private final SimulatedProcess machine;
    private final SiteDemands compiler;
    private FileBackedSiteNode node;
    private Uplink uplink;
    private List<ViewDemand> demands = List.of();

    public FileBackedSite(
            World world, ClusterLayout file, String name, Retention retention, Path folder, long memoryBytes)
            throws IOException {
        this.world = world;
        this.file = file;
        this.entry = file.site(name).orElseThrow();
        this.folder = folder;
        this.memoryBytes = memoryBytes;
        random = world.random();
        machine = new SimulatedProcess(name, world.timeline(), random);
        machine.setClockOff(world.hubs().getFirst().machine().now().wall()
                - world.timeline().now());
        compiler = new SiteDemands(sql -> Plan.compile(file.schema(), sql), name);
        world.network().addSite(name, random);
        node = new FileBackedSiteNode(
                folder.resolve("disk0"), file.schema(), entry.place(), memoryBytes, Optional.empty());
        node.state().apply(new Command.Configure(SiteSettings.of(retention, LATENESS_MILLIS)));
        lead();
    }

    public ClusterLayout.Site entry() {
        return entry;
    }

    public SimulatedProcess machine() {
        return machine;
    }

    public Path folder() {
        return folder;
    }

    public RetentionHorizon horizon() {
        return node.horizon();
    }

    public SiteCube cube() {
        return node.cube();
    }

    /** The product's objects, from which all that the site holds in memory can be reached. */
    public List<Object> heapRoots() {
        return List.of(node.state(), node.cube(), compiler, uplink);
    }

    @Override
    public Catalog catalog() {
        return node.state().catalog();
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        machine.post(random.nextInt(10), () -> {
            node.state().apply(new Command.Remember(entries));
            compileCatalog();
        });
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        return CompletableFuture.completedFuture(node.state().vote(request));
    }

    @Override
    public SealDigest newestMark() {
        return node.state().newestMark();
    }

    @Override
    public void forget(List<Long> digests) {
        throw new IllegalStateException("a hub has refused entries that only hubs gave this site");
    }

    public SiteLog.Outcome save(SiteLog.Sender sender, Batch batch) {
        var submission = new SiteLog.Submission(sender, batch, List.of(), 0);
        return node.state()
                .apply(new Command.Save(submission, BatchCodec.encode(batch)))
                .orElseThrow();
    }

    /** Seals what is due. Records stay until the roll-up and the retained totals have them, as in the site process. */
    public void seal() {
        long before = sealable();
        if (before > node.state().sealedBefore()) {
            long neededFrom = Math.min(uplink.neededFrom(), before);
            var held =
                    new RollUpProgress(node.cube().rolledUpBefore(), node.cube().retainedBefore());
            node.state().apply(new Command.Seal(before, Math.min(held.keepFrom(neededFrom), before), neededFrom));
        }
    }

    public boolean hasTasks() {
        return node.hasTasks();
    }

    /** Does the cube's background work. Different sites may do so side by side, while the timeline stands still. */
    public void runTasks() {
        node.runTasks();
    }

    public void checkpoint() throws IOException {
        node.checkpoint();
    }

    public void stop() {
        world.network().kill(machine, false);
    }

    /** A node on an empty folder copies the checkpoint, the segments and the roll-up, and takes over. The old folder goes. */
    public void replaceDisk() throws IOException {
        stop();
        FileBackedSiteNode old = node;
        Path empty = folder.resolve("disk" + old.state().epochTerm());
        node = new FileBackedSiteNode(empty, file.schema(), entry.place(), memoryBytes, Optional.of(old));
        lead();
        node.runTasks();
        node.cube().rollUpObstacle().ifPresent(obstacle -> {
            throw new IllegalStateException("the new disk of " + entry.name() + " is still " + obstacle);
        });
        node.forgetPeer();
        Folders.delete(old.folder());
    }

    private void lead() {
        LogState state = node.state();
        long term = state.epochTerm() + 1;
        state.apply(new Command.BeginEpoch(
                term, random.nextLong(1, Long.MAX_VALUE), machine.now().wall()));
        state.apply(new Command.Seal(sealable(), 0));
        state.announceTo(node.cube());
        compileCatalog();
        uplink = new Uplink(world.seams()
                .uplink(new Uplink.Parts(
                        file,
                        entry,
                        node.cube(),
                        this,
                        () -> demands,
                        () -> OptionalLong.of(term),
                        state::history,
                        world.network().dialer(machine),
                        Collections.emptySortedMap(),
                        world.seams().codec(),
                        new LinkCongestionController(),
                        random.split(),
                        memoryBytes,
                        OutboxBudget.UNLIMITED,
                        Uplink.WORK_TAKES_NO_TIME)));
        node.cube().retainTotalsWhile(uplink::knowsAllQueries);
        machine.boot(() -> uplink);
        world.network().wake();
    }

    private long sealable() {
        return Span.sliceOf(machine.now().wall() - LATENESS_MILLIS);
    }

    private void compileCatalog() {
        demands = compiler.of(catalog());
        node.cube().keepFor(demands);
    }
}
