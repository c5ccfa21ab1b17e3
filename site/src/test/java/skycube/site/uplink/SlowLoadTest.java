package skycube.site.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
import skycube.cube.aggregate.EncodedTotals;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.Report;
import skycube.wire.Report.Status;

/** A new leader of a flooded site, whose windows take as long to load as the test likes. Five of them are open. */
final class SlowLoadTest {
    private static final long MINUTE = 60_000;
    private static final long SEALED = 5 * MINUTE;
    private static final Span ENDED = new Span(0, SEALED);
    private static final Span OPEN = new Span(MINUTE, SEALED + MINUTE);
    private static final long LOADED_RECORDS = 1_000;
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());

    private FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private final List<Report> reports = new ArrayList<>();
    private final Map<Span, CompletableFuture<PartialTotals>> loads = new TreeMap<>();
    private long time;
    private long frame;
    private int floodGroups;
    private final FrameScheduler scheduler = new FrameScheduler(
            FeedParts.of(new SlowCube(), FrameCodec.STANDARD, Long.MAX_VALUE, OutboxBudget.UNLIMITED, () -> time),
            now());

    @BeforeEach
    void follow() {
        demand(new WindowSeries(5 * MINUTE, MINUTE, 0));
        runUntil(2_000);
    }

    @Test
    void anOpenWindowIsReportedByBoundsUntilItHasLoaded() {
        assertThat(withheldRecords(OPEN)).isEqualTo(LOADED_RECORDS);

        runUntil(6_000);
        assertThat(withheldRecords(OPEN)).isEqualTo(LOADED_RECORDS + 1);
        assertThat(requireNonNull(statusOf(OPEN).withheld()).caps()).containsExactly(LOADED_RECORDS + 1);
        assertThat(reports)
                .as("a group in a block would pass for exact")
                .allMatch(one -> one.blocks().isEmpty());

        requireNonNull(loads.get(OPEN)).complete(records(LOADED_RECORDS));
        runUntil(6_100);
        assertThat(statusOf(OPEN).withheld()).isNull();
        assertThat(reports.getLast().blocks().getFirst().totals().groups().get(0, 0))
                .isEqualTo(LOADED_RECORDS + 1);
    }

    @Test
    void aFloodThatCameDuringTheLoadIsMergedOnlyWhenThereIsNothingToSend() {
        scheduler.demand(new TreeMap<>(), now());
        demand(WindowSeries.once(OPEN)); // Sliding windows merge it during the load.
        runUntil(2_100);
        floodGroups = 250_000;
        runUntil(6_000);

        requireNonNull(loads.get(OPEN)).complete(records(1));
        runUntil(6_050);
        assertThat(requireNonNull(statusOf(OPEN).withheld()).pressed()).isTrue();

        runUntil(6_500);
        assertThat(requireNonNull(statusOf(OPEN).withheld()).pressed()).isFalse();
        assertThat(withheldRecords(OPEN)).isEqualTo(floodGroups + 2);
    }

    @Test
    void aSlidingWindowCountsSuchAFloodOnceAndEndsWithNarrowCaps() {
        floodGroups = 250_000;
        runUntil(6_000);
        assertThat(withheldRecords(OPEN)).isEqualTo(LOADED_RECORDS + floodGroups + 1);

        requireNonNull(loads.get(OPEN)).complete(records(1));
        runUntil(6_500);
        assertThat(requireNonNull(statusOf(OPEN).withheld()).pressed()).isFalse();
        assertThat(withheldRecords(OPEN)).isEqualTo(floodGroups + 2);
    }

    @Test
    void aSlidingWindowCountsSuchAFloodOnceAndDoesNotStayPressed() {
        floodGroups = 250_000;
        runUntil(6_000);

        requireNonNull(loads.get(OPEN)).complete(records(1));
        runUntil(6_500);

        assertThat(requireNonNull(statusOf(OPEN).withheld()).pressed()).isFalse();
        assertThat(withheldRecords(OPEN)).isEqualTo(floodGroups + 2);
    }

    @Test
    void aWindowIsAlsoReportedByBoundsIfItEndedBetweenTwoLeaders() {
        var ask = new Ask(VIEW.id(), ENDED, true, List.of(), List.of(), List.of());
        scheduler.onOrders(new Orders(FrameChainId.NONE, frame, List.of(), List.of(ask)), now());
        runUntil(4_000);
        assertThat(withheldRecords(ENDED)).isEqualTo(LOADED_RECORDS);

        requireNonNull(loads.get(ENDED)).complete(records(LOADED_RECORDS));
        runUntil(4_100);
        assertThat(statusOf(ENDED).withheld()).isNull();
    }

    @Test
    void thatOneWaitsNeitherForTheOpenWindowsNorAsLongAsThey() {
        scheduler.startOver();
        decoder = FrameCodec.STANDARD.decoder();
        runUntil(2_100);

        var ask = new Ask(VIEW.id(), ENDED, true, List.of(), List.of(), List.of());
        scheduler.onOrders(new Orders(FrameChainId.NONE, frame, List.of(), List.of(ask)), now());
        runUntil(2_800);

        assertThat(withheldRecords(ENDED)).isEqualTo(LOADED_RECORDS);
    }

    @Test
    void aWindowWhoseLoadThenFailsDoesNotPassForEmpty() {
        requireNonNull(loads.get(OPEN)).completeExceptionally(new IllegalStateException("no room"));
        runUntil(12_000);

        assertThat(withheldRecords(OPEN)).isGreaterThanOrEqualTo(LOADED_RECORDS);
        assertThat(reports).allMatch(one -> one.blocks().isEmpty());
    }

    private void demand(WindowSeries series) {
        var demand = new ViewDemand(VIEW, series, 5_000, true, 0, true);
        scheduler.demand(new TreeMap<>(Map.of(VIEW.id(), List.of(demand))), now());
    }

    private void runUntil(long end) {
        for (; time < end; time += 50) {
            scheduler.poll(_ -> {}, now());
            scheduler.build(frame, 2_500_000, 150_000, now()).ifPresent(built -> {
                reports.addAll(decoder.decode(built.frame()).reports());
                frame++;
            });
        }
    }

    private long withheldRecords(Span window) {
        return requireNonNull(statusOf(window).withheld()).totals()[0];
    }

    private Status statusOf(Span window) {
        List<Status> all = reports.stream()
                .flatMap(report -> report.statuses().stream())
                .filter(status -> status.window().equals(window))
                .toList();
        assertThat(all).as("the window's statuses").isNotEmpty();
        return all.getLast();
    }

    private Now now() {
        return new Now(time, SEALED + time);
    }

    private static PartialTotals records(long count) {
        PartialTotals totals = PartialTotals.empty(VIEW.shape());
        totals.groups().set(totals.groups().row(new GroupKeyBuilder().text("example.com")), 0, count);
        return totals;
    }

    /** Each cut brings one record, and those of the flood. */
    private final class SlowCube extends SealedCube {
        SlowCube() {
            super(Map.of());
        }

        @Override
        public Cut cut() {
            PartialTotals increment = records(1);
            for (int group = 0; group < floodGroups; group++) {
                increment
                        .groups()
                        .set(increment.groups().row(new GroupKeyBuilder().text(group + ".example.com")), 0, 1);
            }
            return new Cut(time, SEALED, Map.of(VIEW.id(), new TreeMap<>(Map.of(SEALED, increment))));
        }

        @Override
        public long[] openSlices() {
            return new long[] {SEALED};
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
            // The open window has all its records in its first slide.
            boolean isSlide = span.length() == MINUTE;
            if (isSlide && span.start() != OPEN.start()) {
                return CompletableFuture.completedFuture(PartialTotals.empty(VIEW.shape()));
            }
            var bounds = new EncodedTotals.Bounds(new long[] {LOADED_RECORDS}, new long[] {LOADED_RECORDS});
            overflow.onLarge(() -> CompletableFuture.completedFuture(List.of(bounds)));
            var load = new CompletableFuture<PartialTotals>();
            var _ = loads.put(isSlide ? OPEN : span, load);
            return load;
        }
    }
}
