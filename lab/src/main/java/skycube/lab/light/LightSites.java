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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.app.Clock;
import skycube.app.Node;
import skycube.app.link.LinkLoop;
import skycube.app.security.Identity;
import skycube.app.topology.Topology;
import skycube.cube.Demand;
import skycube.cube.Place;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.Binding;
import skycube.hub.Demands;
import skycube.lab.load.Feed;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.site.ControlLog;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.FrameCodec;
import skycube.wire.Layout;
import skycube.wire.LinkBudget;
import skycube.wire.LogHistory;
import skycube.wire.Report;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.Votes;
import skycube.wire.vote.LogMark;
import skycube.wire.vote.LogTrail;

/** The uplinks of some of a topology's sites, each on its own thread as in a real leader, with what they can share. */
public final class LightSites implements AutoCloseable {
    private static final long UPLINK_MEMORY_BYTES = 256 << 20;
    private static final int ORDERS = 7;
    private static final long WARM_UP_MILLIS = 15_000;

    /**
     * Of a flood, what the views get that no query lists in full. A hub hears only a cap on those keys, and holding them
     * all would take 1 GB for each site.
     */
    private static final double THIN_FLOOD = 1.0 / 64;

    private final Topology topology;
    private final Reel reel;
    private final ExecutorService loader = Executors.newWorkStealingPool();
    private final Map<String, Plan> plans = new ConcurrentHashMap<>();

    private final List<LinkLoop> loops = new ArrayList<>();

    private final Map<String, LightCube> cubes = new HashMap<>();

    /** Totals the traffic for these queries ahead of time, which takes seconds, so that no uplink waits for it. */
    public LightSites(Topology topology, Profile profile, int recordsPerSecond, List<Query> queries) {
        this.topology = topology;
        reel = new Reel(profile, "reel", recordsPerSecond);
        List<Plan> all =
                queries.stream().map(query -> plan(query.sql())).distinct().toList();
        Set<View> listed = all.stream()
                .filter(plan -> plan.listsAll() && plan.percentiles().isEmpty())
                .flatMap(this::viewsOf)
                .collect(Collectors.toSet());
        reel.prepare(all.stream().flatMap(this::viewsOf).toList(), view -> listed.contains(view) ? 1 : THIN_FLOOD);
        warmUp(all);
    }

    /** Starts a site's uplink under the name of its first node. */
    public void start(Topology.Site site, Path data) {
        String name = site.nodes().getFirst().name();
        Place place = site.layout().place();
        var cube = new LightCube(reel, place, "order " + loops.size() % ORDERS, loader, System::currentTimeMillis);
        var loop = new LinkLoop();
        loops.add(loop);
        LogHistory history = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));
        var keeper = new Keeper(cube, new Demands(this::plan, site.name()));
        loop.start(new Uplink(new Uplink.Parts(
                topology.layout(),
                site.layout(),
                cube,
                keeper,
                () -> keeper.demands,
                () -> OptionalLong.of(1),
                () -> history,
                Node.open(topology, Identity.Role.SITE, name, data.resolve(name), null)
                        .dialer(loop),
                Collections.emptySortedMap(),
                FrameCodec.STANDARD,
                new LinkBudget(),
                new SecureRandom(),
                UPLINK_MEMORY_BYTES,
                OutboxBudget.UNLIMITED,
                Clock::elapsed)));
        cubes.put(site.name(), cube);
    }

    /** Gives a started site records in a span that lies ahead, and writes the receipts that they will earn. */
    public Feed play(String site, Span span, Path folder) throws IOException {
        LightCube cube = requireNonNull(cubes.get(site));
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

    private Stream<View> viewsOf(Plan plan) {
        return topology.layout().sites().stream()
                .map(Layout.Site::place)
                .filter(plan::covers)
                .map(place -> Binding.bind(plan.view(), place));
    }

    /** Sixty threads in code that is still being profiled fight over its counters, and stall for many seconds. */
    private void warmUp(List<Plan> plans) {
        Place place = topology.layout().sites().getFirst().place();
        var cube = new LightCube(reel, place, "warm-up", loader, System::currentTimeMillis);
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

    private Plan plan(String sql) {
        return plans.computeIfAbsent(sql, _ -> Plan.compile(topology.schema(), sql));
    }

    private static final class Keeper implements ControlLog {
        private final LightCube cube;
        private final Demands compiler;
        private final Votes votes = new Votes();
        private List<Demand> demands = List.of();
        private Catalog catalog = Catalog.EMPTY;

        Keeper(LightCube cube, Demands compiler) {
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
                                    new LogTrail(read.times().stream()
                                            .map(Keeper::markAt)
                                            .toList()))
                            : votes.apply(request, catalog.fleet()));
        }

        @Override
        public LogMark newestMark() {
            return markAt(cube.sealedBefore());
        }

        @Override
        public void forget(List<Long> digests) {
            show(catalog.without(digests));
        }

        /** A light site has only one history. */
        private static LogMark markAt(long time) {
            return new LogMark(time, 1);
        }

        private void show(Catalog next) {
            catalog = next;
            demands = compiler.of(catalog);
            cube.keep(demands.stream().map(Demand::view).collect(Collectors.toSet()));
        }
    }
}
