package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.FailureBoundary;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.Store;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.BlockTotals;
import skycube.wire.NumberedCells;
import skycube.wire.Report;

/** One hub gets totals of one window that pass its checks, and that it then fails on. */
class WindowFailureTest {
    private static final String P90 = """
            SELECT domain, sum(bytes) AS n, min(bytes) AS low, max(bytes) AS high,
                percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) AS p,
                percentile_disc(0.9) WITHIN GROUP (ORDER BY status) AS s
            FROM requests GROUP BY domain""";

    private static final long LONG_MILLIS = 120_000;

    private final List<Span> failures = new ArrayList<>();
    private UnaryOperator<PartialTotals> spoil = totals -> totals;
    private boolean doesReplayFail;
    private boolean passesKeysAsChecked;
    private String victim = "";
    private Span spoilt = new Span(0, 0);

    private final TwoHubs hubs = new TwoHubs(new TestHooks() {
        @Override
        public HubDependencies hub(HubDependencies parts) {
            Store store = Tampering.around(Store.class, parts.store(), "scan", (arguments, scan) -> {
                boolean isOfOneWindow = ((byte[]) arguments[0]).length > 1;
                if (doesReplayFail && isOfOneWindow) {
                    throw new IllegalStateException("a bug in replaying");
                }
                return scan.get();
            });
            return Tampering.decoding(
                    Tampering.replace(parts, Store.class, store), report -> change(parts.name(), report));
        }
    });

    @Test
    void aWindowWhoseStoredTotalsCannotBeEvaluatedIsRefusedAcrossARestartUntilTheOtherHubSuppliesIt() {
        beginWithStrayBucket();
        hubs.run(28);
        assertThat(read(EAST, spoilt.start())).isInstanceOf(AnswerReply.NotYet.class);
        assertSameFinals(spoilt.end());

        failures.clear();
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(45);

        assertThat(failures).containsOnly(spoilt);
        assertSameFinals(spoilt.start());
    }

    @Test
    @Slow
    void aWindowThatNoHubCanEvaluateKeepsNoRecordsFromExpiring() {
        beginWithStrayBucket();
        hubs.machine(WEST).kill();
        hubs.run(900);

        assertThat(hubs.status(EAST).sites().getFirst().keeping().neededFrom())
                .as("kept from")
                .isGreaterThan(spoilt.start());
    }

    @Test
    @Slow
    void aQueryWhoseEvaluationGoesOnFailingIsSuspendedWithTheReasonAndIsTriedAgainLessOften() {
        beginWithStrayBucket();
        hubs.machine(WEST).kill();
        hubs.run(30);
        assertThat(suspension()).isEmpty();

        hubs.run(200);
        failures.clear();
        hubs.run(300);

        assertThat(failures).hasSizeBetween(1, 3);
        assertThat(suspension().orElseThrow().reason()).contains("Exception");
        assertThat(suspension().orElseThrow().lackingWindows()).containsExactly(spoilt.start());
        assertThat(read(EAST, spoilt.start())).isInstanceOf(AnswerReply.NotYet.class);
        assertThat(((AnswerReply.Found) read(EAST, spoilt.end())).answer().isFinal())
                .isTrue();
    }

    @Test
    void aSuspensionEndsOnceTheOtherHubHasSuppliedTheWindow() {
        beginWithStrayBucket();
        hubs.machine(WEST).kill();
        hubs.run(100);
        assertThat(suspension()).isPresent();

        hubs.machine(WEST).start();
        hubs.run(100);

        assertThat(suspension()).isEmpty();
        assertSameFinals(spoilt.start());
    }

    private Optional<QuerySuspension> suspension() {
        return hubs.hub(EAST).query("p90").orElseThrow().suspension();
    }

    @Test
    void aWindowWhoseTotalsCannotBeAppliedIsFetchedAgain() {
        begin(totals -> failures.isEmpty() ? new PartialTotals(totals.groups(), List.of()) : totals);
        hubs.run(30);

        assertThat(failures).containsOnly(spoilt);
        assertSameFinals(spoilt.start());
        assertSameFinals(spoilt.end());
    }

