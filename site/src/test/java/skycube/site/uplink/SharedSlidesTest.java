package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.Cube;
import skycube.testing.Slow;
import skycube.wire.CountAboveBucket;
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.Report;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/** Reports a sliding view to a plain model of a hub, which checks every report against the raw records. */
@Slow
final class SharedSlidesTest {
    private static final long SLIDE = 10_000;
    private static final Column LATENCY = Schema.CDN.column("latency_us").orElseThrow();
    private static final View VIEW = new View(
            Filter.all(),
            List.of(Schema.CDN.column("domain").orElseThrow()),
            List.of(
                    View.Measure.RECORDS,
                    new View.Measure(Fold.SUM, Schema.CDN.column("bytes").orElseThrow(), Filter.all()),
                    new View.Measure(Fold.MAX, LATENCY, Filter.all()),
                    new View.Measure(Fold.MIN, LATENCY, Filter.all())),
            List.of(new View.Distribution(LATENCY, Filter.all())));
    private static final ViewShape SHAPE = VIEW.shape();
    private static final int HIGH_BUCKET = 6;
    private static final int HIGH_VALUES = new CountAboveBucket(0, HIGH_BUCKET).measure(SHAPE);

    /** Each lets some groups through, and holds most back. */
    private static final List<List<SendThreshold>> THRESHOLDS = List.of(
            List.of(),
            List.of(new SendThreshold(0, 1, 0.01f)),
            List.of(new SendThreshold(0, 1, 0.002f)),
            List.of(new SendThreshold(1, 12, 0)),
            List.of(new SendThreshold(2, 7, 0)),
            List.of(new SendThreshold(1, 0, 0, new ProportionalLimit(0, 0.5f, 10))),
            List.of(new SendThreshold(0, 3, 0, new ProportionalLimit(0, 0.75f, 0))),
            List.of(new SendThreshold(HIGH_VALUES, 0, 0, new ProportionalLimit(0, 0.25f, 6))));

    /** The latency is also its bucket. */
    private record Hit(long time, int name, long bytes, int latency) {}

