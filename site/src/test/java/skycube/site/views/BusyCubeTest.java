package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.Cube;

/** A cube whose threads get too little of the CPU, as in a node's first minute. */
class BusyCubeTest {
    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Rig rig = new Rig(Rig.plain());

    BusyCubeTest() {
        rig.cube.keep(Set.of(Draws.speedBy(Filter.all(), "domain")));
        rig.runTasks();
        rig.cube.cut();
    }

    @Test
    void itsFiguresDoNotWaitForALongEvent() throws Exception {
        var eventQueue = new LiveEventQueue(Thread::startVirtualThread, 1, () -> 0, () -> {});
        var hasBegun = new CompletableFuture<Void>();
        var mayEnd = new CompletableFuture<Void>();
        var readings = new AtomicInteger();
        eventQueue.post(() -> {
            hasBegun.complete(null);
            mayEnd.completeOnTimeout(null, 10, TimeUnit.SECONDS).join();
        });
        hasBegun.get();

        eventQueue.inTurnIfFree(readings::incrementAndGet);

        assertThat(mayEnd.complete(null)).as("the event was still under way").isTrue();
        assertThat(readings).hasValue(0);
    }

    @Test
    void itSaysHowFarItIsBehindSoThatTheReceiptsCanBePaced() {
        for (int batch = 0; batch < 12; batch++) {
            addBatchAfter(100);
        }
        assertThat(rig.cube.backlogMillis()).isBetween(1_100L, 1_200L);

        rig.runTasks();
        assertThat(rig.cube.backlogMillis()).isZero();
    }

    @Test
    void aLongStopOfTheCubeDoesNotHoldUpTheLogWhileThereIsRoom() {
        long before = rig.position;
        for (int batch = 0; batch < 10; batch++) {
            addBatchAfter(10_000);
        }

        assertThat(rig.cube.cut().position())
                .as("what the log's thread totalled")
                .isEqualTo(before);
    }

    @Test
    void aShortStopOfTheCubeHoldsUpNoReceipt() {
        long before = rig.position;
        for (int batch = 0; batch < 10; batch++) {
            addBatchAfter(100);
        }

        assertThat(rig.cube.cut().position())
                .as("what the log's thread totalled")
                .isEqualTo(before);
    }

    @Test
    void aSmallWindowIsLoadedBeforeTheFloodedOnesThatWereAskedForEarlier() {
        var window = new Span(rig.sealedBefore, rig.sealedBefore + Span.SLICE_MILLIS);
        rig.cube.keep(Set.of(Draws.speedBy(Filter.all(), "domain"), Draws.speedBy(Filter.all(), "status")));
        rig.add(draws.flood(30_000, window.start()));
        rig.seal(window.end(), 0);
        rig.runTasks();
        rig.cube.cut();

        var groups = new ArrayList<Integer>();
        for (String column : List.of("domain", "domain", "domain", "status")) {
            var _ = rig.cube
                    .load(Draws.speedBy(Filter.all(), column), window)
                    .thenAccept(totals -> groups.add(totals.groups().size()));
        }
        rig.runTasks();

        assertThat(groups).containsExactly(1, 30_000, 30_000, 30_000);
    }

    @Test
    void aWindowWithAFractionOfTheFloodedOnesGroupsIsLoadedBeforeThem() {
        var flooded = new Span(rig.sealedBefore, rig.sealedBefore + Span.SLICE_MILLIS);
        var lighter = new Span(flooded.end(), flooded.end() + Span.SLICE_MILLIS);
        rig.add(draws.flood(150_000, flooded.start()));
        rig.add(draws.flood(30_000, lighter.start()));
        rig.seal(lighter.end(), 0);
        rig.runTasks();
        rig.cube.cut();

        var loaded = new ArrayList<Span>();
        for (Span window : List.of(flooded, flooded, flooded, lighter)) {
            var _ = rig.cube.load(Draws.speedBy(Filter.all(), "domain"), window).thenRun(() -> loaded.add(window));
        }
        rig.runTasks();

        assertThat(loaded).hasSize(4);
        assertThat(loaded).as("the order of the loads").startsWith(lighter);
    }

    @Test
    void aLargeLoadOffersBoundsOnWhatItWillBringAndOnNothingLater() {
        var window = new Span(rig.sealedBefore, rig.sealedBefore + Span.SLICE_MILLIS);
        View view = Draws.speedBy(Filter.all(), "domain");
        rig.add(draws.flood(50_000, window.start()));
        rig.runTasks();
        rig.cube.cut();
        var chunks = new LargeChunks(new ArrayList<>(), new ArrayList<>());
        var load = rig.cube.load(view, window, chunks);
        rig.add(draws.flood(1_000, window.start()));

        var _ = rig.await(load);

        KeyedTotals groups = chunks.taken.getFirst().groups();
        var expected =
                new EncodedTotals.Bounds(view.shape().identities(), view.shape().identities());
        groups.survey(groups.allRows(), expected.caps(), expected.totals());
        assertThat(rig.await(chunks.bounds.getFirst()))
                .usingRecursiveComparison()
                .isEqualTo(List.of(expected));
    }

    @Test
    void loadsShareTheTotalsOfAFloodsSlice() {
        var window = new Span(rig.sealedBefore, rig.sealedBefore + Span.SLICE_MILLIS);
        View view = Draws.speedBy(Filter.all(), "domain");
        rig.add(draws.flood(50_000, window.start()));
        rig.runTasks();
        long through = rig.cube.cut().position();
        var chunks = new LargeChunks(new ArrayList<>(), new ArrayList<>());

        assertThat(rig.await(rig.cube.load(view, window, chunks)).size()).isZero();
        assertThat(rig.await(rig.cube.load(view, window, chunks)).size()).isZero();

        assertThat(chunks.taken).hasSize(2);
        assertThat(chunks.taken.getFirst()).isSameAs(chunks.taken.getLast());
        rig.assertTotals(chunks.taken.getFirst(), view, window, through);
    }

    private record LargeChunks(List<PartialTotals> taken, List<CompletableFuture<List<EncodedTotals.Bounds>>> bounds)
            implements Cube.Overflow {
        @Override
        public void onLarge(Supplier<CompletableFuture<List<EncodedTotals.Bounds>>> boundsReader) {
            bounds.add(boundsReader.get());
        }

        @Override
        public long maxBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public void take(PartialTotals totals) {
            throw new AssertionError("it has no limit");
        }

        @Override
        public boolean takeLargeChunk(Supplier<PartialTotals> totals) {
            return taken.add(totals.get());
        }

        @Override
        public void startOver() {}
    }

    private void addBatchAfter(long millis) {
        rig.elapsedMillis += millis;
        rig.add(draws.batch(20, () -> rig.sealedBefore));
    }
}