    @Test
    void aFrameOnWhichDecodingHasABugIsSentAgain() {
        var hasFailed = new AtomicBoolean();
        begin(totals -> {
            if (!hasFailed.getAndSet(true)) {
                throw new IllegalStateException("a bug in decoding");
            }
            return totals;
        });
        hubs.run(30);

        assertThat(hasFailed).isTrue();
        assertSameFinals(spoilt.start());
    }

    /** Both hubs have the same entries, so a bug that made them set their stores aside would cost every final answer. */
    @Test
    @Slow
    void aStoredWindowThatCannotBeReplayedIsRefusedUntilItIsFinalAndCostsNothingElse() {
        begin(totals -> totals);
        long start = beginLongWindow();
        Answer before = ((AnswerReply.Found) read(EAST, spoilt.start())).answer();
        List<Row> rows = before.rows().page(0, 1_000);
        hubs.machine(EAST).kill();
        doesReplayFail = true;

        hubs.machine(EAST).start();
        doesReplayFail = false;
        hubs.run(10);

        assertThat(((AnswerReply.Found) read(EAST, spoilt.start()))
                        .answer()
                        .rows()
                        .page(0, 1_000))
                .isEqualTo(rows);
        assertIsRefusedUntilFinal(start);
    }

    @Test
    @Slow
    void anOpenWindowWhoseTotalsAFailureHasCostDoesNotRegressAlsoAcrossARestart() {
        begin(totals -> totals);
        long start = beginLongWindow();
        spoilt = new Span(start, start + LONG_MILLIS);
        spoil = totals -> failures.isEmpty() ? new PartialTotals(totals.groups(), List.of()) : totals;
        hubs.run(10);

        assertThat(failures).contains(spoilt);
        assertThat(read(EAST, "long", start)).isInstanceOf(AnswerReply.NotYet.class);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(10);
        assertIsRefusedUntilFinal(start);
    }

    @Test
    void aTableThatCannotSpillStopsTheHubAndCostsNoTotals() {
        begin(totals -> totals);
        long start = beginLongWindow();
        Answer before = ((AnswerReply.Found) read(EAST, "long", start)).answer();
        spoilt = new Span(start, start + LONG_MILLIS);
        spoil = WindowFailureTest::failingToSpill;

        assertThatThrownBy(() -> hubs.run(10)).hasStackTraceContaining("cannot spill");
        spoil = totals -> totals;
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(10);

        assertThat(failures).isEmpty();
        assertThat(((AnswerReply.Found) read(EAST, "long", start)).answer().sites())
                .hasSameSizeAs(before.sites());
    }

