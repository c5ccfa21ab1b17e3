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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import skycube.app.NodeSetup;
import skycube.app.SystemClock;
import skycube.app.link.LinkLoop;
import skycube.app.security.Identity;
import skycube.app.topology.Topology;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;
import skycube.lab.load.SiteRecordSource;
import skycube.site.uplink.CubeReports;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.ReportSource;
import skycube.site.uplink.Uplink;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.FrameCodec;
import skycube.wire.LinkCongestionController;
import skycube.wire.LinkControl;
import skycube.wire.LogHistory;
import skycube.wire.Report;
import skycube.wire.SignedEntry;

/** The uplinks of some of a topology's sites, each on its own thread as in a real leader, with what they can share. */
public final class LightSites implements AutoCloseable {
    private static final long UPLINK_MEMORY_BYTES = 256 << 20;
    private static final long WARM_UP_MILLIS = 15_000;
    private static final LogHistory HISTORY = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));

    private final Topology topology;
    private final ClusterLayout layout;
    private final LightTraffic traffic;
    private final ExecutorService loader = Executors.newWorkStealingPool();

    private final List<LinkLoop> loops = new ArrayList<>();

    private final Map<String, PlaybackCube> cubes = new HashMap<>();
    private final Map<String, FrameTimer> timers = new HashMap<>();
    private final Map<Long, SignedEntry> catalogEntries = new ConcurrentHashMap<>();

    /** Totals the traffic ahead of time, which takes seconds, so that no uplink waits for it. */
    public LightSites(Topology topology, LightTraffic traffic) {
        this.topology = topology;
        this.traffic = traffic;
        layout = topology.layout();
        warmUp(traffic.prepare());
    }

    public LightTraffic traffic() {
        return traffic;
    }

    /** Starts the uplinks of an original and its twins, each under the name of its site's first node. */
    public void start(List<SiteLocation> group, Path data) {
        PlaybackCube cube = newCube(group.getFirst());
        var demands = new GroupDemands(traffic::plan, group, cube);
        var loop = new LinkLoop();
        Uplink.Parts original = parts(
                group.getFirst(),
                cube,
                new LightSiteLog(cube::sealedBefore, catalogEntries, demands::onCatalog),
                demands::demands,
                new LinkCongestionController(),
                loop,
                data);
        var twins = new TwinGroup(new CubeReports(original));
        // A twin that joined after the original's first frame would need a new chain at once.
        for (SiteLocation twin : group.subList(1, group.size())) {
            var own = new LinkLoop();
            var link = new TwinLinkControl();
            var log = new LightSiteLog(cube::sealedBefore, catalogEntries, _ -> {});
            start(
                    own,
                    parts(twin, newCube(twin), log, List::of, link, own, data),
                    timer -> twins.addTwin(twin.site(), link, timer));
        }
        start(loop, original, twins::original);
    }

    public void writeFrameTimes(Path folder) throws IOException {
        for (var site : timers.entrySet()) {
            FrameTimes.write(site.getValue().times(), site.getKey(), folder);
        }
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

    private PlaybackCube newCube(SiteLocation place) {
        var cube = new PlaybackCube(traffic.playlist(place.site()), loader, System::currentTimeMillis);
        cubes.put(place.site(), cube);
        return cube;
    }

    private Uplink.Parts parts(
            SiteLocation place,
            PlaybackCube cube,
            LightSiteLog log,
            Supplier<List<ViewDemand>> demands,
            LinkControl link,
            LinkLoop loop,
            Path data) {
        Topology.Site site = topology.site(place.site());
        String node = site.nodes().getFirst().name();
        return new Uplink.Parts(
                layout,
                site.layout(),
                cube,
                log,
                demands,
                () -> OptionalLong.of(1),
                () -> HISTORY,
                NodeSetup.open(topology, Identity.Role.SITE, node, data.resolve(node), null)
                        .dialer(loop),
                Collections.emptySortedMap(),
                FrameCodec.STANDARD,
                link,
                new SecureRandom(),
                UPLINK_MEMORY_BYTES,
                OutboxBudget.UNLIMITED,
                SystemClock::elapsed);
    }

    private void start(LinkLoop loop, Uplink.Parts parts, Function<FrameTimer, ReportSource> reports) {
        var timer = new FrameTimer();
        timers.put(parts.site().name(), timer);
        loops.add(loop);
        loop.start(timer.watching(new Uplink(parts, reports.apply(timer))));
    }

    /** Sixty threads in code that is still being profiled fight over its counters, and stall for many seconds. */
    private void warmUp(List<Plan> plans) {
        SiteLocation place = topology.layout().sites().getFirst().place();
        var cube = new PlaybackCube(
                new BatchSchedule(traffic.playlist(place.site()).reel(), place, new BatchSchedule.Order("warm-up", 1)),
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
}