    private final List<Hit> hits = new ArrayList<>();
    private final Queue<Runnable> slowLoads = new ArrayDeque<>();
    private final List<Span> loaded = new ArrayList<>();
    private final ViewReporter channel =
            new ViewReporter(new HitCube(), VIEW.id(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
    private final Map<Span, PartialTotals> delivered = new HashMap<>();
    private final Map<Span, Report.Status> statuses = new TreeMap<>();
    private final List<Report> reports = new ArrayList<>();
    private FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
    private FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private SplittableRandom random = new SplittableRandom(0);
    private boolean isShortOfTime;
    private boolean areLoadsSlow;
    private boolean isChecked = true;
    private long clock;
    private final WorkTimer timer = new WorkTimer(() -> clock += isShortOfTime ? 600 : 0);
    private long time;
    private long frame;
    private long length;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 3);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void boundsHoldAndComeDownToTheThresholdsWhateverHappens(long seed) {
        random = new SplittableRandom(seed);
        demand(2 + random.nextInt(7));
        List<SendThreshold> thresholds = List.of();
        for (int step = 0; step < 36; step++) {
            isShortOfTime = random.nextInt(4) == 0;
            areLoadsSlow = random.nextBoolean();
            if (random.nextInt(4) == 0) {
                thresholds = THRESHOLDS.get(random.nextInt(THRESHOLDS.size()));
                steer(thresholds, names(random.nextInt(20)));
            }
            switch (random.nextInt(24)) {
                case 0, 1 -> beginChain();
                case 2 -> channel.onCut(new Cube.Cut(time, sealedBefore(), Map.of()));
                case 3 -> outboxes().summarize(outboxes().overlapping());
                default -> {}
            }
            int count = random.nextInt(9) == 0 ? 20_000 : random.nextInt(4) == 0 ? 20 : 600;
            refresh(count, random.nextInt(5) == 0 ? 300 : 5_000_000);
            if (random.nextBoolean()) {
                settle();
                assertThatCapsMeet(thresholds);
                askOfSealedWindow();
            }
        }
    }

    @Test
    void sixtyWindowsShareTheirMemoryAndWatchedGroupsCrossOnce() {
        isChecked = false;
        demand(60);
        steer(List.of(new SendThreshold(0, 0, 0.05f)), names(10));
        IntStream.range(0, 120).forEach(_ -> refresh(2_000, 5_000_000));

        long apart = outboxes()
                .open()
                .mapToLong(outbox -> totalsIn(outbox.window()).memoryBytes())
                .sum();
        assertThat(channel.openBytes()).isLessThan(apart / 3);
        assertThat(reports.getLast().statuses()).hasSizeGreaterThanOrEqualTo(60);
        assertThat(reports.getLast().blocks().stream()
                        .mapToInt(block -> block.totals().groups().size())
                        .sum())
                .isLessThan(60);
    }

    @Test
    void aNewLeaderReadsEachSlideOnce() {
        demand(8);
        IntStream.range(0, 20).forEach(_ -> refresh(100, 5_000_000));
        channel.onCut(new Cube.Cut(time, sealedBefore(), Map.of()));
        loaded.clear();

        refresh(100, 5_000_000);

        assertThat(loaded).isNotEmpty().doesNotHaveDuplicates().allMatch(span -> span.length() == SLIDE);
    }

    @Test
    void aViewThatIsOutOfTimeReportsItsCoverageAndNarrowsItsBoundsLater() {
        demand(4);
        steer(List.of(new SendThreshold(0, 5, 0)), List.of());
        refresh(600, 5_000_000);
        settle();
        isShortOfTime = true;

        refresh(60_000, 5_000_000);

        assertThat(reports.getLast().position()).isEqualTo(time);
        assertThat(outboxes().all()).anyMatch(WindowOutbox::isBehind);
        settle();
        assertThatCapsMeet(List.of(new SendThreshold(0, 5, 0)));
    }

    private ViewOutboxes outboxes() {
        return channel.windows().outboxes();
    }

    private void demand(int slides) {
        length = slides * SLIDE;
        channel.demand(List.of(new ViewDemand(VIEW, new WindowSeries(length, SLIDE, 0), 5_000, false, 10, false)), 0);
    }

    private void steer(List<SendThreshold> thresholds, List<GroupKey> watch) {
        channel.onSteer(new Steer(VIEW.id(), length, thresholds, true, watch, List.of(), List.of(), false), now());
    }

    private List<GroupKey> names(int count) {
        return IntStream.range(0, count)
                .mapToObj(rank -> new GroupKey(keyOf(rank * rank).toArray()))
                .toList();
    }

    private Now now() {
        return new Now(time, time);
    }

    private long sealedBefore() {
        return Math.max(0, time - SLIDE);
    }

    /** Saves five seconds of skewed records, some of them late or early, and takes a cut. */
    private Cube.Cut cut(int count) {
        var increments = new TreeMap<Long, PartialTotals>();
        for (int next = 0; next < count; next++) {
            long at = Math.max(sealedBefore(), time + (random.nextInt(8) == 0 ? random.nextInt(-9_000, 15_000) : 0));
            int name = count > 10_000 && next % 10 > 0
                    ? random.nextInt(100_000)
                    : (int) Math.pow(3_000, random.nextDouble()) - 1;
            var hit = new Hit(at, name, random.nextInt(8) == 0 ? random.nextInt(6) : 0, random.nextInt(9));
            hits.add(hit);
            add(hit, increments.computeIfAbsent(Span.sliceOf(at), _ -> PartialTotals.empty(SHAPE)));
        }
        time += Span.SLICE_MILLIS;
        var cut = new Cube.Cut(time, sealedBefore(), Map.of(VIEW.id(), increments));
        channel.onCut(cut);
        return cut;
    }

    private void refresh(int count, long maxBytes) {
        Cube.Cut cut = cut(count);
        channel.refresh(cut, time, maxBytes, draft(), now());
        receive();
        channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, now());
    }

    private void beginChain() {
        encoder = FrameCodec.STANDARD.encoder();
        decoder = FrameCodec.STANDARD.decoder();
        delivered.clear();
        statuses.clear();
        channel.startOver(cut(50), timer::hasMergeTime, now());
    }

