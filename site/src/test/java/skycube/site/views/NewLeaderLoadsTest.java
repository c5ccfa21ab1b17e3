package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Filter;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.Cube;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;

/** What a new leader reads from its panes, to load all open windows at once. */
class NewLeaderLoadsTest {
    private static final Span MINUTE = new Span(START, START + 60_000);
    private static final View BY_DOMAIN = Draws.speedBy(Filter.all(), "domain");
    private static final int FLOOD_GROUPS = 20_000;

    private final Draws draws = new Draws(new SplittableRandom(1));
    private final List<View> unlikeViews = LongStream.range(0, 500)
            .mapToObj(least -> Draws.speedBy(new Filter.Between(Draws.column("status"), least, 9_999), "status"))
            .toList();
    private final Rig rig = new Rig(Rig.plain());
    private final CountingStore store = new CountingStore();

    NewLeaderLoadsTest() {
        rig.on(rig.tasks::add, store);
    }

    @Test
    void hundredsOfViewsShareAFewReadsOfEachPane() {
        rig.cube.keep(Set.copyOf(unlikeViews));
        rig.fillSlices(10, draws);
        rig.add(draws.batch(20, () -> rig.sealedBefore));
        restartWith(unlikeViews);

        assertAllLoadTogether();

        assertThat(store.reads).isLessThan(10 * 20);
        assertThat(rig.scannedSlices()).as("only the open slice").isOne();
    }

    @Test
    void aPaneThatIsDamagedUnderSomeOfThemIsComputedOnceForAll() {
        rig.cube.keep(Set.copyOf(unlikeViews));
        rig.fillSlices(3, draws);
        restartWith(unlikeViews);
        store.damagedPane = rig.panes.list().firstKey();

        assertAllLoadTogether();

        assertThat(rig.cube.stats().panesLost()).isOne();
        assertThat(rig.scannedSlices()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void theBoundsOfAFloodCoverItsOpenSliceAndAreStoredOnlyInTheNewFormat(int format) {
        var layout =
                new ClusterLayout(Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(Oracle.PLACE, "east")));
        rig.cube.followFleet(() -> Optional.of(Fleet.draft(layout, 0).withFormat(format)));
        rig.cube.keep(Set.of(BY_DOMAIN));
        for (int slice = 0; slice < 3; slice++) {
            rig.add(draws.flood(FLOOD_GROUPS, rig.sealedBefore));
            rig.seal(rig.sealedBefore + Span.SLICE_MILLIS, 0);
            rig.runTasks();
        }
        rig.add(draws.flood(7, rig.sealedBefore));
        restartWith(List.of(BY_DOMAIN));
        var overflow = new BoundsOnly();
        var load = rig.cube.load(BY_DOMAIN, MINUTE, overflow);
        rig.assertTotals(rig.await(load), BY_DOMAIN, MINUTE, rig.position);
        store.bytes = 0;

        List<EncodedTotals.Bounds> bounds =
                rig.await(overflow.readers.getFirst().get());

        assertThat(bounds.stream().mapToLong(part -> part.totals()[0]).sum()).isEqualTo(3 * FLOOD_GROUPS + 7);
        assertThat(bounds).allMatch(part -> part.caps()[0] == 1);
        assertThat(store.bytes < 1_000).as("only bounds were read").isEqualTo(format == 10);
    }

    @Test
    void cheaperLoadsCannotKeepACostlyOneWaitingForEver() {
        var lane = new BoundedTaskExecutor(rig.tasks::add, 1);
        var order = new ArrayList<String>();
        lane.execute(() -> order.add("costly"), 1_000);
        addCheapOnesInTurn(lane, order, 100);

        rig.runTasks();

        assertThat(order.indexOf("costly")).isBetween(1, 10);
    }

    private static void addCheapOnesInTurn(BoundedTaskExecutor lane, List<String> order, int count) {
        if (count > 0) {
            lane.execute(
                    () -> {
                        order.add("cheap");
                        addCheapOnesInTurn(lane, order, count - 1);
                    },
                    100);
        }
    }

    private void restartWith(List<View> views) {
        rig.restart();
        rig.cube.keep(Set.copyOf(views));
        rig.runTasks();
        rig.cube.cut();
        store.reads = 0;
    }

    private void assertAllLoadTogether() {
        var loads =
                unlikeViews.stream().map(view -> rig.cube.load(view, MINUTE)).toList();
        for (int view = 0; view < loads.size(); view++) {
            rig.assertTotals(rig.await(loads.get(view)), unlikeViews.get(view), MINUTE, rig.position);
        }
    }

    private record BoundsOnly(List<Supplier<CompletableFuture<List<EncodedTotals.Bounds>>>> readers)
            implements Cube.Overflow {
        BoundsOnly() {
            this(new ArrayList<>());
        }

        @Override
        public void onLarge(Supplier<CompletableFuture<List<EncodedTotals.Bounds>>> reader) {
            readers.add(reader);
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
        public void startOver() {}
    }

    private final class CountingStore implements PaneStore {
        int reads;
        long bytes;
        String damagedPane = "";

        @Override
        public SortedMap<String, Long> list() {
            return rig.panes.list();
        }

        @Override
        public Draft create(String name) {
            return rig.panes.create(name);
        }

        @Override
        public byte[] read(String name, long offset, int length) throws IOException {
            reads++;
            bytes += length;
            byte[] read = rig.panes.read(name, offset, length);
            if (name.equals(damagedPane) && offset == 0) {
                read[0] ^= 1;
            }
            return read;
        }

        @Override
        public void delete(String name) {
            rig.panes.delete(name);
        }
    }
}
