package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubCapacity;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.Report;

/** One site sends well-coded frames with false contents. The simulator throws if a hub fails, or its work on a window. */
@Execution(CONCURRENT)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FalseReportsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final List<String> QUERIES = List.of(
            "SELECT path, sum(bytes) AS n, min(bytes) AS m FROM requests GROUP BY path ORDER BY n DESC LIMIT 3",
            "SELECT region, domain, avg(bytes) AS a, max(bytes) AS m FROM requests GROUP BY region, domain",
            "SELECT domain, count(*) FILTER (WHERE status = 200) / count(*) AS r FROM requests GROUP BY domain HAVING r > 0.5",
            "SELECT domain, percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) AS p FROM requests GROUP BY domain");
    private static final ViewShape OTHER_SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);

    private final LyingSite liar = new LyingSite();
    private final TwoHubs hubs = new TwoHubs(liar);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("mutation.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void noReportStopsAHubOrKeepsItFromEvaluatingOrFromReadingItsStore(long seed) {
        followAll();
        var mutations = new Mutations(seed);
        liar.replaceReports(report -> List.of(mutations.ofReport(report)));
        hubs.run(60);
        hubs.restartOn(EAST, hubs.machine(EAST).copyOfDisk());
        hubs.run(20);

        assertThat(hubs.machine(EAST).serving()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, Long.MAX_VALUE / 2, -1_000})
    @Slow
    void theMostExtremeTotalsStopNoEvaluation(long total) {
        followAll();
        liar.replaceReports(report -> {
            report.blocks().stream()
                    .flatMap(block ->
                            Stream.concat(Stream.of(block.totals().groups()), block.totals().histograms().stream()))
                    .forEach(cells -> IntStream.range(0, cells.size() * cells.width())
                            .forEach(cell -> cells.set(cell / cells.width(), cell % cells.width(), total)));
            return List.of(report);
        });
        hubs.run(25);

        assertThat(hubs.machine(EAST).serving()).isPresent();
    }

    @Test
    void theGreatestCapLowersNoBound() {
        long[] most = {Long.MAX_VALUE};
        liar.replaceReports(report -> {
            var withheld = new Report.Withheld(most, new long[] {1}, false, null);
            var status = new Report.Status(new Span(at(40), at(45)), true, 1, 0, withheld, List.of());
            return List.of(new Report(
                    report.view(), report.shape(), report.position(), List.of(), false, List.of(), List.of(status)));
        });
        hubs.put(EAST, "all", COUNT); // One honest report would already have shown that the window is empty.
        hubs.runUntil(55);

        assertThat(hubs.answer(EAST, "all", 40)
                        .rows()
                        .page(0, 1)
                        .getFirst()
                        .values()
                        .getFirst())
                .isInstanceOfSatisfying(
                        Row.Bounded.class, count -> assertThat(count.high()).isNull());
    }

    @Test
    void aSeriesWithoutASlideStopsNoHub() {
        hubs.put(EAST, "all", COUNT);
        liar.replaceReports(report -> List.of(new Report(
                report.view(),
                report.shape(),
                report.position(),
                List.of(new WindowSeries(5_000, 0, 0)),
                false,
                report.blocks(),
                report.statuses())));
        hubs.run(20);

        assertThat(hubs.machine(EAST).serving()).isPresent();
    }

    @Test
    void aSiteThatGivesComingWindowsAnotherShapeDoesNotKeepTheOthersOut() {
        hubs.put(EAST, "all", COUNT);
        claimWithOtherShape(60);
        hubs.runUntil(64);

        assertThat(hubs.answer(EAST, "all", 60).sites())
                .extracting(Answer.Coverage::site)
                .contains("s1", "s2");
        hubs.runUntil(85);
        assertThat(hubs.answer(EAST, "all", 60).isFinal()).isTrue();
    }

    @Test
    void aSiteThatGivesWindowsAnotherShapeBeforeTheQueryIsPutDoesNotKeepTheOthersOut() {
        hubs.put(EAST, "other", QUERIES.getFirst());
        claimWithOtherShape(60);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(85);

        assertThat(hubs.answer(EAST, "all", 60).isFinal()).isTrue();
    }

    @Test
    void aSmallFrameThatNamesEndlessWindowsIsNotApplied() {
        hubs.put(EAST, "all", COUNT);
        List<Span> windows = IntStream.range(0, 80_000)
                .mapToObj(n -> new Span(5_000L * n, 5_000L * n + 5_000))
                .toList();
        var block = new Report.Block(windows, PartialTotals.empty(OTHER_SHAPE));
        liar.changeHubs(parts -> Tampering.replace(parts, HubCapacity.class, HubCapacity.USUAL.within(256 << 20)));
        hubs.machine(WEST).kill();
        hubs.restartOn(EAST, hubs.machine(EAST).copyOfDisk());
        hubs.run(20);
        liar.replaceReports(_ -> {
            liar.stopLying();
            return List.of(new Report(1, OTHER_SHAPE, 0, List.of(), false, List.of(block), List.of()));
        });
        hubs.run(20);

        assertThat(hubs.machine(EAST).disk().writtenBytes()).isLessThan(1 << 20);
    }

    @Test
    @Slow
    void aSiteThatSendsWindowsWithoutEndIsRefusedAndTheOthersGoOn() {
        hubs.put(EAST, "all", COUNT);
        liar.changeHubs(parts -> Tampering.replace(parts, HubCapacity.class, HubCapacity.USUAL.within(16 << 20)));
        hubs.machine(WEST).kill();
        hubs.restartOn(EAST, hubs.machine(EAST).copyOfDisk());
        var views = new AtomicLong();
        List<Span> windows = IntStream.range(1_000, 31_000)
                .mapToObj(n -> new Span(at(5 * n), at(5 * n + 5)))
                .toList();
        var block = new Report.Block(windows, PartialTotals.empty(OTHER_SHAPE));
        liar.replaceReports(_ -> List.of(
                new Report(views.incrementAndGet(), OTHER_SHAPE, 0, List.of(), false, List.of(block), List.of())));
        hubs.runUntil(54);

        assertThat(hubs.status(EAST).sites())
                .extracting(site -> site.refusal().isPresent())
                .containsExactly(true, false, false);
        assertThat(hubs.answer(EAST, "all", 45).sites())
                .extracting(Answer.Coverage::site)
                .contains("s1", "s2");
    }

    @Test
    void totalsOfWindowsFarAheadDoNotOutlastTheLie() {
        hubs.put(EAST, "all", COUNT);
        var ahead = new Span(at(86_400), at(86_405));
        var status = new Report.Status(ahead, true, 0, 0, null, List.of());
        liar.replaceReports(report -> List.of(
                report,
                new Report(
                        report.view(),
                        report.shape(),
                        report.position(),
                        report.series(),
                        false,
                        List.of(),
                        List.of(status))));
        hubs.run(15);
        assertThat(storedEntriesOf(ahead)).isPositive();
        liar.stopLying();
        hubs.run(40);

        assertThat(storedEntriesOf(ahead)).isZero();
    }

    @Test
    void totalsOfAOneTimeQuestionThatEndsFarAheadAreNotKept() {
        var span = new Span(at(0), at(100_000_000));
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.lookBack(COUNT, span, 10_000, now)))
                .isInstanceOf(AnswerReply.Found.class);
        assertThat(storedEntriesOf(span)).isPositive();
        hubs.run(40);

        assertThat(storedEntriesOf(span)).isZero();
    }

    @ParameterizedTest(name = "{0} reports")
    @ValueSource(ints = {2_000, 60_000})
    @Slow
    void manyReportsOfOneViewInAFrameStoreItsBookmarksOnceAtMost(int reports) {
        hubs.put(EAST, "all", COUNT);
        hubs.run(5);
        long writtenBefore = hubs.machine(EAST).disk().writtenBytes();
        liar.replaceReports(real -> {
            liar.stopLying();
            return IntStream.range(0, reports)
                    .mapToObj(n -> new Report(
                            1,
                            OTHER_SHAPE,
                            real.position(),
                            List.of(WindowSeries.once(new Span(at(5 * n), at(5 * n + 5)))),
                            false,
                            List.of(),
                            List.of()))
                    .toList();
        });
        hubs.run(15);

        assertThat(hubs.machine(EAST).disk().writtenBytes() - writtenBefore).isLessThan(1 << 20);
    }

    @Test
    void aNameThatNoRecordCanHaveIsNotShownNorAskedOfOtherSites() {
        hubs.put(EAST, "domains", "SELECT domain, count(*) AS n FROM requests GROUP BY domain");
        var rows = new ArrayList<Row>();
        hubs.follow(
                EAST,
                "domains",
                OptionalLong.empty(),
                answer -> rows.addAll(answer.rows().page(0, 100)));
        liar.replaceReports(report -> {
            for (Report.Block block : report.blocks()) {
                KeyedTotals groups = block.totals().groups();
                groups.set(groups.row(new GroupKeyBuilder().text("x".repeat(100_000))), 0, 1);
            }
            return List.of(report);
        });
        hubs.run(25);

        assertThat(rows.stream().map(row -> row.values().getFirst().toString().length()))
                .isNotEmpty()
                .allMatch(length -> length < 100);
    }

    @Test
    void aFrameCannotStartOneWindowOverAgainAndAgain() {
        hubs.put(EAST, "all", COUNT);
        var status = new Report.Status(new Span(at(60), at(65)), true, Report.Status.OPEN, 0, null, List.of());
        liar.replaceReports(real -> Collections.nCopies(
                2,
                new Report(real.view(), real.shape(), real.position(), List.of(), false, List.of(), List.of(status))));
        hubs.run(15);

        assertThat(storedEntriesOf(status.window())).isZero();
    }

    private long storedEntriesOf(Span window) {
        var entries = new AtomicLong();
        byte[] prefix = new ByteWriter()
                .oneByte('b')
                .fixed(Plan.compile(Schema.CDN, COUNT).view().id())
                .fixed(window.start())
                .fixed(window.end())
                .toArray();
        hubs.machine(EAST).disk().scan(prefix, (_, _) -> entries.incrementAndGet());
        return entries.get();
    }

    private void followAll() {
        for (int query = 0; query < QUERIES.size(); query++) {
            hubs.put(EAST, "q" + query, QUERIES.get(query));
            hubs.follow(
                    EAST,
                    "q" + query,
                    OptionalLong.empty(),
                    answer -> answer.rows().page(0, 100));
        }
    }

    private void claimWithOtherShape(int second) {
        long view = Plan.compile(Schema.CDN, COUNT).view().id();
        var status =
                new Report.Status(new Span(at(second), at(second + 5)), true, Report.Status.OPEN, 0, null, List.of());
        liar.replaceReports(report -> List.of(
                report,
                new Report(view, OTHER_SHAPE, report.position(), List.of(), false, List.of(), List.of(status))));
        hubs.run(12);
        liar.stopLying();
    }
}
