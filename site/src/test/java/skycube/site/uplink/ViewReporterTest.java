package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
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
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.Report;
import skycube.wire.SendThreshold;

final class ViewReporterTest {
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());
    private static final Span FIRST = new Span(0, 60_000);
    private static final Span SECOND = new Span(60_000, 120_000);
    private static final Now NOW = new Now(0, 0);
    private static final long BYTES_PER_SECOND = 50_000;

    private final FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private final WorkTimer timer = new WorkTimer(Uplink.WORK_TAKES_NO_TIME);
    private final List<Integer> frameBytes = new ArrayList<>();

    /** The names that the first window has sent are nearly free in the second, and its new ones come after them. */
    @Test
    void noTopUpHoldsTheLinkForOverASecondAndAHalfWhenAFloodsCheapNamesRunOut() {
        var cube = new SealedCube(Map.of(FIRST, flood(100_000, 100_000), SECOND, flood(200_000, 100_000)));
        var channel = new ViewReporter(cube, VIEW.id(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());

        assertThat(groupsSent(channel, FIRST)).isEqualTo(100_000);
        assertThat(groupsSent(channel, SECOND)).isEqualTo(200_000);

        assertThat(frameBytes).allSatisfy(bytes -> assertThat(bytes).isLessThan((int) (1.5 * BYTES_PER_SECOND)));
    }

    /** A link of 100 Mbit/s would carry them, but both ends take seconds to code so many, and all other views wait. */
    @Test
    void noTopUpHasMoreThanAFramesCellsHoweverCheapTheNamesBeforeThemWere() {
        var cube = new SealedCube(Map.of(FIRST, flood(40_000, 40_000), SECOND, flood(160_000, 40_000)));
        var channel = new ViewReporter(cube, VIEW.id(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        groupsSent(channel, FIRST);
        WindowOutbox outbox = loaded(channel, SECOND);
        channel.topUp(List.of(outbox), 100_000, new FrameDraft(encoder, timer, 0, 100_000, 12_000_000), NOW);
        int before = outbox.withheldGroups();

        channel.topUp(List.of(outbox), 1_000_000, new FrameDraft(encoder, timer, 1, 1_000_000, 12_000_000), NOW);

        assertThat(before - outbox.withheldGroups()).isEqualTo(FrameDraft.MAX_CELLS);
    }

    /** A hub takes each group that a report names for exact. */
    @Test
    void aRefreshInWhoseSecondSliceAFloodShowsNamesNoGroupInPart() {
        var channel = new ViewReporter(
                new SealedCube(Map.of(FIRST, flood(0, 0))),
                VIEW.id(),
                VIEW,
                Schema.CDN,
                OutboxBudget.UNLIMITED.newPool());
        channel.demand(List.of(new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 5_000, true, 0, true)), 0);
        var slices = new TreeMap<>(Map.of(0L, flood(35_000, 0), 5_000L, flood(1, 0)));
        IntStream.range(0, 35_000)
                .forEach(name -> slices.get(5_000L)
                        .groups()
                        .set(slices.get(5_000L).groups().row(new GroupKeyBuilder().text("n" + name)), 0, 1));
        var reports = new ArrayList<Report>();

        for (int frame = 0; frame < 2; frame++) {
            var cut = new Cube.Cut(frame, 0, Map.of(VIEW.id(), slices));
            channel.onCut(cut);
            channel.refresh(cut, 0, 5_000_000, new FrameDraft(encoder, timer, frame, 5_000_000, 5_000_000), NOW);
            channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, NOW);
            reports.addAll(decoder.decode(encoder.finish()).reports());
        }

        PartialTotals sent = PartialTotals.empty(VIEW.shape());
        reports.getLast().blocks().forEach(block -> sent.addAll(block.totals()));
        int inBothSlices = sent.groups().row(slices.get(0L).groups().keys(), 0);
        assertThat(reports.getLast().statuses().getFirst().withheld()).isNotNull();
        assertThat(sent.groups().get(inBothSlices, 0)).isIn(0L, 2L);
    }

    @Test
    void aWindowThatIsLoadedAgainForANewChainHasItsLateCountInItsFirstReport() {
        var cube = new SealedCube(Map.of(FIRST, flood(10, 0))) {
            @Override
            public long late(Span span) {
                return 7;
            }
        };
        var channel = new ViewReporter(cube, VIEW.id(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        channel.demand(List.of(new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 5_000, true, 0, true)), 0);
        var cut = new Cube.Cut(1, 0, Map.of(VIEW.id(), new TreeMap<>()));
        channel.onCut(cut);

        channel.startOver(cut, () -> true, NOW);
        channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, NOW);
        channel.topUp(List.of(), 50_000, new FrameDraft(encoder, timer, 0, 50_000, 50_000), NOW);

        assertThat(decoder.decode(encoder.finish()).reports().getFirst().statuses())
                .extracting(Report.Status::late)
                .containsExactly(7L);
    }

    @Test
    void aSealThatLeapsByDaysMakesNoOutboxForTheWindowsInBetween() {
        var channel = new ViewReporter(
                new SealedCube(Map.of(FIRST, flood(0, 0))),
                VIEW.id(),
                VIEW,
                Schema.CDN,
                OutboxBudget.UNLIMITED.newPool());
        channel.demand(List.of(new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 5_000, true, 0, true)), 0);

        for (long sealedBefore : new long[] {0, Duration.ofDays(3).toMillis()}) {
            var draft = new FrameDraft(encoder, timer, 0, BYTES_PER_SECOND, BYTES_PER_SECOND);
            channel.refresh(new Cube.Cut(1, sealedBefore, Map.of()), 0, BYTES_PER_SECOND, draft, NOW);
        }

        assertThat(channel.windows().outboxes().all()).isEmpty();
        assertThat(channel.windows().follower().lacksSeries(Duration.ofDays(3).toMillis()))
                .isFalse();
    }

    @Test
    void aViewThatWithholdsManyGroupsKeepsItsRefreshWhileThatTakesLittleTime() {
        var channel = new ViewReporter(
                new SealedCube(Map.of(FIRST, flood(0, 0))),
                VIEW.id(),
                VIEW,
                Schema.CDN,
                OutboxBudget.UNLIMITED.newPool());
        channel.demand(List.of(new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 1_000, false, 10, false)), 0);

        for (int second = 0; second < 4; second++) {
            var now = new Now(1_000L * second, 4_850 + 1_000L * second);
            var increments = new TreeMap<>(Map.of(0L, flood(second == 1 ? 250_000 : 100, 0)));
            var cut = new Cube.Cut(second, 0, Map.of(VIEW.id(), increments));
            assertThat(channel.isDue(now)).isTrue();
            channel.onCut(cut);
            channel.refresh(cut, now.elapsed(), 50_000, new FrameDraft(encoder, timer, second, 50_000, 50_000), now);
            channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, now);
        }

        assertThat(channel.windows()
                        .outboxes()
                        .open()
                        .mapToLong(WindowOutbox::withheldGroups)
                        .sum())
                .isGreaterThan(200_000);
    }

    /** Any longer wait would give the next cut more to work out, so that the view might never catch up. */
    @Test
    void aViewThatIsBehindIsNotReportedAndAsksForACutAsSoonAsItIsIdle() {
        var isBusy = new AtomicBoolean();
        var cube = new SealedCube(Map.of(FIRST, flood(0, 0))) {
            @Override
            public boolean isCatchingUp(long view) {
                return isBusy.get();
            }
        };
        var channel = new ViewReporter(cube, VIEW.id(), VIEW, Schema.CDN, OutboxBudget.UNLIMITED.newPool());
        channel.demand(List.of(new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 1_000, false, 10, false)), 0);

        for (int cut = 0; cut < 20; cut++) {
            isBusy.set(true);
            channel.onCut(new Cube.Cut(cut, 0, Map.of(VIEW.id(), new TreeMap<>()), Set.of(VIEW.id())));
            assertThat(channel.isInCut() || channel.isDue(NOW)).isFalse();
            isBusy.set(false);
            assertThat(channel.isDue(NOW)).isTrue();
        }
    }

    /** Asks for the whole window. */
    private static WindowOutbox loaded(ViewReporter channel, Span window) {
        var ask = new Ask(VIEW.id(), window, false, List.of(SendThreshold.OPEN), List.of(), List.of());
        channel.windows().onAsk(ask, 0, SECOND.end(), NOW);
        channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, NOW); // Begins to load it.
        channel.poll(WindowAskHandler.Room.FOR_ANY, _ -> {}, NOW);
        return List.copyOf(channel.windows().outboxes().all()).getLast();
    }

    /** Tops the window up in frames that are meant to take half a second. */
    private long groupsSent(ViewReporter channel, Span window) {
        WindowOutbox outbox = loaded(channel, window);
        long groups = 0;
        while (channel.backlogBytes(outbox) > 0) {
            var draft = new FrameDraft(encoder, timer, frameBytes.size(), BYTES_PER_SECOND / 2, BYTES_PER_SECOND);
            channel.topUp(List.of(outbox), draft.room(), draft, NOW);
            byte[] frame = encoder.finish();
            frameBytes.add(frame.length);
            groups += decoder.decode(frame).reports().stream()
                    .flatMap(report -> report.blocks().stream())
                    .mapToLong(block -> block.totals().groups().size())
                    .sum();
        }
        return groups;
    }

    /** The first so many of one series of random names. Those that are older have two records, and the rest one. */
    private static PartialTotals flood(int names, int older) {
        var random = new SplittableRandom(1);
        PartialTotals flood = PartialTotals.empty(VIEW.shape());
        for (int name = 0; name < names; name++) {
            var key = new GroupKeyBuilder().text("%010x.example.com".formatted(random.nextLong(1L << 40)));
            flood.groups().set(flood.groups().row(key), 0, name < older ? 2 : 1);
        }
        return flood;
    }
}
