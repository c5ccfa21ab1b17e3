package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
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
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** A new leader whose first round takes many seconds, and which no hub has acknowledged yet. Its log's position is the time. */
final class FirstRoundTest {
    private static final View SMALL = viewBy("section");
    private static final View LARGE = viewBy("domain");
    private static final int LARGE_GROUPS = 20_000;
    private static final long SMALL_VIEWS = 400;
    private static final long LARGE_ID = SMALL_VIEWS + 1;

    private final List<Report> reports = new ArrayList<>();
    private long time;

    @Test
    void aWatchedListingCrossesWholeBeforeMostViewsThatNobodyWatches() {
        reportOneRound(demand -> demand.withUnwatchedPace(ReportPace.SELDOM).unwatched());

        assertThat(reports.subList(0, reports.size() / 2).stream()
                        .filter(report -> report.view() == LARGE_ID)
                        .flatMap(report -> report.blocks().stream())
                        .mapToInt(block -> block.totals().groups().size())
                        .sum())
                .isEqualTo(LARGE_GROUPS);
    }

    @Test
    void theLastViewsAreReportedAtANewerCutThanTheFirst() {
        reportOneRound(demand -> demand);

        assertThat(positionsOfSmallViews()).hasSizeGreaterThan(1);
    }

    @Test
    void thePartsOfOneQueryAreNot() {
        reportOneRound(demand -> demand.asPartOf(1));

        assertThat(positionsOfSmallViews()).hasSize(1);
    }

    private List<Long> positionsOfSmallViews() {
        return reports.stream()
                .filter(report -> report.view() != LARGE_ID)
                .map(Report::position)
                .distinct()
                .toList();
    }

    private void reportOneRound(UnaryOperator<ViewDemand> changeOfSmall) {
        var demands = new TreeMap<Long, List<ViewDemand>>();
        for (long id = 1; id <= SMALL_VIEWS; id++) {
            demands.put(id, List.of(changeOfSmall.apply(demandOf(id, SMALL))));
        }
        demands.put(LARGE_ID, List.of(demandOf(LARGE_ID, LARGE)));
        var scheduler = new FrameScheduler(
                FeedParts.of(
                        new LoadedCube(), FrameCodec.STANDARD, Long.MAX_VALUE, OutboxBudget.UNLIMITED, () -> time += 3),
                now());
        scheduler.demand(demands, now());
        assertThat(scheduler.loadAhead(now())).isTrue();
        scheduler.reportNothingBefore(time);
        FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
        var credit = new FrameCredit();
        for (long frame = 0; reports.stream().noneMatch(report -> report.view() == SMALL_VIEWS); frame++) {
            scheduler.poll(_ -> {}, now());
            scheduler.heed(credit);
            byte[] bytes = scheduler
                    .build(frame, 2_500_000, 150_000, now())
                    .orElseThrow()
                    .frame();
            credit.onSent(bytes.length);
            reports.addAll(decoder.decode(bytes).reports());
        }
    }

    private Now now() {
        return new Now(time, time);
    }

    private static ViewDemand demandOf(long id, View view) {
        return new ViewDemand(id, view, new WindowSeries(60_000, 60_000, 0), Long.MAX_VALUE, 5_000, true, 0, true);
    }

    private static View viewBy(String column) {
        return new View(
                Filter.all(),
                List.of(Schema.CDN.column(column).orElseThrow()),
                List.of(View.Measure.RECORDS),
                List.of());
    }

    private final class LoadedCube extends SealedCube {
        LoadedCube() {
            super(Map.of());
        }

        @Override
        public Cut cut() {
            return new Cut(time, 0, Map.of(SMALL.id(), new TreeMap<>(), LARGE.id(), new TreeMap<>()));
        }

        @Override
        public long logPosition() {
            return time;
        }

        @Override
        public long[] openSlices() {
            return new long[] {0};
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
            PartialTotals totals = PartialTotals.empty(view.shape());
            for (long group = 0; group < (view.equals(LARGE) ? LARGE_GROUPS : 1); group++) {
                String name = Long.toHexString(group * 0x9E3779B97F4A7C15L >>> 32);
                totals.groups().set(totals.groups().row(new GroupKeyBuilder().text(name)), 0, 2);
            }
            return CompletableFuture.completedFuture(totals);
        }
    }
}
