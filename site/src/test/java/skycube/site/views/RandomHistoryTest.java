package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.Aggregator;
import skycube.site.Cube;
import skycube.testing.Slow;

/**
 * Does to a cube all that a log, an uplink and a bad disk can, in any order, and holds each answer against the oracle.
 */
class RandomHistoryTest {
    private static final int STEPS = 400;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 60));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyCutLoadSplitAndLookAgreesWithTheRecords(long seed) {
        var random = new SplittableRandom(seed);
        long memoryBytes = new Draws(random).pick(List.of(20_000L, 400_000L, 1L << 28));
        var history = new History(new Rig(Rig.rollingUp().withLimits(memoryBytes, 1 + random.nextInt(3))), random);
        IntStream.range(0, STEPS).forEach(_ -> history.step(true));
        history.finish();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void totalsAgreeWithTheRecordsAtANodeThatFollowsAndLeadsByTurns(long seed) {
        var random = new SplittableRandom(seed);
        var rig = new Rig(Rig.rollingUp().withLimits(random.nextBoolean() ? 400_000 : 1 << 28, 2));
        var history = new History(rig, random);
        history.reaches = List.of(4_000L, 9_000L, 14_000L, 16_000L);
        SiteCube other = rig.otherNode();
        boolean follows = true;
        for (int step = 0; step < STEPS; step++) {
            follows ^= random.nextInt(20) == 0;
            rig.cube.follow(follows ? Optional.of(other) : Optional.empty());
            if (random.nextInt(5) == 0) {
                other.keep(history.kept);
                rig.runOthersTasks();
            }
            history.step(true);
        }
        history.finish();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    @Slow
    void totalsAgreeWithTheRecordsOnRealThreadsAndFiles(long seed, @TempDir Path folder) throws IOException {
        var threads = Executors.newCachedThreadPool();
        var phaser = new Phaser(1);
        Executor counted = task -> {
            phaser.register();
            threads.execute(() -> {
                try {
                    task.run();
                } finally {
                    phaser.arriveAndDeregister();
                }
            });
        };
        var rig = new Rig(Rig.rollingUp().withLimits(seed % 2 == 0 ? 400_000 : 1 << 28, 3));
        var history = new History(rig.on(counted, new FolderPaneStore(folder)), new SplittableRandom(seed));
        IntStream.range(0, 2 * STEPS).forEach(_ -> history.step(false));
        history.finish();
        phaser.arriveAndAwaitAdvance();
        threads.close();
    }

    private static final class History {
        private final Rig rig;
        private final RandomGenerator random;
        private final Draws draws;
        private final List<View> views;
        private final List<Runnable> checks = new ArrayList<>();
        private List<Long> reaches = List.of(4_000L, 12_000L, 12_000L, 600_000L);
        private Set<View> kept = Set.of();
        private Cube.Cut cut;
        private Set<Long> continuous = Set.of();

        History(Rig rig, RandomGenerator random) {
            this.rig = rig;
            this.random = random;
            draws = new Draws(random);
            views = Stream.generate(draws::view).limit(10).toList();
            keep();
            cut();
        }

        void step(boolean mayCrash) {
            int dice = random.nextInt(100);
            switch (dice / 10) {
                case 0, 1, 2 -> rig.add(batch());
                case 3 -> rig.seal(nextSeal(), 0);
                case 4, 5 -> cut();
                case 6, 7 -> ask(draws.pick(views));
                default -> upset(dice, mayCrash);
            }
            for (int left = random.nextInt(5); left > 0 && !rig.tasks.isEmpty(); left--) {
                rig.tasks.remove(random.nextInt(rig.tasks.size())).run();
            }
        }

        void finish() {
            checks.forEach(Runnable::run);
            checks.clear();
        }

        private void upset(int dice, boolean mayCrash) {
            switch (dice) {
                case 80, 81, 82, 83 -> keep();
                case 84 -> {
                    rig.cube.stopCutting();
                    continuous = Set.of();
                }
                case 85 -> {
                    missEntries();
                    rig.cube.onReset(rig.position, rig.sealedBefore);
                }
                case 86 -> {
                    if (mayCrash) {
                        crash();
                    }
                }
                case 87, 88, 89 -> damageAPane();
                default -> look(draws.pick(views));
            }
        }

        private Batch batch() {
            long reach = draws.pick(reaches);
            return draws.batch(random.nextInt(30), () -> rig.sealedBefore + random.nextLong(-2_000, reach));
        }

        private long nextSeal() {
            return rig.sealedBefore + Span.SLICE_MILLIS * draws.pick(List.of(1, 1, 1, 1, 1, 2, 3, 13, 240));
        }

        private void keep() {
            kept = views.stream().filter(_ -> random.nextInt(4) > 0).collect(Collectors.toSet());
            rig.cube.keep(kept);
        }

        private void missEntries() {
            rig.addUnheard(batch());
            rig.sealUnheard(nextSeal(), 0);
            rig.addUnheard(batch());
        }

        private void crash() {
            finish();
            missEntries();
            rig.restart();
            rig.cube.keep(kept);
            continuous = Set.of();
            cut();
        }

        private void damageAPane() {
            SortedMap<String, Long> files = rig.panes.list();
            if (files.isEmpty()) {
                return;
            }
            String name = draws.pick(List.copyOf(files.keySet()));
            byte[] bytes = contents(name);
            switch (random.nextInt(4)) {
                case 0 -> rig.panes.delete(name);
                case 1 -> rig.panes.put(name, Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)));
                default -> {
                    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
                    rig.panes.put(name, bytes);
                }
            }
        }

        private byte[] contents(String name) {
            try {
                return rig.panes.read(name, 0, rig.panes.list().get(name).intValue());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void cut() {
            Cube.Cut before = cut;
            cut = rig.cube.cut();
            assertThat(kept.stream().map(View::id)).containsAll(cut.increments().keySet());
            for (View view : kept) {
                if (continuous.contains(view.id()) && cut.increments().containsKey(view.id())) {
                    assertIncrements(view, before.position());
                }
            }
            continuous = cut.increments().keySet();
            var open = new Span(cut.sealedBefore(), Long.MAX_VALUE);
            assertThat(Arrays.stream(rig.cube.openSlices()).boxed())
                    .containsExactlyElementsOf(
                            bySlice(rig.oracle.records(open, 0, cut.position())).keySet());
        }

        private void assertIncrements(View view, long after) {
            var expected = new TreeMap<Long, Object>();
            bySlice(rig.oracle.records(Aggregator.ALL_TIME, after, cut.position()))
                    .forEach((slice, records) -> {
                        if (!Oracle.groups(view, records).isEmpty()) {
                            expected.put(slice, Oracle.tables(view, records));
                        }
                    });
            var found = new TreeMap<Long, Object>();
            cut.increments().get(view.id()).forEach((slice, partial) -> found.put(slice, Oracle.tables(partial)));
            assertThat(found).as(view.canonical()).isEqualTo(expected);
        }

        private void ask(View view) {
            Span span = span();
            long through = cut.position();
            expect(rig.cube.load(view, span), view, span, through);
            if (span.end() <= cut.sealedBefore()) {
                expectSplits(ranges -> rig.cube.split(view, span, ranges), view, span, through);
            }
        }

        private void look(View view) {
            Span span = span();
            SpanSnapshotReader look = rig.cube.look(view, span);
            assertThat(look.isComplete()).isEqualTo(span.end() <= rig.sealedBefore);
            assertThat(look.through())
                    .isEqualTo(look.isComplete() ? rig.records.sealPosition(span.end()) : rig.position);
            rig.runTasks();
            expect(look.load(), view, span, look.through());
            expectSplits(look::split, view, span, look.through());
            if (checks.size() > 20) {
                finish();
            }
        }

        private void expect(CompletableFuture<PartialTotals> load, View view, Span span, long through) {
            checks.add(() -> rig.assertTotals(rig.await(load), view, span, through));
        }

        private void expectSplits(
                Function<List<DistributionValueRange>, CompletableFuture<List<RangeSplit>>> split,
                View view,
                Span span,
                long through) {
            List<Oracle.Saved> records = rig.oracle.records(span, 0, through);
            List<GroupKey> groups = List.copyOf(Oracle.groups(view, records).keySet());
            if (!groups.isEmpty() && !view.distributions().isEmpty()) {
                List<DistributionValueRange> ranges = Stream.generate(() -> draws.range(view, groups))
                        .limit(4)
                        .toList();
                var splits = split.apply(ranges);
                checks.add(() -> assertThat(rig.await(splits))
                        .isEqualTo(ranges.stream()
                                .map(range -> Oracle.split(view, records, range))
                                .toList()));
            }
        }

        private Span span() {
            long length = draws.pick(List.of(5_000L, 10_000L, 60_000L, 300_000L, 3_600_000L, 7_265_000L));
            long near = random.nextBoolean() ? rig.sealedBefore : random.nextLong(Rig.START, rig.sealedBefore + 1);
            long start = Span.sliceOf(near - random.nextLong(2 * length) + Span.SLICE_MILLIS);
            return new Span(start, start + length);
        }

        private static SortedMap<Long, List<Oracle.Saved>> bySlice(List<Oracle.Saved> records) {
            return records.stream()
                    .collect(Collectors.groupingBy(
                            record -> Span.sliceOf(record.time()), TreeMap::new, Collectors.toList()));
        }
    }
}
