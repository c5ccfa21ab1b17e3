package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.wire.FrameCodec;
import skycube.wire.LogHistory;
import skycube.wire.Report;

/** A follower whose log has one record at each position, and whose cube may be behind that log. */
final class StandbyFramesTest {
    private static final View VIEW = new View(Filter.all(), List.of(), List.of(View.Measure.RECORDS), List.of());
    private static final List<ViewDemand> DEMANDS =
            List.of(new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 5_000, true, 0, true));

    private final FollowerCube cube = new FollowerCube();
    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private final List<Report> reports = new ArrayList<>();
    private LogHistory history = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));
    private final CubeReports source = new CubeReports(FeedParts.of(cube, () -> DEMANDS, () -> history));
    private long time;
    private long frames;

    @Test
    void theWindowsThatWereLoadedDuringTheElectionAreInTheFirstFrame() {
        loseTheLeader();
        assertThat(cube.loads).isOne();

        report(win(false), 1);

        assertThat(cube.loads).isOne();
        assertThat(reportedRecords()).isEqualTo(10);
    }

    @Test
    void nothingIsReportedUntilTheCubeHasAllThatTheOldLeaderMayHaveReported() {
        loseTheLeader();
        cube.logPosition = 15;
        FrameSource chain = win(false);

        report(chain, 5);
        assertThat(frames).isZero();

        cube.totalledPosition = 15;
        report(chain, 5);
        assertThat(reports).extracting(Report::position).containsOnly(15L);
        assertThat(reportedRecords()).isEqualTo(15);
    }

    @Test
    void whatWasLoadedBeforeAnAcceptedLossIsLoadedAgain() {
        loseTheLeader();

        report(win(true), 5);

        assertThat(cube.loads).isEqualTo(2);
    }

    @Test
    void theLoserOfTheElectionAndANodeWithoutAnyDropWhatTheyHaveLoaded() {
        loseTheLeader();
        cube.isFollowing = true;
        standBy(false, 1);
        assertThat(cube.isCutting).isFalse();

        loseTheLeader();
        standBy(false, 300);
        assertThat(cube.isCutting).isFalse();
    }

    @Test
    void aRehearsalKeepsTheCubeAwakeAndTakesNothingFromALaterChain() {
        standBy(true, 10);
        assertThat(cube.isKeptAwake).isTrue();
        assertThat(cube.loads).isOne();

        report(win(false), 5);

        assertThat(cube.isKeptAwake).isFalse();
        assertThat(reportedRecords()).isEqualTo(10);
    }

    private void loseTheLeader() {
        standBy(false, 1);
        cube.isFollowing = false;
        standBy(false, 5);
    }

    private void standBy(boolean mayRehearse, int turns) {
        for (int turn = 0; turn < turns; turn++) {
            source.standBy(mayRehearse, later());
        }
    }

    private FrameSource win(boolean isLossAccepted) {
        history = history.with(new LogHistory.Epoch(2, cube.logPosition, 0, 0, isLossAccepted));
        FrameSource chain = source.beginFrames(later());
        chain.demand(ChainSender.byView(DEMANDS), later());
        return chain;
    }

    private void report(FrameSource chain, int turns) {
        for (int turn = 0; turn < turns; turn++) {
            Now now = later();
            chain.poll(_ -> {}, now);
            chain.build(frames, 2_500_000, 150_000, now).ifPresent(built -> {
                reports.addAll(decoder.decode(built.frame()).reports());
                frames++;
            });
        }
    }

    private long reportedRecords() {
        return reports.stream()
                .flatMap(report -> report.blocks().stream())
                .mapToLong(block -> block.totals().groups().get(0, 0))
                .sum();
    }

    private Now later() {
        time += 50;
        return new Now(time, time);
    }

    private static PartialTotals records(long count) {
        PartialTotals totals = PartialTotals.empty(VIEW.shape());
        totals.groups().set(totals.groups().row(new byte[0], 0, 0), 0, count);
        return totals;
    }

    private static final class FollowerCube extends SealedCube {
        boolean isFollowing = true;
        boolean isKeptAwake;
        boolean isCutting;
        long logPosition = 10;
        long totalledPosition = 10;
        long cutPosition;
        int loads;

        FollowerCube() {
            super(Map.of());
        }

        @Override
        public boolean isFollowing() {
            return isFollowing;
        }

        @Override
        public void keepAwake(boolean isWanted) {
            isKeptAwake = isWanted;
        }

        @Override
        public long logPosition() {
            return logPosition;
        }

        @Override
        public Cut cut() {
            var increments = new TreeMap<Long, PartialTotals>();
            if (totalledPosition > cutPosition) {
                increments.put(0L, records(totalledPosition - cutPosition));
            }
            isCutting = true;
            cutPosition = totalledPosition;
            return new Cut(cutPosition, 0, Map.of(VIEW.id(), increments));
        }

        @Override
        public void stopCutting() {
            isCutting = false;
        }

        @Override
        public long[] openSlices() {
            return new long[] {0};
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
            loads++;
            return CompletableFuture.completedFuture(records(cutPosition));
        }
    }
}
