package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.SendThreshold;

/**
 * A starved leader on a free link takes 600 ms for each report. It has three views, and every 20 s the hubs ask each for one more sealed
 * window. With the refreshes, that is work for under half of its time.
 */
final class LongTurnsBacklogTest {
    private static final int VIEWS = 3;
    private static final long WINDOW_MILLIS = 20_000;
    private static final int WINDOWS = 15;
    private static final long SEALED_BEFORE = 2 * WINDOWS * WINDOW_MILLIS;
    private static final View VIEW = new View(
            Filter.all(), List.of(Schema.CDN.column("domain").orElseThrow()), List.of(View.Measure.RECORDS), List.of());

    private final FrameCodec.Decoder decoder = FrameCodec.STANDARD.decoder();
    private int domains = 3_000;
    private long reportMillis = 600;
    private long bytesPerSecond = 2_500_000;
    private boolean isAwaited;
    private long time;
    private long frames;
    private long groupsSent;
    private final FrameScheduler scheduler = new FrameScheduler(
            FeedParts.of(
                    new QuietCube(),
                    new SlowCodec(_ -> time += reportMillis),
                    Long.MAX_VALUE,
                    OutboxBudget.UNLIMITED,
                    () -> time),
            now());

    @Test
    void theBacklogStaysLevelWhileTurnsAreShort() {
        assertThat(windowsOwedAfterTurnsOf(40)).isLessThanOrEqualTo(2 * VIEWS);
    }

    @Test
    void theBacklogStaysLevelWhileTurnsTakeSeconds() {
        assertThat(windowsOwedAfterTurnsOf(2_500)).as("windows owed").isLessThanOrEqualTo(2 * VIEWS);
    }

    @Test
    void theBacklogStaysLevelWhileAHubAwaitsRepliesAllTheTime() {
        domains = 30_000;
        isAwaited = true;
        bytesPerSecond = 60_000;
        reportMillis = 10;

        assertThat(windowsOwedAfterTurnsOf(200)).isLessThanOrEqualTo(2 * VIEWS);
    }

    /** @param turnMillis what each turn takes apart from its frame */
    private long windowsOwedAfterTurnsOf(long turnMillis) {
        var demands = new TreeMap<Long, List<ViewDemand>>();
        for (long id = 1; id <= VIEWS; id++) {
            var windows = new WindowSeries(WINDOW_MILLIS, WINDOW_MILLIS, 0);
            demands.put(id, List.of(new ViewDemand(id, VIEW, windows, Long.MAX_VALUE, 5_000, true, 0, true)));
        }
        scheduler.demand(demands, now());
        for (long start = 0; start < WINDOWS * WINDOW_MILLIS; start += WINDOW_MILLIS) {
            var window = new Span(start, start + WINDOW_MILLIS);
            List<Ask> asks = demands.keySet().stream()
                    .map(id -> new Ask(id, window, false, List.of(SendThreshold.OPEN), List.of(), List.of()))
                    .toList();
            scheduler.onOrders(new Orders(FrameChainId.NONE, frames, List.of(), asks), now());
            for (; time < window.end(); time += turnMillis) {
                turn();
            }
        }
        return VIEWS * WINDOWS - groupsSent / domains;
    }

    private void turn() {
        if (isAwaited) {
            var steer = new Steer(1, WINDOW_MILLIS, List.of(), false, List.of(), List.of(), List.of(), true);
            scheduler.onOrders(new Orders(FrameChainId.NONE, frames, List.of(steer), List.of()), now());
        }
        scheduler.poll(_ -> {}, now());
        scheduler.build(frames, bytesPerSecond, Long.MAX_VALUE, now()).ifPresent(built -> {
            frames++;
            groupsSent += decoder.decode(built.frame()).reports().stream()
                    .flatMap(report -> report.blocks().stream())
                    .mapToLong(block -> block.totals().size())
                    .filter(groups -> groups > 1)
                    .sum();
        });
    }

    private Now now() {
        return new Now(time, time);
    }

    /** Its log's position is the time. The windows that will be asked for are sealed, and the open one has a single group. */
    private final class QuietCube extends SealedCube {
        QuietCube() {
            super(Map.of());
        }

        @Override
        public long logPosition() {
            return time;
        }

        @Override
        public Cut cut() {
            PartialTotals increment = PartialTotals.empty(VIEW.shape());
            increment.groups().set(increment.groups().row(new GroupKeyBuilder().text("open")), 0, 1);
            return new Cut(time, SEALED_BEFORE, Map.of(VIEW.id(), new TreeMap<>(Map.of(SEALED_BEFORE, increment))));
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
            return load(view, span);
        }

        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span) {
            PartialTotals totals = PartialTotals.empty(view.shape());
            for (int domain = 0; domain < domains && span.end() <= WINDOWS * WINDOW_MILLIS; domain++) {
                totals.groups().set(totals.groups().row(new GroupKeyBuilder().text(domain + "." + span.start())), 0, 2);
            }
            return CompletableFuture.completedFuture(totals);
        }
    }
}
