package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.cube.Column.Time.BOOKED;
import static skycube.site.views.Rig.START;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.RecordListingSpec;
import skycube.cube.RecordListingSpec.ByColumn;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;

/** What a search for log lines reads, and what it leaves alone. Each slice has 20 records, at its very start. */
class RecordListerTest {
    private static final Span SPAN = new Span(START, START + 20 * Span.SLICE_MILLIS);

    private final Rig rig = new Rig(Rig.plain().withLimits(16 << 20, 3));

    RecordListerTest() {
        rig.fillSlices(20, new Draws(new SplittableRandom(1)));
    }

    @Test
    void theNewestLinesAreFoundWithoutReadingTheOlderSlices() {
        PartialTotals lines = load(lines(Filter.all(), 30, new ByColumn(BOOKED, true)), SPAN);

        assertThat(timesOf(lines)).hasSize(30).containsOnly(SPAN.end() - 5_000, SPAN.end() - 10_000);
        assertThat(rig.scannedSlices()).isEqualTo(2);
    }

    @Test
    void slicesThatALimitOnTheTimeRulesOutAreNotRead() {
        var twoSlices = new Filter.Between(BOOKED, START + 10_000, START + 19_999);

        PartialTotals lines = load(lines(twoSlices, 100, new ByColumn(Draws.column("path"), false)), SPAN);

        assertThat(timesOf(lines)).hasSize(40);
        assertThat(rig.scannedSlices()).isEqualTo(2);
    }

    @Test
    void itsViewIsNeverTotalledAsRecordsComeAndLeavesNoPanes() {
        View view = lines(Filter.all(), 5);
        rig.cube.keepFor(List.of(demand(view, "")));

        assertThat(timesOf(load(view, SPAN))).hasSize(5).containsOnly(START);
        assertThat(rig.cube.stats().views()).isZero();
        assertThat(rig.cube.stats().paneBytes()).isZero();
    }

    @Test
    void linesThatOutgrowAQuestionsMemoryAreRefused() {
        var batch = new BatchBuilder(Schema.CDN);
        for (int line = 0; line < 1_000; line++) {
            batch.add(SPAN.end(), "a.example", "/" + "x".repeat(10_000), 200, 1, 1);
        }
        rig.add(batch.build());

        assertThatThrownBy(() -> load(lines(Filter.all(), 1_000), new Span(SPAN.end(), SPAN.end() + 5_000)))
                .hasCauseInstanceOf(TooCostlyException.class)
                .hasMessageContaining("lower the LIMIT");
    }

    @Test
    void aSpanWhoseRecordsHaveExpiredIsNotTakenForEmpty() {
        rig.seal(SPAN.end() + 60_000, START + 60_000);

        assertThatThrownBy(() -> load(lines(Filter.all(), 5), SPAN)).hasCauseInstanceOf(ExpiredException.class);
    }

    @Test
    void aTokensSearchesWaitForEachOtherButHoldUpNoOtherTokens() {
        List<View> slow = List.of(lines(Filter.all(), 1), lines(Filter.all(), 2), lines(Filter.all(), 3));
        View other = lines(Filter.all(), 4);
        rig.cube.keepFor(Stream.concat(
                        slow.stream().map(view -> demand(view, "rival")), Stream.of(demand(other, "shop")))
                .toList());
        rig.runTasks();
        rig.cube.cut();
        rig.runTasks();

        var ended = new ArrayList<Integer>();
        Consumer<View> search = view -> {
            var _ = rig.cube
                    .load(view, SPAN)
                    .thenAccept(found -> ended.add(timesOf(found).size()));
        };

        slow.forEach(search);
        assertThat(rig.tasks).as("threads").hasSize(1);
        search.accept(other);
        assertThat(rig.tasks).as("threads").hasSize(2);
        rig.runTasks();

        assertThat(ended).containsExactly(1, 4, 2, 3);
    }

    private static ViewDemand demand(View view, String owner) {
        return new ViewDemand(view, WindowSeries.once(SPAN), 1_000, true, 0, true).askedBy(owner);
    }

    private PartialTotals load(View view, Span span) {
        rig.runTasks();
        rig.cube.cut();
        return rig.await(rig.cube.load(view, span));
    }

    private static View lines(Filter filter, int limit, RecordListingSpec.Sort... order) {
        List<Column> keys = Stream.concat(RecordListingSpec.TIES.stream(), Stream.of(Draws.column("path")))
                .toList();
        return new View(
                filter,
                keys,
                List.of(View.Measure.RECORDS),
                List.of(),
                new RecordListingSpec(limit, List.of(), List.of(order)));
    }

    private static List<Long> timesOf(PartialTotals lines) {
        return IntStream.range(0, lines.groups().size())
                .mapToObj(row -> GroupKeyBuilder.integerAt(lines.groups().keys().get(row), 0))
                .toList();
    }
}
