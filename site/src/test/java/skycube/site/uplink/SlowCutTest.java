package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.ReportPace;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.Cube;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** A leader with many views, which is so short of CPU that its cuts are slow. */
final class SlowCutTest {
    private static final int VIEWS = 50;
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());

    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private long time = 5_000;
    private long cutMillis;
    private long frames;
    private final FrameScheduler scheduler = new FrameScheduler(
            FeedParts.of(new SlowCube(), FrameCodec.STANDARD, Long.MAX_VALUE, OutboxBudget.UNLIMITED, () -> time),
            now());

    /** Each cut used to leave time for one view, and to make the next cut due. */
    @Test
    void aSlowCutIsFollowedByAWholeFrameOfRefreshes() {
        scheduler.demand(demands(_ -> true), now());
        var _ = turn();
        var _ = turn();

        time += 5_000;
        cutMillis = 3_000;

        assertThat(turn()).hasSize(VIEWS);
    }

    /** A new chain's first round reports nothing, since its windows have yet to load. */
    @Test
    void ofTheViewsThatHaveJustLoadedTheWatchedOneIsReportedFirst() {
        scheduler.demand(demands(id -> id == VIEWS), now());
        assertThat(turn()).isEmpty();

        assertThat(turn().getFirst().view()).isEqualTo(VIEWS);
    }

    private static TreeMap<Long, List<ViewDemand>> demands(LongPredicate isWatched) {
        var demands = new TreeMap<Long, List<ViewDemand>>();
        var windows = new WindowSeries(60_000, 60_000, 0);
        for (long id = 1; id <= VIEWS; id++) {
            var demand = new ViewDemand(id, VIEW, windows, Long.MAX_VALUE, 5_000, false, 10, false)
                    .withUnwatchedPace(ReportPace.SELDOM);
            demands.put(id, List.of(isWatched.test(id) ? demand : demand.unwatched()));
        }
        return demands;
    }

    private List<Report> turn() {
        scheduler.poll(_ -> {}, now());
        return scheduler
                .build(frames, 2_500_000, 150_000, now())
                .map(built -> {
                    frames++;
                    return decoder.decode(built.frame()).reports();
                })
                .orElse(List.of());
    }

    private Now now() {
        return new Now(time, time);
    }

    private final class SlowCube extends SealedCube {
        SlowCube() {
            super(Map.of());
        }

        @Override
        public long[] openSlices() {
            return new long[] {0};
        }

        @Override
        public Cube.Cut cut() {
            time += cutMillis;
            return new Cube.Cut(time, 0, Map.of(VIEW.id(), new TreeMap<>()));
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Cube.Overflow overflow) {
            PartialTotals totals = PartialTotals.empty(VIEW.shape());
            totals.groups().set(totals.groups().row(new GroupKeyBuilder().text("a")), 0, 1);
            return CompletableFuture.completedFuture(totals);
        }
    }
}
