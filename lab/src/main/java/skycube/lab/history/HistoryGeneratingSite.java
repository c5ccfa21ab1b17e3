package skycube.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import skycube.app.NodeSetup;
import skycube.app.security.Identity;
import skycube.app.topology.Topology;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.FileOperations;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.ViewDemand;
import skycube.hub.SiteDemands;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.Traffic;
import skycube.site.CatalogAndVoteLog;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.RollUpProgress;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.store.CheckpointFile;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentStore;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.FrameCodec;
import skycube.wire.LinkCongestionController;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** A site's leader that runs through the past without Raft. At the end all three nodes get its files. */
final class HistoryGeneratingSite implements CatalogAndVoteLog {
    private static final long TERM = 1;
    private static final long MEMORY_BYTES = 512 << 20;
    private static final int PRODUCERS = 4;
    /** A producer of the measured run sends this often. */
    private static final long BATCH_MILLIS = 100;

    private final List<Path> folders;
    private final InProcessEndpointDriver endpoint;
    private final List<Traffic> producers;
    private final RequestSource lightTraffic;
    private final CheckpointFile checkpoints;
    private final LogState state;
    /** Nearly all panes are deleted again, so they reach the disk only at the end. */
    private final MemoryPaneStore panes = new MemoryPaneStore();

    private final SiteCube cube;
    private final SiteDemands compiler;
    private final Uplink uplink;
    private List<ViewDemand> demands = List.of();

    HistoryGeneratingSite(
            Topology topology,
            Topology.Site site,
            Path data,
            Profile profile,
            Map<String, InProcessEndpointDriver> hubs,
            Now start)
            throws IOException {
        folders = site.nodes().stream().map(node -> data.resolve(node.name())).toList();
        for (Topology.SiteNode node : site.nodes()) {
            NodeSetup.open(topology, Identity.Role.SITE, node.name(), data.resolve(node.name()), null)
                    .data()
                    .close();
            Files.createDirectories(data.resolve(node.name()).resolve("log/records"));
        }
        endpoint = new InProcessEndpointDriver(site.name());
        // The measured run has the streams from zero up.
        producers = IntStream.range(0, PRODUCERS)
                .mapToObj(index -> new Traffic(profile, site.name(), ~index))
                .toList();
        // Traffic weighs all domains anew whenever its time moves on, which would cost more than all the rest.
        lightTraffic = _ -> producers.getFirst().next(start.wall());
        var segments = new SegmentFolder(folders.getFirst().resolve("log/records"));
        var records = new SegmentStore(segments, topology.schema());
        checkpoints = new CheckpointFile(folders.getFirst().resolve("log/checkpoint"), records, segments);
        state = checkpoints.load().state();
        state.apply(new Command.BeginEpoch(
                TERM, 1L + Integer.toUnsignedLong(site.name().hashCode()), start.wall()));
        state.apply(new Command.Seal(start.wall(), 0));
        cube = new SiteCube(new SiteCube.Parts(
                topology.schema(),
                site.layout().place(),
                () -> records,
                List::of,
                panes,
                endpoint.executor(),
                CubeSettings.defaults().withLimits(MEMORY_BYTES, 1)));
        state.announceTo(cube);
        compiler = new SiteDemands(sql -> Plan.compile(topology.schema(), sql), site.name());
        uplink = new Uplink(new Uplink.Parts(
                topology.layout(),
                site.layout(),
                cube,
                this,
                () -> demands,
                () -> OptionalLong.of(TERM),
                state::history,
                endpoint.dialer(hubs),
                Collections.emptySortedMap(),
                FrameCodec.STANDARD,
                new LinkCongestionController(),
                new SplittableRandom(site.name().hashCode()),
                MEMORY_BYTES,
                OutboxBudget.UNLIMITED,
                Uplink.WORK_TAKES_NO_TIME));
    }

    @Override
    public Catalog catalog() {
        return state.catalog();
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        state.apply(new Command.Remember(entries));
        demands = compiler.of(state.catalog());
        cube.keepFor(demands);
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        return CompletableFuture.completedFuture(state.vote(request));
    }

    @Override
    public SealDigest newestMark() {
        return state.newestMark();
    }

    @Override
    public void forget(List<Long> digests) {
        throw new IllegalStateException("a hub has refused entries that only hubs gave this site");
    }

    void keepRecordsFor(long millis) {
        state.apply(new Command.Configure(new SiteSettings(Map.of(SiteSettings.Key.RECORDS, millis))));
    }

    /** Saves one record in the slice that begins then. */
    void saveOneRecord(long slice) {
        state.apply(save(lightTraffic.batch(1, slice, slice + Span.SLICE_MILLIS)));
    }

    /** Fills the slice that begins then, in batches of the size that the measured run sends. */
    void saveAtRate(long slice, double recordsPerSecond) {
        int size = (int) Math.ceil(recordsPerSecond * BATCH_MILLIS / 1_000 / PRODUCERS);
        List<List<Command>> batches = producers.parallelStream()
                .map(producer -> IntStream.range(0, (int) (Span.SLICE_MILLIS / BATCH_MILLIS))
                        .mapToLong(tick -> slice + tick * BATCH_MILLIS)
                        .mapToObj(from -> save(producer.batch(size, from, from + BATCH_MILLIS)))
                        .toList())
                .toList();
        for (int tick = 0; tick < batches.getFirst().size(); tick++) {
            for (List<Command> ofProducer : batches) {
                state.apply(ofProducer.get(tick));
            }
            endpoint.runTasks();
        }
    }

    /** As at a real leader, records stay until the roll-up has them and the hubs no longer need them. */
    void seal(long before) {
        long neededFrom = Math.min(uplink.neededFrom(), before);
        var held = new RollUpProgress(cube.rolledUpBefore(), cube.retainedBefore());
        state.apply(new Command.Seal(before, Math.min(held.keepFrom(neededFrom), before), neededFrom));
    }

    void turn(Now now) {
        endpoint.turn(uplink, now);
    }

    /** Leaves the same checkpoint, segments and panes in the three nodes' folders. */
    void writeFolders() throws IOException {
        checkpoints.save(checkpoints.draft(TERM, state.position(), state));
        Path first = folders.getFirst();
        Files.createDirectories(first.resolve("panes"));
        for (var pane : panes.list().entrySet()) {
            Files.write(
                    first.resolve("panes").resolve(pane.getKey()),
                    panes.read(pane.getKey(), 0, Math.toIntExact(pane.getValue())));
        }
        for (Path other : folders.subList(1, folders.size())) {
            Files.copy(first.resolve("log/checkpoint"), other.resolve("log/checkpoint"));
            share(first.resolve("log/records"), other.resolve("log/records"));
            share(first.resolve("panes"), other.resolve("panes"));
        }
    }

    /** A node changes no file but its newest segment, which sorts last. The others become hard links. */
    private static void share(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        List<Path> files = FileOperations.list(from);
        for (Path file : files) {
            if (file.equals(files.getLast())) {
                Files.copy(file, to.resolve(file.getFileName()));
            } else {
                Files.createLink(to.resolve(file.getFileName()), file);
            }
        }
    }

    private static Command save(Batch batch) {
        return new Command.Save(new SiteLog.Submission(null, batch, List.of(), 0), BatchCodec.encode(batch));
    }
}
