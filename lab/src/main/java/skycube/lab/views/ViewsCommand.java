package skycube.lab.views;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.lab.traffic.Traffic;
import skycube.site.Cube;
import skycube.site.views.CubeSettings;
import skycube.site.views.SpanSnapshotReader;
import skycube.sql.Plan;

@Command(
        name = "views",
        showDefaultValues = true,
        description = "Measure one node's cube, without parsing, log or link.")
public final class ViewsCommand implements Subcommand, Callable<Integer> {
    private static final int SLICES_PER_MINUTE = 12;

    enum Trial {
        follower,
        leader,
        rollup,
        index,
        takeover,
        outage,
        split
    }

    @Parameters(arity = "1..*", paramLabel = "TRIAL", description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<Trial> trials = new ArrayList<>();

    @Option(names = "--queries", split = ",", description = "How many standing queries; several make a series.")
    private int[] queryCounts = {3, 400};

    @Option(names = "--minutes", description = "How much traffic to measure, after a minute of warming up.")
    private int minutes = 2;

    @Option(names = "--rate", description = "Records a second.")
    private int rate = 200_000;

    @Option(names = "--flood", description = "The share of records with names never seen before in that minute.")
    private double flood;

    @Option(names = "--also", paramLabel = "SQL", description = "One more query, by the minute.")
    private List<String> extraSql = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        var traffic = new Traffic(Profile.DEFAULT, Workload.PLACE.site());
        traffic.flood(flood);
        var tape = new LoopedLog(traffic, rate);
        for (int queries : queryCounts) {
            Workload workload = Workload.of(queries, extraSql);
            for (Trial trial : trials) {
                System.out.printf(
                        "%s, %d queries, %d views:%n",
                        trial, queries, workload.views().size());
                run(trial, tape, workload);
            }
        }
        return 0;
    }

    private void run(Trial trial, LoopedLog tape, Workload workload) throws IOException {
        switch (trial) {
            case follower -> steady("no cuts", tape, workload, withoutRollUp(), 0);
            case leader -> {
                steady("a cut every 5 s", tape, workload, withoutRollUp(), 1);
                steady("a cut every 1 s", tape, workload, withoutRollUp(), 5);
            }
            case rollup -> steady("no cuts, with the standing roll-up", tape, workload, CubeSettings.defaults(), 0);
            case index -> {
                aggregate("with the index", tape, workload, view -> view);
                aggregate("testing each view", tape, workload, UnindexedFilterBaseline::hideFromIndex);
            }
            case takeover -> {
                takeOver("a follower that aggregated", tape, workload, true);
                takeOver("a follower that replays", tape, workload, false);
            }
            case split -> {
                split("from panes", tape, true);
                split("from the records", tape, false);
            }
            case outage -> returnFromOutage(tape, workload);
        }
    }

    private void steady(String name, LoopedLog tape, Workload workload, CubeSettings settings, int cutsPerSlice)
            throws IOException {
        try (var rig = new CubeHarness(tape, settings, true)) {
            rig.cube().keepFor(workload.demands());
            rig.play(SLICES_PER_MINUTE + 1, cutsPerSlice);
            long paneBytes = rig.cube().stats().paneBytes();
            long cpu = rig.cpuNanos();
            rig.play(minutes * SLICES_PER_MINUTE, cutsPerSlice);
            double records = (double) minutes * SLICES_PER_MINUTE * tape.recordsPerSlice();
            System.out.printf(
                    "  %s: %.3f CPU-s per million, %.1f bytes of pane per record, heap %d MB%n",
                    name,
                    (rig.cpuNanos() - cpu) / records / 1e3,
                    (rig.cube().stats().paneBytes() - paneBytes) / records,
                    rig.liveHeapBytes() >> 20);
        }
    }

