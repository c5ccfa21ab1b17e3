package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.RangeSplit;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.RetentionHorizon;
import skycube.site.RollUpCopySource;
import skycube.site.log.state.MemoryRecords;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.Report;

class WindowAskHandlerTest {
    private static final long MINUTE = RetentionHorizon.MINUTE_MILLIS;
    private static final long START = 1_800_000_000_000L;
    private static final long SEALED = START + 10 * MINUTE;
    private static final long KEPT_FROM = START + 8 * MINUTE;
    private static final Column PATH = Schema.CDN.column("path").orElseThrow();
    private static final View VIEW = new View(Filter.all(), List.of(PATH), List.of(View.Measure.RECORDS), List.of());

    private final MemoryRecords records = new MemoryRecords();
    private final List<RollUpCopySource> peers = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();

    @Test
    void aSeriesThatReachesIntoExpiredTimeBeginsLaterAndLeavesTheOthersAlone() {
        var minutes = new WindowSeries(MINUTE, MINUTE, SEALED);
        var hours = new WindowSeries(60 * MINUTE, MINUTE, START + 5 * MINUTE);
        var windows =
                new WindowAskHandler(cubeWithExpiredRecords(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        windows.demand(List.of(demand(minutes), demand(hours)));
        var gone = new ArrayList<Span>();

        windows.follower().follow(SEALED, new Now(0, SEALED));
        runTasks();
        windows.poll(WindowAskHandler.Room.FOR_ANY, gone::add, new Now(0, 0));

        assertThat(windows.follower().readySeries())
                .containsExactly(new WindowSeries(60 * MINUTE, MINUTE, KEPT_FROM), minutes);
        assertThat(windows.follower().lacksSeries(SEALED)).isFalse();
        assertThat(gone).map(Span::start).containsExactly(START + 5 * MINUTE, START + 6 * MINUTE, START + 7 * MINUTE);
        assertThat(windows.follower().containing(SEALED))
                .allMatch(outbox -> outbox.window().start() >= KEPT_FROM);
    }

    @Test
    void anOpenWindowWhoseTotalsAreAtANodeOutOfReachIsLoadedAgainLater() {
        var hours = new WindowSeries(60 * MINUTE, 60 * MINUTE, START);
        peers.add((_, _, _) -> {
            throw new IOException("the node is down");
        });
        var windows = new WindowAskHandler(
                cubeWith(new RetentionHorizon(START, KEPT_FROM, 0, 0, 0, START, 0)),
                VIEW,
                Schema.CDN,
                OutboxBudget.UNLIMITED.newPool());
        var minutes = new WindowSeries(MINUTE, MINUTE, SEALED);
        windows.demand(List.of(demand(hours), demand(minutes)));
        followAndLoad(windows, 0);
        WindowOutbox minute = windows.follower().containing(SEALED).getLast();

        followAndLoad(windows, MINUTE);
        assertThat(windows.follower().containing(SEALED))
                .as("the view's other window does not start over meanwhile")
                .containsExactly(minute);

        peers.clear();
        followAndLoad(windows, 2 * MINUTE);
        windows.follower().follow(SEALED, new Now(0, SEALED));

        assertThat(windows.follower().containing(SEALED))
                .map(WindowOutbox::window)
                .containsExactly(minutes.window(SEALED), hours.window(START));
    }

    private void followAndLoad(WindowAskHandler windows, long elapsed) {
        var now = new Now(elapsed, SEALED);
        for (int turn = 0; turn < 2; turn++) {
            windows.follower().follow(SEALED, now);
            runTasks();
            windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> fail("the other node may have its totals"), now);
        }
    }

    @Test
    void aDemandWithAnEndIsFollowedUntilItsLastWindowHasBeenReportedAsSealed() {
        var sliding = new WindowSeries(2 * MINUTE, MINUTE, SEALED);
        var windows =
                new WindowAskHandler(cubeWithExpiredRecords(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        windows.demand(List.of(new ViewDemand(1, VIEW, sliding, SEALED + MINUTE, 5_000, true, 0, true)));
        windows.follower().follow(SEALED, new Now(0, SEALED));
        windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, new Now(0, 0));

        records.seal(2, SEALED + 2 * MINUTE, new RetentionHorizon(START, KEPT_FROM, 0, 0, 0));
        windows.follower().follow(SEALED + 2 * MINUTE, new Now(0, SEALED + 2 * MINUTE));
        windows.follower().seal(SEALED + 2 * MINUTE);
        assertThat(windows.follower().readySeries()).containsExactly(sliding);

        windows.follower().follow(SEALED + 2 * MINUTE, new Now(0, SEALED + 2 * MINUTE));
        windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, new Now(0, 0));
        assertThat(windows.follower().readySeries()).isEmpty();
        assertThat(windows.follower().lacksSeries(SEALED + 2 * MINUTE)).isFalse();
    }

    @Test
    void aWindowWhoseRecordsExpireBetweenItsLoadAndItsSplitIsGone() {
        var window = new Span(KEPT_FROM + 5_000, KEPT_FROM + MINUTE);
        var latency = new View.Distribution(Schema.CDN.column("latency_us").orElseThrow(), Filter.all());
        var view = new View(Filter.all(), List.of(), List.of(View.Measure.RECORDS), List.of(latency));
        var windows =
                new WindowAskHandler(cubeWithExpiredRecords(), view, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        var gone = new ArrayList<Span>();
        var now = new Now(0, 0);
        windows.onAsk(new Ask(view.id(), window, true, List.of(), List.of(), List.of()), 0, SEALED, now);
        windows.poll(WindowAskHandler.Room.FOR_ANY, gone::add, now);
        runTasks();
        windows.poll(WindowAskHandler.Room.FOR_ANY, gone::add, now);
        assertThat(gone).isEmpty();

        records.seal(2, SEALED + MINUTE, new RetentionHorizon(START, KEPT_FROM + MINUTE, 0, 0, 0));
        var range = new DistributionValueRange(0, new GroupKey(new byte[0]), 0, 9);
        windows.onAsk(new Ask(view.id(), window, false, List.of(), List.of(), List.of(range)), 1, SEALED, now);
        runTasks();
        windows.poll(WindowAskHandler.Room.FOR_ANY, gone::add, now);

        assertThat(gone).containsExactly(window);
    }

    @Test
    void anAskThatIsRepeatedWhileItsSplitRunsBeginsNoOther() {
        var window = new Span(START, START + MINUTE);
        var latency = new View.Distribution(Schema.CDN.column("latency_us").orElseThrow(), Filter.all());
        var view = new View(Filter.all(), List.of(), List.of(View.Measure.RECORDS), List.of(latency));
        var begun = new ArrayList<DistributionValueRange>();
        var result = new CompletableFuture<List<RangeSplit>>();
        var cube = new SealedCube(Map.of(window, PartialTotals.empty(view.shape()))) {
            @Override
            public CompletableFuture<List<RangeSplit>> split(View of, Span span, List<DistributionValueRange> ranges) {
                begun.addAll(ranges);
                return result;
            }
        };
        var windows = new WindowAskHandler(cube, view, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        Consumer<List<DistributionValueRange>> ask = ranges -> {
            windows.onAsk(new Ask(view.id(), window, false, List.of(), List.of(), ranges), 0, SEALED, new Now(0, 0));
            windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, new Now(0, 0));
        };
        var low = new DistributionValueRange(0, new GroupKey(new byte[0]), 0, 9);
        var high = new DistributionValueRange(0, new GroupKey(new byte[0]), 10, 19);

        ask.accept(List.of(low));
        ask.accept(List.of(low));
        ask.accept(List.of(low, high));
        assertThat(begun).containsExactly(low, high);

        result.completeExceptionally(new IOException("the disk has failed"));
        windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, new Now(0, 0));
        ask.accept(List.of(low));
        assertThat(begun).as("one that has failed is begun again").containsExactly(low, high, low);
    }

    @Test
    void aNewLeaderWithoutRoomForItsOverlappingWindowsLoadsOnlyBoundsOnThem() {
        for (int slice = 0; slice < 12; slice++) {
            records.add(new PositionedBatch(1, START, floodAt(SEALED - MINUTE + 5_000 * slice)));
        }
        var sliding = new WindowSeries(2 * MINUTE, 5_000, SEALED - MINUTE - 5_000);
        var windows =
                new WindowAskHandler(cubeWithExpiredRecords(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        windows.demand(List.of(demand(sliding)));
        windows.outboxes().limitLoads(true, 1 << 20);

        windows.follower().follow(SEALED, new Now(0, SEALED));
        runTasks();
        windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, new Now(0, 0));

        assertThat(windows.follower().readySeries()).containsExactly(sliding);
        assertThat(windows.outboxes()
                        .overlapping()
                        .mapToLong(WindowOutbox::memoryBytes)
                        .sum())
                .isLessThan(1 << 20);
        WindowOutbox oldest = windows.outboxes().overlapping().findFirst().orElseThrow();
        Report.Withheld bounds =
                oldest.drain(1_000, true, 0, new ArrayList<>(), new Now(0, 0)).withheld();
        assertThat(bounds.totals()).containsExactly(12 * 1_001);
        assertThat(bounds.caps()[0])
                .as("the count of the path that every slice has")
                .isGreaterThanOrEqualTo(12);
    }

    @Test
    void duringAHoldANewChainReportsThePresentWindowBeforeItLoadsTheOldOnes() {
        var minutes = new WindowSeries(MINUTE, MINUTE, SEALED);
        var now = new Now(0, SEALED + 15 * MINUTE - 10_000);
        WindowAskHandler windows = heldFor(15, minutes);

        followAndLoad(windows, now);
        assertThat(windows.follower().readySeries()).containsExactly(minutes.startingFrom(SEALED + 14 * MINUTE));
        assertThat(windows.outboxes().all()).hasSize(1);

        followAndLoad(windows, now);
        assertThat(windows.follower().readySeries()).containsExactly(minutes);
        assertThat(windows.outboxes().all()).hasSize(15);
    }

    @Test
    void theEndOfAHoldKeepsItsWindowsButALeapOverEmptyTimeIsLeftToTheHubs() {
        var minutes = new WindowSeries(MINUTE, MINUTE, SEALED);
        WindowAskHandler windows = heldFor(15, minutes);
        followAndLoad(windows, new Now(0, SEALED));

        windows.follower().unfollowIfSealHasLeapt(SEALED + 15 * MINUTE);
        assertThat(windows.outboxes().all()).hasSize(15);

        windows.follower().unfollowIfSealHasLeapt(SEALED + 27 * MINUTE);
        assertThat(windows.follower().readySeries()).isEmpty();
    }

    @Test
    void oldWindowsThatAreStillLoadingWhenTheHoldEndsAreLeftToTheHubs() {
        var minutes = new WindowSeries(MINUTE, MINUTE, SEALED);
        var now = new Now(0, SEALED + 15 * MINUTE - 10_000);
        WindowAskHandler windows = heldFor(15, minutes);
        followAndLoad(windows, now);
        windows.follower().follow(SEALED, now);
        assertThat(windows.outboxes().isLoading()).isTrue();

        windows.follower().follow(SEALED + 14 * MINUTE, now);

        assertThat(windows.outboxes().isLoading()).isFalse();
        assertThat(windows.outboxes().all())
                .map(WindowOutbox::window)
                .containsExactly(minutes.window(SEALED + 14 * MINUTE));
    }

    @Test
    void theOldWindowsOfAHeldFloodKeepOnlyBoundsHoweverLargeTheDiskAndThePresentOneKeepsItsGroups() {
        var now = new Now(0, SEALED + 15 * MINUTE - 10_000);
        ViewReporter channel = channelHeldFor(15, new WindowSeries(MINUTE, MINUTE, SEALED));
        followAndLoad(channel.windows(), now);
        followAndLoad(channel.windows(), now);

        new OutboxBudget(1 << 19, () -> 1L << 40).enforce(List.of(channel));

        assertThat(channel.windows().outboxes().all())
                .hasSize(15)
                .allMatch(outbox -> outbox.isSummarized() == (outbox.window().end() < SEALED + 15 * MINUTE));
    }

    private WindowAskHandler heldFor(int minutes, WindowSeries series) {
        return channelHeldFor(minutes, series).windows();
    }

    /** A view whose cube has records in each of so many open minutes. */
    private ViewReporter channelHeldFor(int minutes, WindowSeries series) {
        for (int minute = 0; minute < minutes; minute++) {
            records.add(new PositionedBatch(1, SEALED, floodAt(SEALED + minute * MINUTE + 45_000)));
        }
        SiteCube cube = cubeWithExpiredRecords();
        cube.keep(Set.of(VIEW));
        runTasks();
        cube.cut();
        var channel = new ViewReporter(cube, VIEW.id(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        channel.windows().demand(List.of(demand(series)));
        return channel;
    }

    private void followAndLoad(WindowAskHandler windows, Now now) {
        windows.follower().follow(SEALED, now);
        runTasks();
        windows.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, now);
    }

    private static Batch floodAt(long time) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(time, "a.example", "/", 200, 1, 1);
        for (int name = 0; name < 1_000; name++) {
            builder.add(time, "a.example", "/%d/%080d".formatted(time, name), 404, 1, 1);
        }
        return builder.build();
    }

    private SiteCube cubeWithExpiredRecords() {
        return cubeWith(new RetentionHorizon(START, KEPT_FROM, 0, 0, 0));
    }

    private SiteCube cubeWith(RetentionHorizon horizon) {
        records.seal(1, SEALED, horizon);
        var cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN,
                new SiteLocation("fra", "europe"),
                () -> records,
                () -> peers,
                new MemoryPaneStore(),
                tasks::add,
                CubeSettings.defaults()));
        cube.onReset(1, SEALED);
        cube.cut();
        return cube;
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
    }

    private static ViewDemand demand(WindowSeries series) {
        return new ViewDemand(VIEW, series, 5_000, true, 0, true);
    }
}
