package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FlowMessage.Full;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.Report;
import skycube.wire.SendThreshold;

final class FrameSchedulerTest {
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());
    private static final Span WINDOW = new Span(0, 60_000);
    private static final Now NOW = new Now(0, 0);

    private final FrameScheduler scheduler = feedOfFlood();
    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private long frames;
    private long framesRead;

    @BeforeEach
    void getTheTailGoing() {
        nextFrameBytes(); // A window that cannot fit begins with a few groups.
        nextFrameBytes(); // Those say little of what the rest cost.
        assertThat(nextFrameBytes()).isGreaterThan(50_000);
    }

    @Test
    void aLongTailWaitsWhileAHubAwaitsRepliesAndThenGoesOn() {
        steer(true);
        assertThat(nextFrameBytes()).isZero();

        steer(false);
        assertThat(nextFrameBytes()).isGreaterThan(50_000);
    }

    @Test
    void whatIsUrgentGoesOnMeanwhileInSmallFrames() {
        steer(true);
        List<GroupKey> names = new SplittableRandom(2)
                .longs(20_000)
                .mapToObj(noise -> new GroupKey(keyOf(noise).toArray()))
                .toList();
        var ask = new Ask(VIEW.id(), WINDOW, false, List.of(), names, List.of());
        scheduler.onOrders(new Orders(FrameChainId.NONE, frames, List.of(), List.of(ask)), NOW);

        assertThat(nextFrameBytes()).isBetween(10_000, 50_000);
    }

    @Test
    void withoutRoomToSpillItLoadsOneLargePastWindowAtATimeHoweverLargeItsHeap() {
        List<Span> owed = List.of(WINDOW, new Span(60_000, 120_000), new Span(120_000, 180_000));
        FrameScheduler cramped = feedOfFloods(owed, new OutboxBudget(512 << 20, () -> 0));
        FrameScheduler withOne = feedOfFlood();

        for (FrameScheduler one : List.of(cramped, withOne)) {
            one.poll(_ -> {}, NOW);
            one.build(0, 250_000, Long.MAX_VALUE, NOW);
        }

        assertThat(cramped.backlogBytes()).isPositive().isLessThan(withOne.backlogBytes() * 3 / 2);
    }

    @ParameterizedTest(name = "{1} with a heap of {0} MB")
    @CsvSource({"64, 1", "160, 2"})
    void withoutRoomToSpillItHoldsOnlyAsManyLargePastWindowsAsItsHeapAllows(long heapMegabytes, int held) {
        List<Span> owed = List.of(WINDOW, new Span(60_000, 120_000), new Span(120_000, 180_000));
        FrameScheduler cramped = feedOfFloods(owed, new OutboxBudget(heapMegabytes << 20, () -> 0));
        IntStream.range(0, 10).forEach(_ -> cramped.poll(_ -> {}, NOW));

        Stream<Span> reported = Stream.generate(() -> cramped.build(framesRead++, 2_500_000, Long.MAX_VALUE, NOW))
                .takeWhile(Optional::isPresent)
                .flatMap(built -> decoder.decode(built.orElseThrow().frame()).reports().stream())
                .flatMap(report -> report.statuses().stream())
                .map(Report.Status::window);

        assertThat(reported.distinct()).hasSize(held);
    }

    @Test
    void aRecentWindowThatTheHubsLackIsCoveredByBoundsWhileASmallDiskHasNoRoomForItsGroups() {
        var recent = new Span(600_000, 660_000);
        FrameScheduler cramped = feedOf(List.of(WINDOW, recent), new OutboxBudget(64 << 20, () -> 0), 0);
        askForAll(cramped, List.of(WINDOW), false);
        askForAll(cramped, List.of(recent), true);

        assertThat(statusesIn(cramped, 3))
                .filteredOn(status -> status.window().equals(recent))
                .singleElement()
                .satisfies(status -> assertThat(status.withheld().totals()).containsExactly(200_000));
    }

    @Test
    void aRecentWindowThatTheHubsLackIsReportedAlthoughOlderTailsHaveTakenAllMemory() {
        var recent = new Span(600_000, 660_000);
        FrameScheduler crowded = feedOf(List.of(WINDOW, recent), OutboxBudget.UNLIMITED, 0);
        askForAll(crowded, List.of(WINDOW), false);
        askForAll(crowded, List.of(recent), true);

        assertThat(statusesIn(crowded, 3)).map(Report.Status::window).contains(recent);
    }

    @Test
    void aLargeWindowWhoseTailTheHubsHaveYetToAskForIsKeptWhileNoOtherNeedsItsRoom() {
        FrameScheduler crowded = feedOf(List.of(WINDOW), OutboxBudget.UNLIMITED, 0);
        var head = new Ask(VIEW.id(), WINDOW, true, List.of(), List.of(), List.of());
        var fullWindow =
                new FlowControl(false, 0, false, Long.MAX_VALUE, Long.MAX_VALUE, List.of(new Full(VIEW.id(), WINDOW)));
        crowded.onOrders(new Orders(FrameChainId.NONE, 0, List.of(), List.of(head)), NOW);
        crowded.poll(_ -> {}, NOW);
        crowded.poll(_ -> {}, NOW);
        crowded.heed(List.of(fullWindow), NOW);
        assertThat(statusesIn(crowded, 1)).singleElement().matches(Report.Status::fresh);

        crowded.poll(_ -> {}, new Now(10_000, 0));
        askForAll(crowded, List.of(WINDOW), false);

        assertThat(statusesIn(crowded, 1)).singleElement().matches(status -> !status.fresh());
    }

    private List<Report.Status> statusesIn(FrameScheduler source, int nextFrames) {
        return Stream.generate(() ->
                        source.build(framesRead++, 250_000, Long.MAX_VALUE, NOW).orElseThrow())
                .limit(nextFrames)
                .flatMap(built -> decoder.decode(built.frame()).reports().stream())
                .flatMap(report -> report.statuses().stream())
                .toList();
    }

    private void steer(boolean awaited) {
        var steer = new Steer(VIEW.id(), WINDOW.length(), List.of(), false, List.of(), List.of(), List.of(), awaited);
        scheduler.onOrders(new Orders(FrameChainId.NONE, frames, List.of(steer), List.of()), NOW);
    }

    private int nextFrameBytes() {
        return scheduler
                .build(frames++, 250_000, Long.MAX_VALUE, NOW)
                .map(built -> built.frame().length)
                .orElse(0);
    }

    /** It has been asked for all of a past window of random names, and has loaded that. */
    private static FrameScheduler feedOfFlood() {
        return feedOfFloods(List.of(WINDOW), OutboxBudget.UNLIMITED);
    }

    private static FrameScheduler feedOfFloods(List<Span> windows, OutboxBudget budget) {
        FrameScheduler scheduler = feedOf(windows, budget, Long.MAX_VALUE);
        askForAll(scheduler, windows, false);
        return scheduler;
    }

    private static FrameScheduler feedOf(List<Span> windows, OutboxBudget budget, long memoryBytes) {
        var random = new SplittableRandom(1);
        PartialTotals flood = PartialTotals.empty(VIEW.shape());
        for (int name = 0; name < 100_000; name++) {
            // With one record each they would cross in a tail, and not in frames.
            flood.groups().set(flood.groups().row(keyOf(random.nextLong())), 0, 2);
        }
        var cube = new SealedCube(windows.stream().collect(Collectors.toMap(window -> window, _ -> flood)));
        var scheduler = new FrameScheduler(
                FeedParts.of(cube, FrameCodec.STANDARD, memoryBytes, budget, Uplink.WORK_TAKES_NO_TIME), NOW);
        var demand = new ViewDemand(VIEW, new WindowSeries(WINDOW.length(), WINDOW.length(), 0), 5_000, true, 0, true);
        scheduler.demand(new TreeMap<>(Map.of(VIEW.id(), List.of(demand))), NOW);
        return scheduler;
    }

    private static void askForAll(FrameScheduler scheduler, List<Span> windows, boolean restart) {
        List<Ask> asks = windows.stream()
                .map(window -> new Ask(VIEW.id(), window, restart, List.of(SendThreshold.OPEN), List.of(), List.of()))
                .toList();
        scheduler.onOrders(new Orders(FrameChainId.NONE, 0, List.of(), asks), NOW);
        scheduler.poll(_ -> {}, NOW); // Begins to load it.
        scheduler.poll(_ -> {}, NOW);
    }

    private static GroupKeyBuilder keyOf(long noise) {
        return new GroupKeyBuilder().text("%016x".formatted(noise));
    }
}