    /** The aggregator alone, for the best of three slices. */
    private static void aggregate(String name, LoopedLog tape, Workload workload, UnaryOperator<View> change) {
        var aggregator = new Aggregator(
                workload.views().stream()
                        .map(view -> ViewLocationSpecializer.bind(view, Workload.PLACE))
                        .distinct()
                        .map(change)
                        .toList(),
                Span.SLICE_MILLIS);
        LongSupplier cpu = () -> LoopedLog.threadCpuNanos() - tape.decodingNanos();
        long best = Long.MAX_VALUE;
        for (int round = 0; round < 3; round++) {
            long began = cpu.getAsLong();
            IntStream.rangeClosed(1, LoopedLog.BATCHES_PER_SLICE)
                    .forEach(at -> aggregator.add(tape.batchAt(at), Aggregator.ALL_TIME));
            aggregator.drain();
            best = Math.min(best, cpu.getAsLong() - began);
        }
        System.out.printf("  %s: %.3f CPU-s per million%n", name, best / 1e3 / tape.recordsPerSlice());
    }

    /** At the worst moment: just before the five-minute windows end. */
    private static void takeOver(String name, LoopedLog tape, Workload workload, boolean hasAggregated)
            throws IOException {
        try (var rig = new CubeHarness(tape, withoutRollUp(), false)) {
            rig.cube().keepFor(hasAggregated ? workload.demands() : List.of());
            rig.play(5 * SLICES_PER_MINUTE, 0);
            System.out.printf("  %s:%n", name);
            timeLoads("open", tape, rig, () -> rig.load(workload, rig.lead(workload), false));
        }
    }

    private void returnFromOutage(LoopedLog tape, Workload workload) throws IOException {
        try (var rig = new CubeHarness(tape, withoutRollUp(), false)) {
            rig.cube().keepFor(workload.demands());
            for (int minute = 1; minute <= minutes; minute++) {
                rig.play(SLICES_PER_MINUTE, 0);
                if (minute == 1 || minute % 10 == 0) {
                    System.out.printf(
                            "  after minute %d: heap %d MB, panes %d MB%n",
                            minute,
                            rig.liveHeapBytes() >> 20,
                            rig.cube().stats().paneBytes() >> 20);
                }
            }
            Cube.Cut cut = rig.lead(workload);
            timeLoads("open", tape, rig, () -> rig.load(workload, cut, false));
            timeLoads("sealed", tape, rig, () -> rig.load(workload, cut, true));
        }
    }

    /** One bucket of the site's latencies over a minute, for the best of five rounds. */
    private static void split(String name, LoopedLog tape, boolean isKept) throws IOException {
        View view = Plan.compile(Schema.CDN, QueryMixGenerator.LATENCY.sql()).view();
        int bucket = HistogramBuckets.of(9_000);
        var ranges = List.of(new DistributionValueRange(
                0, new GroupKey(new byte[0]), HistogramBuckets.low(bucket), HistogramBuckets.high(bucket)));
        try (var rig = new CubeHarness(tape, withoutRollUp(), true)) {
            rig.cube().keepFor(isKept ? Workload.of(3, List.of()).demands() : List.of());
            rig.play(SLICES_PER_MINUTE + 1, 0);
            SpanSnapshotReader look = rig.cube().look(view, new Span(LoopedLog.START, LoopedLog.START + 60_000));
            long best = Long.MAX_VALUE;
            for (int round = 0; round < 5; round++) {
                long began = LoopedLog.threadCpuNanos();
                look.split(ranges).join();
                best = Math.min(best, LoopedLog.threadCpuNanos() - began);
            }
            System.out.printf(
                    "  %s: %.1f CPU-ms a round, panes %d KB%n",
                    name, best / 1e6, rig.cube().stats().paneBytes() >> 10);
        }
    }

    /** Here the decoding of records counts, since only the cube's scans cause it. */
    private static void timeLoads(String kind, LoopedLog tape, CubeHarness rig, IntSupplier loads) {
        long cpu = rig.cpuNanos() + tape.decodingNanos();
        long began = System.nanoTime();
        int windows = loads.getAsInt();
        System.out.printf(
                "    %d %s windows in %.2f s, %.2f CPU-s%n",
                windows, kind, (System.nanoTime() - began) / 1e9, (rig.cpuNanos() + tape.decodingNanos() - cpu) / 1e9);
    }

    private static CubeSettings withoutRollUp() {
        return CubeSettings.defaults().withoutRollUp();
    }
}
