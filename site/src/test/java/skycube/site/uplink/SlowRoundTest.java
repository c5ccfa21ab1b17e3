package skycube.site.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.wire.FrameCodec;
import skycube.wire.Report;
import skycube.wire.Report.Withheld;

/** A top list over many evenly used domains, at a leader whose rounds have no time left once it has taken the cut. */
final class SlowRoundTest {
    private static final int DOMAINS = 250_000;
    private static final long HEAVY_RECORDS = 1_000;
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());

    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private final List<Report> reports = new ArrayList<>();
    private final EvenCube cube = new EvenCube();
    private long time;
    private long frame;
    private final FrameScheduler scheduler = new FrameScheduler(
            FeedParts.of(cube, FrameCodec.STANDARD, Long.MAX_VALUE, OutboxBudget.UNLIMITED, () -> time), now());

    @BeforeEach
    void reportOneQuickRoundAndOneSlowOne() {
        var demand = new ViewDemand(VIEW, new WindowSeries(60_000, 60_000, 0), 5_000, false, 10, false);
        scheduler.demand(new TreeMap<>(Map.of(VIEW.id(), List.of(demand))), now());
        turn();
        time = 5_000;
        turn();
        time = 10_000;
        cube.cutMillis = 4_000;
        turn();
        turn();
    }

    @Test
    void theReportDoesNotWaitForSmallGroupsToBeMerged() {
        assertThat(reports.getLast().position()).isEqualTo(10_000);
        assertThat(withheld().caps()).as("one record for each increment").containsExactly(2);
        assertThat(withheld().totals()[0] + sentRecords()).isEqualTo(2 * (DOMAINS + HEAVY_RECORDS));
    }

    @Test
    void itStillHasTheHeavyGroups() {
        KeyedTotals sent = reports.getLast().blocks().getFirst().totals().groups();

        assertThat(sent.get(sent.keys().find(new GroupKeyBuilder().text("heavy").toArray()), 0))
                .isEqualTo(HEAVY_RECORDS);
    }

    @Test
    void theCapsBecomeTightOnceTheLeaderHasTime() {
        cube.cutMillis = 0;
        cube.isQuiet = true;
        for (int i = 0; i < 5; i++) {
            turn();
        }

        assertThat(withheld().caps()).containsExactly(1);
        assertThat(withheld().pressed()).isFalse();
        assertThat(withheld().totals()[0] + sentRecords()).isEqualTo(2 * (DOMAINS + HEAVY_RECORDS));
    }

    @Test
    void aSealedWindowIsMergedByTheCubeSoThatItsFinalNeedNotWaitForThat() {
        cube.sealedBefore = 60_000;
        time = 20_000;
        turn();
        turn();
        assertThat(withheld().caps()[0]).isGreaterThan(1);

        scheduler.poll(_ -> {}, now());
        cube.background.remove().run();
        turn();
        turn();

        assertThat(withheld().caps()).containsExactly(1);
        assertThat(withheld().totals()[0] + sentRecords()).isEqualTo(3 * (DOMAINS + HEAVY_RECORDS));
    }

    @Test
    void afterALateRoundTheNextDoesNotWaitForAPassOverThatWindow() {
        cube.sealedBefore = 60_000;
        cube.cutMillis = 6_000;
        time = 20_000;
        turn();
        turn();
        cube.isQuiet = true;
        scheduler.poll(_ -> {}, now());
        cube.background.remove().run();

        turn();
        turn();
        assertThat(withheld().caps()[0]).isGreaterThan(1);

        for (int i = 0; i < 12; i++, time += 1_000) {
            turn();
        }
        assertThat(withheld().caps()).as("although every round is late").containsExactly(1);
    }

    private void turn() {
        scheduler.poll(_ -> {}, now());
        scheduler.build(frame, 2_500_000, 150_000, now()).ifPresent(built -> {
            reports.addAll(decoder.decode(built.frame()).reports());
            frame++;
        });
    }

    private Withheld withheld() {
        return requireNonNull(reports.stream()
                .flatMap(report -> report.statuses().stream())
                .toList()
                .getLast()
                .withheld());
    }

    private long sentRecords() {
        return reports.stream()
                .flatMap(report -> report.blocks().stream())
                .map(block -> block.totals().groups())
                .flatMapToLong(groups -> groups.allRows().stream().mapToLong(row -> groups.get(row, 0)))
                .sum();
    }

    private Now now() {
        return new Now(time, time);
    }

    /** Its log's position is the time. Each cut has one heavy domain, and one record each of many new ones. */
    private final class EvenCube extends SealedCube {
        final Queue<Runnable> background = new ArrayDeque<>();
        long cutMillis;
        long sealedBefore;
        boolean isQuiet;

        EvenCube() {
            super(Map.of());
        }

        @Override
        public long logPosition() {
            return time;
        }

        @Override
        public Cut cut() {
            long position = time;
            PartialTotals increment = PartialTotals.empty(VIEW.shape());
            if (position > 0 && !isQuiet) {
                KeyedTotals groups = increment.groups();
                groups.set(groups.row(new GroupKeyBuilder().text("heavy")), 0, HEAVY_RECORDS);
                for (int domain = 0; domain < DOMAINS; domain++) {
                    groups.set(groups.row(new GroupKeyBuilder().text(domain + "." + position + ".example.com")), 0, 1);
                }
            }
            time += cutMillis;
            return new Cut(position, sealedBefore, Map.of(VIEW.id(), new TreeMap<>(Map.of(0L, increment))));
        }

        @Override
        public CompletableFuture<PartialTotals> runAsLoad(Supplier<PartialTotals> work) {
            return CompletableFuture.supplyAsync(work, background::add);
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span) {
            return CompletableFuture.completedFuture(PartialTotals.empty(view.shape()));
        }
    }
}