    @Test
    void aFailureInShowingOneQuerysOpenAnswersStopsNeitherTheHubNorItsFinals() {
        begin(totals -> totals);
        var reported = new ArrayList<FailureBoundary.Failure>();
        hubs.hub(EAST).failures().listen(reported::add);
        var failing = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                if (!answer.isFinal() && answer.window().equals(spoilt)) {
                    throw new IllegalStateException("a bug in showing");
                }
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return true;
            }
        };
        hubs.hub(EAST)
                .follow(
                        "p90",
                        OptionalLong.empty(),
                        null,
                        failing,
                        hubs.machine(EAST).machine().now());

        hubs.run(30);

        assertThat(reported).extracting(FailureBoundary.Failure::kind).containsExactly(FailureBoundary.Kind.STREAM);
        assertThat(failures).isEmpty();
        assertSameFinals(spoilt.start());
    }

    /** Totals that pass the hub's checks of a frame, and fail when the ledger reads them. */
    private static PartialTotals failingToSpill(PartialTotals totals) {
        return new PartialTotals(totals.groups(), new AbstractList<>() {
            @Override
            public KeyedTotals get(int index) {
                if (StackWalker.getInstance()
                        .walk(frames -> frames.anyMatch(
                                frame -> frame.getClassName().equals("skycube.hub.ledger.WindowTotals")))) {
                    throw new UncheckedIOException("cannot spill", new IOException("no inode is free"));
                }
                return totals.histograms().get(index);
            }

            @Override
            public int size() {
                return totals.histograms().size();
            }
        });
    }

    /** Returns the start of a window of the query "long", which is open, and has all three sites in its answer. */
    private long beginLongWindow() {
        var request = new QueryRequest(
                "long",
                P90,
                LONG_MILLIS,
                LONG_MILLIS,
                5_000,
                false,
                OptionalLong.of(VirtualTimeScheduler.EPOCH),
                "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.run(30);
        assertThat(((AnswerReply.Found) read(EAST, "long", VirtualTimeScheduler.EPOCH))
                        .answer()
                        .sites())
                .hasSize(3);
        return VirtualTimeScheduler.EPOCH;
    }

    private void assertIsRefusedUntilFinal(long start) {
        assertThat(read(EAST, "long", start)).isInstanceOf(AnswerReply.NotYet.class);
        hubs.run(90);
        assertSameFinals("long", start);
    }

    /** The hub stores a bucket so far beyond the last that it seems to be of a group that does not exist. */
    private void beginWithStrayBucket() {
        passesKeysAsChecked = true;
        begin(totals -> {
            if (totals.groups().size() > 0) {
                KeyedTotals histogram = totals.histograms().getLast();
                histogram.set(
                        histogram.row(new GroupKeyBuilder()
                                .encoded(totals.groups().keys(), 0)
                                .integer(1L << 30)),
                        0,
                        1);
            }
            return totals;
        });
    }

    private BlockTotals spoil(ViewShape shape, PartialTotals totals) {
        var named = new BlockTotals.Named(spoil.apply(totals));
        return !passesKeysAsChecked
                ? named
                : BlockTotals.Numbered.of(
                        shape,
                        named.byNumber().stream()
                                .map(t -> new NumberedCells(
                                        t.keys(),
                                        t.size(),
                                        t.numbers(),
                                        t.columns(),
                                        t.size(),
                                        t.keyBytes(),
                                        t.largeSums()))
                                .toList());
    }

    private void begin(UnaryOperator<PartialTotals> how) {
        hubs.put(EAST, "p90", P90);
        hubs.machine(EAST).onWindowFailure((window, _) -> failures.add(window));
        long start = Span.sliceOf(hubs.machine(EAST).machine().now().wall()) + 10_000;
        spoilt = new Span(start, start + 5_000);
        spoil = how;
        victim = hubs.machine(EAST).name();
    }

    private Report change(String hub, Report report) {
        if (!hub.equals(victim)) {
            return report;
        }
        List<Report.Block> blocks = report.blocks().stream()
                .map(block -> block.windows().contains(spoilt)
                        ? new Report.Block(block.windows(), spoil(report.shape(), block.totals()))
                        : block)
                .toList();
        return new Report(
                report.view(),
                report.shape(),
                report.position(),
                report.series(),
                report.slowed(),
                blocks,
                report.statuses());
    }

    private void assertSameFinals(long start) {
        assertSameFinals("p90", start);
    }

    private void assertSameFinals(String query, long start) {
        Answer east = ((AnswerReply.Found) read(EAST, query, start)).answer();
        Answer west = ((AnswerReply.Found) read(WEST, query, start)).answer();
        assertThat(east.isFinal() && west.isFinal()).isTrue();
        assertThat(east.rows().page(0, 1_000))
                .isNotEmpty()
                .isEqualTo(west.rows().page(0, 1_000));
    }

    private AnswerReply read(int at, long start) {
        return read(at, "p90", start);
    }

    private AnswerReply read(int at, String query, long start) {
        return hubs.call(at, (hub, now) -> hub.answer(query, start, null, now));
    }
}
