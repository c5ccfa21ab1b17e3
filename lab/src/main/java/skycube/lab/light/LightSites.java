package skycube.lab.light;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import skycube.app.NodeSetup;
import skycube.app.SystemClock;
import skycube.app.link.LinkLoop;
import skycube.app.security.Identity;
import skycube.app.topology.Topology;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.hub.SiteDemands;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;
import skycube.lab.load.SiteRecordSource;
import skycube.site.CatalogAndVoteLog;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.FrameCodec;
import skycube.wire.LinkCongestionController;
import skycube.wire.LogHistory;
import skycube.wire.Report;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.VoterState;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** The uplinks of some of a topology's sites, each on its own thread as in a real leader, with what they can share. */
public final class LightSites implements AutoCloseable {
    private static final long UPLINK_MEMORY_BYTES = 256 << 20;
    private static final long WARM_UP_MILLIS = 15_000;

    private final Topology topology;
    private final LightTraffic traffic;
    private final ExecutorService loader = Executors.newWorkStealingPool();

    private final List<LinkLoop> loops = new ArrayList<>();

    private final Map<String, PlaybackCube> cubes = new HashMap<>();

    /** Totals the traffic ahead of time, which takes seconds, so that no uplink waits for it. */
    public LightSites(Topology topology, LightTraffic traffic) {
        this.topology = topology;
        this.traffic = traffic;
        warmUp(traffic.prepare());
    }

    public LightTraffic traffic() {
        return traffic;
    }

    /** Starts a site's uplink under the name of its first node. */
    public void start(Topology.Site site, Path data) {
        String name = site.nodes().getFirst().name();
        var cube = new PlaybackCube(traffic.playlist(site.name()), loader, System::currentTimeMillis);
        var loop = new LinkLoop();
        loops.add(loop);
        LogHistory history = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));
        var keeper = new Keeper(cube, new SiteDemands(traffic::plan, site.name()));
        loop.start(new Uplink(new Uplink.Parts(
                topology.layout(),
                site.layout(),
                cube,
                keeper,
                () -> keeper.demands,
                () -> OptionalLong.of(1),
                () -> history,
                NodeSetup.open(topology, Identity.Role.SITE, name, data.resolve(name), null)
                        .dialer(loop),
                Collections.emptySortedMap(),
                FrameCodec.STANDARD,
                new LinkCongestionController(),
                new SecureRandom(),
                UPLINK_MEMORY_BYTES,
                OutboxBudget.UNLIMITED,
                SystemClock::elapsed)));
        cubes.put(site.name(), cube);
    }

    /** Gives a started site records in a span that lies ahead, and writes the receipts that they will earn. */
    public SiteRecordSource play(String site, Span span, Path folder) throws IOException {
        PlaybackCube cube = requireNonNull(cubes.get(site));
        try (var file = new ReceiptFile(folder.resolve(site + ReceiptFile.SUFFIX))) {
            for (Receipt receipt : cube.play(span)) {
                file.add(receipt);
            }
        }
        return cube;
    }

    @Override
    public void close() {
        loops.forEach(LinkLoop::close);
    }

    /** Sixty threads in code that is still being profiled fight over its counters, and stall for many seconds. */
    private void warmUp(List<Plan> plans) {
        SiteLocation place = topology.layout().sites().getFirst().place();
        var cube = new PlaybackCube(
                new BatchSchedule(traffic.reel(), place, new BatchSchedule.Order("warm-up", 1)),
                loader,
                System::currentTimeMillis);
        cube.play(new Span(0, WARM_UP_MILLIS));
        cube.floodFrom(WARM_UP_MILLIS / 1_000 - 1, 0.02);
        FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
        List<View> views = plans.stream()
                .filter(plan -> plan.covers(place))
                .map(Plan::view)
                .distinct()
                .toList();
        for (long start = 0; start < WARM_UP_MILLIS; start += Span.SLICE_MILLIS) {
            var slice = new Span(start, start + Span.SLICE_MILLIS);
            for (View view : views) {
                var block = new Report.Block(List.of(slice), cube.totals(view, slice, Long.MAX_VALUE));
                encoder.add(new Report(view.id(), view.shape(), start, List.of(), false, List.of(block), List.of()));
            }
            encoder.finish();
        }
    }

    private static final class Keeper implements CatalogAndVoteLog {
        private final PlaybackCube cube;
        private final SiteDemands compiler;
        private final VoterState votes = new VoterState();
        private List<ViewDemand> demands = List.of();
        private Catalog catalog = Catalog.EMPTY;

        Keeper(PlaybackCube cube, SiteDemands compiler) {
            this.cube = cube;
            this.compiler = compiler;
        }

        @Override
        public Catalog catalog() {
            return catalog;
        }

        @Override
        public void remember(List<SignedEntry> entries) {
            show(catalog.with(entries));
        }

        @Override
        public CompletableFuture<VoteReply> vote(VoteRequest request) {
            return CompletableFuture.completedFuture(
                    request instanceof VoteRequest.ReadLog read
                            ? new VoteReply.LogRead(
                                    read.id(),
                                    0,
                                    new SealDigestHistory(read.times().stream()
                                            .map(Keeper::markAt)
                                            .toList()))
                            : votes.apply(request, catalog.fleet()));
        }

        @Override
        public SealDigest newestMark() {
            return markAt(cube.sealedBefore());
        }

        @Override
        public void forget(List<Long> digests) {
            show(catalog.without(digests));
        }

        /** A light site has only one history. */
        private static SealDigest markAt(long time) {
            return new SealDigest(time, 1);
        }

        private void show(Catalog next) {
            catalog = next;
            demands = compiler.of(catalog);
            cube.keep(demands.stream().map(ViewDemand::view).collect(Collectors.toSet()));
        }
    }
}
