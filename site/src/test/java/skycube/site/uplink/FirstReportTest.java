package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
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
import skycube.site.Cube;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.Report;

/** A new leader whose every report takes longer than a frame may. */
final class FirstReportTest {
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());
    private static final Span ENDED = new Span(0, 60_000);
    private static final long SMALL_VIEW = 9;
    private static final Now NOW = new Now(0, 65_000);

    private final AtomicLong clock = new AtomicLong();
    private final FrameScheduler scheduler = new FrameScheduler(
            FeedParts.of(
                    new FloodedCube(),
                    FrameCodec.STANDARD,
                    Long.MAX_VALUE,
                    OutboxBudget.UNLIMITED,
                    () -> clock.addAndGet(600)),
            NOW);
    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private long frames;

    @BeforeEach
    void beginTheLoadsOfTheOpenWindows() {
        scheduler.demand(demands(), NOW);
        assertThat(nextReports(NOW)).isEmpty();
        assertThat(nextReports(NOW)).isEmpty();
    }

    @Test
    void theSealOfASmallWindowThatEndedBetweenTwoChainsGoesBeforeTheFloodedOpenWindows() {
        askForTheEndedWindow(NOW);

        assertThat(nextReports(NOW))
                .flatMap(Report::statuses)
                .map(Report.Status::window)
                .contains(ENDED);
    }

    @Test
    void endlessAsksForSmallWindowsLeaveTheRefreshesEveryOtherFrame() {
        var later = new Now(5_000, NOW.wall() + 5_000);
        var views = new TreeSet<Long>();
        for (int frame = 0; frame < 2 * SMALL_VIEW; frame++) {
            askForTheEndedWindow(later);
            nextReports(later).forEach(report -> views.add(report.view()));
        }

        assertThat(views).isEqualTo(demands().keySet());
    }

    private void askForTheEndedWindow(Now now) {
        var ask = new Ask(SMALL_VIEW, ENDED, true, List.of(), List.of(), List.of());
        scheduler.onOrders(new Orders(FrameChainId.NONE, frames, List.of(), List.of(ask)), now);
        scheduler.poll(_ -> {}, now);
        scheduler.poll(_ -> {}, now);
    }

    private List<Report> nextReports(Now now) {
        Optional<FrameScheduler.Built> built = scheduler.build(frames, 2_500_000, Long.MAX_VALUE, now);
        frames += built.isPresent() ? 1 : 0;
        return built.map(frame -> decoder.decode(frame.frame()).reports()).orElse(List.of());
    }

    /** The views before the small one have windows of five minutes. */
    private static SortedMap<Long, List<ViewDemand>> demands() {
        var demands = new TreeMap<Long, List<ViewDemand>>();
        for (long id = 1; id <= SMALL_VIEW; id++) {
            long length = id == SMALL_VIEW ? ENDED.length() : 300_000;
            demands.put(
                    id,
                    List.of(new ViewDemand(
                            id, VIEW, new WindowSeries(length, length, 0), Long.MAX_VALUE, 5_000, false, 10, false)));
        }
        return demands;
    }

    private static PartialTotals names(int count) {
        PartialTotals totals = PartialTotals.empty(VIEW.shape());
        IntStream.range(0, count)
                .forEach(name ->
                        totals.groups().set(totals.groups().row(new GroupKeyBuilder().text("n" + name)), 0, 1));
        return totals;
    }

    private static final class FloodedCube extends SealedCube {
        FloodedCube() {
            super(Map.of(ENDED, names(3)));
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Cube.Overflow overflow) {
            return CompletableFuture.completedFuture(names(span.equals(ENDED) ? 3 : 70_000));
        }

        @Override
        public Cube.Cut cut() {
            return new Cube.Cut(0, ENDED.end(), Map.of(VIEW.id(), new TreeMap<>()));
        }
    }
}
