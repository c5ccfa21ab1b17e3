package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.testing.Slow;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** A flood at a leader whose link has room for it, and whose core has not: it codes only 5,000 cells a second. */
final class SlowFeedTest {
    private static final int CELLS_PER_MILLISECOND = 5;
    private static final int KEYS_PER_MILLISECOND = 8;
    private static final long BYTES_PER_SECOND = 2_500_000;
    private static final View CHEAP = viewBy("section");
    private static final List<View> FLOODED = List.of(viewBy("domain"), viewBy("path"));

    /** By view, the time up to which the frames so far cover it. */
    private final Map<Long, Long> coveredUntil = new HashMap<>();

    private final Map<Long, Long> stalestMillis = new HashMap<>();
    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private long time;
    private long millisPerReport;

    @Test
    @Slow
    void everyViewStaysFreshEnoughToLeaveTheLinkAndTheHubsTheirTime() {
        var demands = new TreeMap<Long, List<ViewDemand>>();
        for (View view : List.of(CHEAP, FLOODED.getFirst(), FLOODED.getLast())) {
            demands.put(
                    view.id(),
                    List.of(new ViewDemand(view, new WindowSeries(60_000, 60_000, 0), 5_000, true, 0, true)));
        }

        report(demands);

        assertThat(stalestMillis)
                .hasSize(3)
                .allSatisfy((_, millis) -> assertThat(millis).isLessThan(13_000));
    }

    /** A cold leader with a seventh of a core has taken nearly this long for each view's report, however small. */
    @Test
    void fourHundredViewsStayFreshAtALeaderThatIsStarvedOfCpu() {
        millisPerReport = 20;
        var demands = new TreeMap<Long, List<ViewDemand>>();
        for (long id = 1; id <= 400; id++) {
            var windows = new WindowSeries(60_000, 60_000, 0);
            demands.put(id, List.of(new ViewDemand(id, CHEAP, windows, Long.MAX_VALUE, 5_000, true, 0, true)));
        }

        report(demands);

        assertThat(Collections.max(stalestMillis.values()))
                .as("the stalest view")
                .isLessThan(15_000);
    }

    private void report(SortedMap<Long, List<ViewDemand>> demands) {
        var codec = new SlowCodec(
                report -> time += millisPerReport + SizeEstimator.cellsIn(report.blocks()) / CELLS_PER_MILLISECOND);
        var scheduler = new FrameScheduler(
                FeedParts.of(new FloodedCube(), codec, Long.MAX_VALUE, OutboxBudget.UNLIMITED, () -> time), now());
        scheduler.demand(demands, now());

        for (long frame = 0, boldestBytes = 150_000; time < 50_000; time += 40) {
            scheduler.poll(_ -> {}, now());
            if (scheduler.build(frame, BYTES_PER_SECOND, boldestBytes, now()).orElse(null)
                    instanceof FrameScheduler.Built built) {
                decoder.decode(built.frame()).reports().forEach(this::noteCoverage);
                boldestBytes = Math.max(boldestBytes, 2L * built.frame().length);
                frame++;
            }
        }
    }

    private void noteCoverage(Report report) {
        stalestMillis.merge(report.view(), time - coveredUntil.getOrDefault(report.view(), 0L), Math::max);
        coveredUntil.put(report.view(), report.position());
    }

    private Now now() {
        return new Now(time, time);
    }

    private static View viewBy(String column) {
        return new View(
                Filter.all(),
                List.of(Schema.CDN.column(column).orElseThrow()),
                List.of(View.Measure.RECORDS),
                List.of());
    }

    /** Its log's position is the time, and all its records are in the first slice. */
    private final class FloodedCube extends SealedCube {
        private final SplittableRandom random = new SplittableRandom(1);
        private long cutAt;

        FloodedCube() {
            super(Map.of());
        }

        @Override
        public long logPosition() {
            return time;
        }

        @Override
        public Cut cut() {
            var increments = new HashMap<Long, SortedMap<Long, PartialTotals>>();
            increments.put(CHEAP.id(), newKeys(CHEAP, 1));
            FLOODED.forEach(view ->
                    increments.put(view.id(), newKeys(view, KEYS_PER_MILLISECOND * (int) (time - cutAt))));
            cutAt = time;
            return new Cut(time, 0, increments);
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span) {
            return CompletableFuture.completedFuture(PartialTotals.empty(view.shape()));
        }

        private SortedMap<Long, PartialTotals> newKeys(View view, int count) {
            PartialTotals keys = PartialTotals.empty(view.shape());
            IntStream.range(0, count)
                    .forEach(_ -> keys.groups()
                            .set(
                                    keys.groups().row(new GroupKeyBuilder().text(Long.toHexString(random.nextLong()))),
                                    0,
                                    1));
            return new TreeMap<>(Map.of(0L, keys));
        }
    }
}