    /** Gives it the time and the room to send all that it owes. */
    private void settle() {
        isShortOfTime = false;
        while (!slowLoads.isEmpty()) {
            slowLoads.remove().run();
        }
        areLoadsSlow = false;
        do {
            channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, now());
            outboxes().catchUp(() -> true);
            channel.topUp(owing(), 5_000_000, draft(), now());
            receive();
        } while (!owing().isEmpty());
    }

    private List<WindowOutbox> owing() {
        return outboxes().all().stream()
                .filter(outbox -> channel.backlogBytes(outbox) > 0)
                .toList();
    }

    private void askOfSealedWindow() {
        for (WindowOutbox outbox : outboxes().all().stream()
                .filter(one -> one.isSealed() && one.slides().isPresent() && statuses.containsKey(one.window()))
                .limit(1)
                .toList()) {
            var threshold = new SendThreshold(0, random.nextInt(3), 0);
            var ask = new Ask(VIEW.id(), outbox.window(), false, List.of(threshold), names(40), List.of());
            channel.windows().onAsk(ask, frame, sealedBefore(), now());
            settle();
            Withheld withheld = statuses.get(outbox.window()).withheld();
            assertThat(withheld == null ? 0 : withheld.caps()[0]).isLessThanOrEqualTo(threshold.floor());
            channel.windows().forgetIdle(Long.MAX_VALUE);
        }
    }

    private void assertThatCapsMeet(List<SendThreshold> thresholds) {
        for (WindowOutbox outbox : outboxes().open().toList()) {
            if (outbox.slides().isEmpty() || !(statuses.get(outbox.window()).withheld() instanceof Withheld withheld)) {
                continue;
            }
            PartialTotals truth = totalsIn(outbox.window());
            for (SendThreshold one : thresholds) {
                if (!one.isRelative()) {
                    long total = IntStream.range(0, truth.groups().size())
                            .mapToLong(row -> truth.groups().get(row, 0))
                            .sum();
                    assertThat(withheld.caps()[one.measure()]).isLessThanOrEqualTo(one.threshold(total));
                } else if (!one.limitsGrowth()) {
                    assertThat(withheld.relativeCaps())
                            .anyMatch(cap -> cap.proportion().offset()
                                    <= one.proportion().offset());
                }
            }
        }
    }

    private FrameDraft draft() {
        timer.beginFrame();
        return new FrameDraft(encoder, timer, frame++, 5_000_000, 50_000_000);
    }

    private void receive() {
        for (Report report : decoder.decode(encoder.finish()).reports()) {
            reports.add(report);
            var named = new HashMap<Span, PartialTotals>();
            report.blocks()
                    .forEach(block -> block.windows()
                            .forEach(window -> named.computeIfAbsent(window, _ -> PartialTotals.empty(SHAPE))
                                    .addAll(block.totals())));
            named.keySet()
                    .forEach(window -> statuses.put(window, new Report.Status(window, false, 0, 0, null, List.of())));
            for (Report.Status status : report.statuses()) {
                statuses.put(status.window(), status);
                if (status.fresh()) {
                    delivered.remove(status.window());
                }
            }
            named.forEach((window, totals) -> deliveredIn(window).addAll(totals));
            report.series().stream()
                    .filter(_ -> isChecked)
                    .flatMap(series -> series.endingAfter(time - 3 * SLIDE).begunBy(time + 2 * SLIDE))
                    .filter(window -> statuses.containsKey(window) || window.end() > sealedBefore())
                    .forEach(window -> check(window, named.getOrDefault(window, PartialTotals.empty(SHAPE))));
        }
    }

    private PartialTotals deliveredIn(Span window) {
        return delivered.computeIfAbsent(window, _ -> PartialTotals.empty(SHAPE));
    }

    private void check(Span window, PartialTotals named) {
        Withheld withheld = statuses.get(window) instanceof Report.Status status ? status.withheld() : null;
        PartialTotals truth = totalsIn(window);
        PartialTotals sent = deliveredIn(window);
        long[] totals = new long[2];
        for (int row = 0; row < truth.groups().size(); row++) {
            byte[] key = truth.groups().keys().get(row);
            boolean isExact = withheld == null || named.groups().keys().find(key) >= 0;
            for (int measure = 0; measure < SHAPE.width(); measure++) {
                Fold fold = SHAPE.folds().get(measure);
                long known = amount(sent, key, measure);
                long all = amount(truth, key, measure);
                long furthest = withheld == null || isExact ? known : fold.merge(known, withheld.caps()[measure]);
                if (fold.furthest(known, all) != all || fold.furthest(all, furthest) != furthest) {
                    throw new AssertionError(window + ": " + all + " is not between " + known + " and " + furthest);
                }
                if (measure < totals.length) {
                    totals[measure] += all - known;
                }
            }
            if (isExact && amount(sent, key, HIGH_VALUES) != amount(truth, key, HIGH_VALUES)) {
                throw new AssertionError(window + " lacks buckets of a group that has crossed");
            }
            for (RelativeCap cap : withheld == null ? List.<RelativeCap>of() : withheld.relativeCaps()) {
                long size = cap.limitsGrowth() ? amount(sent, key, 0) : amount(truth, key, 0) - amount(sent, key, 0);
                long amount = amount(truth, key, cap.measure()) - amount(sent, key, cap.measure());
                if (amount > cap.proportion().of(size) * (1 + RelativeCap.SLACK)) {
                    throw new AssertionError(window + ": " + amount + " of " + size + " is over " + cap);
                }
            }
        }
        assertThat(withheld == null ? new long[2] : withheld.totals()).startsWith(totals);
    }

    private static long amount(PartialTotals totals, byte[] key, int measure) {
        if (measure < SHAPE.width()) {
            int row = totals.groups().keys().find(key);
            return row < 0 ? SHAPE.identities()[measure] : totals.groups().get(row, measure);
        }
        KeyedTotals histogram = totals.histograms().getFirst();
        return IntStream.of(HIGH_BUCKET + 1, HIGH_BUCKET + 2)
                .map(bucket -> histogram
                        .keys()
                        .find(new GroupKeyBuilder()
                                .encoded(key, 0, key.length)
                                .integer(bucket)
                                .toArray()))
                .mapToLong(row -> row < 0 ? 0 : histogram.get(row, 0))
                .sum();
    }

    private PartialTotals totalsIn(Span span) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        hits.stream()
                .filter(hit -> hit.time >= span.start() && hit.time < span.end())
                .forEach(hit -> add(hit, totals));
        return totals;
    }

    private static void add(Hit hit, PartialTotals totals) {
        int row = totals.groups().row(keyOf(hit.name));
        long[] values = {1, hit.bytes, hit.latency, hit.latency};
        IntStream.range(0, values.length).forEach(measure -> totals.groups().merge(row, measure, values[measure]));
        KeyedTotals histogram = totals.histograms().getFirst();
        histogram.merge(histogram.row(keyOf(hit.name).integer(hit.latency)), 0, 1);
    }

    private static GroupKeyBuilder keyOf(int name) {
        return new GroupKeyBuilder().text("n" + name);
    }

    /** Totals the raw records. A slow load has its bounds at once, and ends only when the test says so. */
    private final class HitCube extends SealedCube {
        HitCube() {
            super(Map.of());
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
            loaded.add(span);
            PartialTotals totals = totalsIn(span);
            if (!areLoadsSlow || random.nextBoolean()) {
                return CompletableFuture.completedFuture(totals);
            }
            var bounds = new EncodedTotals.Bounds(SHAPE.identities(), SHAPE.identities());
            totals.groups().survey(totals.groups().allRows(), bounds.caps(), bounds.totals());
            overflow.onLarge(() -> CompletableFuture.completedFuture(List.of(bounds)));
            var result = new CompletableFuture<PartialTotals>();
            slowLoads.add(() -> result.complete(totals));
            return result;
        }

        @Override
        public long[] openSlices() {
            return hits.stream()
                    .mapToLong(hit -> Span.sliceOf(hit.time))
                    .filter(slice -> slice >= sealedBefore())
                    .sorted()
                    .distinct()
                    .toArray();
        }
    }
}
