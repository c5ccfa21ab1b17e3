package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import skycube.cube.Batch;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.site.log.state.MemoryRecords;

/** A cube with a log in memory and an oracle beside it. Its tasks wait until the test lets them run. */
final class Rig {
    static final long START = 1_799_002_800_000L;

    final MemoryRecords records = new MemoryRecords();
    final Oracle oracle = new Oracle();
    final MemoryPaneStore panes = new MemoryPaneStore();
    final List<Runnable> tasks = new ArrayList<>();
    SiteCube cube;
    long position = 1;
    long sealedBefore = START;
    long elapsedMillis;

    /** Records have no retention unless a test sets one, so each minute is rolled up as soon as it is sealed. */
    Retention retention =
            new Retention(0, Duration.ofDays(7).toMillis(), Duration.ofDays(400).toMillis());

    private final CubeSettings settings;
    private final List<SiteCube> others = new ArrayList<>();
    private final List<Runnable> othersTasks = new ArrayList<>();
    private Executor executor = tasks::add;
    private PaneStore store = panes;

    Rig(CubeSettings settings) {
        this.settings = settings;
        records.seal(position, sealedBefore, RetentionHorizon.NONE.afterSeal(sealedBefore, 0, retention));
        restart();
    }

    /** Roomy, and without a standing roll-up, so that a test can count the scans. */
    static CubeSettings plain() {
        return CubeSettings.defaults().withLimits(1 << 28, 3).withoutRollUp();
    }

    /** With a standing roll-up that takes each minute as soon as it is sealed. */
    static CubeSettings rollingUp() {
        return CubeSettings.defaults();
    }

    /** Adds a batch to the oldest open slice and seals it, so many times. */
    void fillSlices(int count, Draws draws) {
        for (int slice = 0; slice < count; slice++) {
            add(draws.batch(20, () -> sealedBefore));
            seal(sealedBefore + Span.SLICE_MILLIS, records.keptFrom());
            runTasks();
        }
    }

    long scannedSlices() {
        return cube.stats().scannedMillis() / Span.SLICE_MILLIS;
    }

    Rig on(Executor executor, PaneStore store) {
        this.executor = executor;
        this.store = store;
        restart();
        return this;
    }

    /** The cube of another node, which hears all of the log from now on. */
    SiteCube otherNode() {
        var other = new SiteCube(new SiteCube.Parts(
                Schema.CDN, Oracle.PLACE, () -> records, List::of, new MemoryPaneStore(), othersTasks::add, settings));
        other.onReset(position, sealedBefore);
        others.add(other);
        return other;
    }

    void runOthersTasks() {
        while (!othersTasks.isEmpty()) {
            othersTasks.removeFirst().run();
        }
    }

    void restart() {
        tasks.clear();
        cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN, Oracle.PLACE, () -> records, List::of, store, executor, settings, () -> elapsedMillis));
        cube.onReset(position, sealedBefore);
    }

    void add(Batch batch) {
        cube.onBatch(addUnheard(batch));
    }

    PositionedBatch addUnheard(Batch batch) {
        var booked = new PositionedBatch(++position, sealedBefore, batch);
        records.add(booked);
        oracle.add(booked);
        others.forEach(other -> other.onBatch(booked));
        return booked;
    }

    void seal(long before, long keptFrom) {
        sealUnheard(before, keptFrom);
        cube.onSeal(position, before);
    }

    void sealUnheard(long before, long keptFrom) {
        sealedBefore = before;
        records.seal(++position, before, records.horizon().afterSeal(before, keptFrom, retention));
        others.forEach(other -> other.onSeal(position, before));
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
    }

    <T> T await(CompletableFuture<T> future) {
        runTasks();
        return future.orTimeout(1, TimeUnit.MINUTES).join();
    }

    void assertTotals(PartialTotals partial, View view, Span span, long through) {
        assertThat(Oracle.tables(partial))
                .as("%s over %s through %d", view.canonical(), span, through)
                .isEqualTo(Oracle.tables(view, oracle.records(span, 0, through)));
    }

    /** Cuts first, so that the load is as of now. */
    void assertLoads(View view, Span span) {
        runTasks();
        long through = cube.cut().position();
        assertTotals(await(cube.load(view, span)), view, span, through);
    }
}
