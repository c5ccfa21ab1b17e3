package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.views.Rig.START;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;

/** What the random histories cannot see: that views do become ready, and what an answer costs. */
class SiteCubeTest {
    private static final View BY_DOMAIN = Draws.speedBy(Filter.all(), "domain");
    private static final View BY_STATUS = Draws.speedBy(Filter.all(), "status");
    private static final Span FIRST_MINUTE = new Span(START, START + 60_000);

    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Rig rig = new Rig(Rig.plain());

    @Test
    void aViewStaysInEveryCutWhileOthersComeAndGo() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        for (int round = 0; round < 30; round++) {
            rig.add(draws.batch(20, () -> rig.sealedBefore + 5_000));
            rig.cube.keep(new HashSet<>(List.of(BY_DOMAIN, draws.view())));
            rig.fillSlices(1, draws);
            assertThat(rig.cube.cut().increments()).containsKey(BY_DOMAIN.id());
        }
    }

    @Test
    void aResetCostsAViewOneCut() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        rig.cube.cut();
        rig.addUnheard(draws.batch(20, () -> START));
        rig.cube.onReset(rig.position, rig.sealedBefore);
        rig.runTasks();

        assertThat(rig.cube.cut().increments()).isEmpty();
        assertThat(rig.cube.cut().increments()).containsOnlyKeys(BY_DOMAIN.id());
    }

    @Test
    void theFirstCutCoversAllThatTheLogHasTold() {
        rig.fillSlices(1, draws);
        rig.add(draws.batch(20, () -> START));

        assertThat(rig.cube.cut().position()).isEqualTo(rig.position);
    }

    @Test
    void viewsThatComeDuringACatchUpShareTheNext() {
        rig.add(draws.batch(20, () -> START));
        rig.runTasks();
        var views = new HashSet<>(Set.of(BY_DOMAIN));
        rig.cube.keep(views);
        rig.tasks.removeFirst().run();
        for (int i = 0; i < 400; i++) {
            views.add(draws.view());
            rig.cube.keep(views);
            // All but the first catch-up, which is still under way.
            while (rig.tasks.size() > 1) {
                rig.tasks.removeLast().run();
            }
        }
        rig.runTasks();

        assertThat(rig.cube.cut().increments()).hasSize(views.size());
        views.forEach(view -> rig.assertLoads(view, FIRST_MINUTE));
        assertThat(rig.scannedSlices()).isEqualTo(2);
    }

    @Test
    void viewsThatDifferOnlyInPlaceShareTheirTotals() {
        View here = Draws.speedBy(new Filter.In(Column.Location.region, List.of("europe")), "domain");
        rig.cube.keep(Set.of(BY_DOMAIN, here));

        assertThat(rig.cube.cut().increments()).containsOnlyKeys(BY_DOMAIN.id(), here.id());
        assertThat(rig.cube.stats().views()).isEqualTo(1);
    }

    @Test
    void aSpanWithoutRecordsLoadsAtOnce() {
        rig.fillSlices(2, draws);
        rig.cube.cut();

        assertThat(rig.cube.load(BY_DOMAIN, new Span(START - 60_000, START))).isCompleted();
        assertThat(rig.cube.load(BY_DOMAIN, new Span(START + 10_000, START + 70_000)))
                .isCompleted();
    }

    @Test
    void keptViewsNeverScanTheRecordsNotEvenAfterARestart() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        rig.fillSlices(14, draws);
        rig.add(draws.batch(20, () -> rig.sealedBefore));
        rig.assertLoads(BY_DOMAIN, new Span(START, START + 120_000));
        assertThat(rig.scannedSlices()).isZero();

        rig.restart();
        rig.assertLoads(BY_DOMAIN, new Span(START + 5_000, START + 70_000));
        assertThat(rig.scannedSlices()).isZero();
    }

    @Test
    void whatWasSealedWhileANodeWasAwayIsComputedBeforeAnybodyAsks() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        rig.fillSlices(2, draws);
        for (int slice = 0; slice < 5; slice++) {
            rig.addUnheard(draws.batch(20, () -> rig.sealedBefore));
            rig.sealUnheard(rig.sealedBefore + 5_000, 0);
        }
        rig.restart();
        rig.cube.keep(Set.of(BY_DOMAIN));
        rig.fillSlices(1, draws);
        assertThat(rig.scannedSlices()).isEqualTo(5);

        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isEqualTo(5);
    }

    @Test
    void anHourLoadsFromOnePane() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        rig.fillSlices(720, draws);
        rig.panes.list().keySet().stream()
                .filter(name -> !name.contains("-3600000-"))
                .forEach(rig.panes::delete);

        rig.assertLoads(BY_DOMAIN, new Span(START, START + 3_600_000));
        assertThat(rig.panes.list()).hasSize(1);
        assertThat(rig.scannedSlices()).isZero();
    }

    @Test
    void onlyViewsWithLongWindowsAreRolledUp() {
        rig.cube.keepFor(List.of(
                new ViewDemand(BY_DOMAIN, new WindowSeries(60_000, 60_000, START), 5_000, true, 0, true),
                new ViewDemand(BY_STATUS, new WindowSeries(3_600_000, 3_600_000, START), 5_000, true, 0, true)));
        rig.fillSlices(12, draws);
        rig.panes.list().keySet().stream()
                .filter(name -> name.contains("-5000-"))
                .forEach(rig.panes::delete);

        rig.assertLoads(BY_STATUS, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isZero();
        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isEqualTo(12);
    }

    @Test
    void missingPanesAreComputedOnceForAllKeptViews() {
        rig.fillSlices(12, draws);
        rig.cube.keep(Set.of(BY_DOMAIN, BY_STATUS));

        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        rig.assertLoads(BY_STATUS, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isEqualTo(12);
    }

    @Test
    void aOneTimeQuestionComputesNoPanesForTheStandingQueriesWhichStillShareOneScan() {
        rig.fillSlices(12, draws);
        var windows = new WindowSeries(60_000, 60_000, FIRST_MINUTE.start());
        View byPath = Draws.speedBy(Filter.all(), "path");
        rig.cube.keepFor(List.of(
                new ViewDemand(byPath, windows, 5_000, true, 0, true).asOneTime(),
                new ViewDemand(BY_DOMAIN, windows, 5_000, true, 0, true),
                new ViewDemand(BY_STATUS, windows, 5_000, true, 0, true)));

        rig.assertLoads(byPath, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isEqualTo(12);

        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        rig.assertLoads(BY_STATUS, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isEqualTo(24);
    }

    @Test
    void aCancelledLoadDoesNoWork() {
        rig.fillSlices(12, draws);
        rig.cube.cut();
        rig.cube.load(BY_DOMAIN, FIRST_MINUTE).cancel(false);
        rig.runTasks();

        assertThat(rig.scannedSlices()).isZero();
    }

    @Test
    void aLookLeavesNoPanesBehind() {
        rig.fillSlices(12, draws);
        SpanSnapshotReader look = rig.cube.look(BY_DOMAIN, FIRST_MINUTE);

        rig.assertTotals(rig.await(look.load()), BY_DOMAIN, FIRST_MINUTE, look.through());
        assertThat(rig.panes.list()).isEmpty();
    }

    @Test
    void aLookWithTooManyGroupsIsRefused() {
        var small = new Rig(Rig.plain().withLimits(1 << 20, 1));
        small.add(draws.flood(100_000, START));

        assertThatThrownBy(() ->
                        small.await(small.cube.look(BY_DOMAIN, FIRST_MINUTE).load()))
                .hasCauseInstanceOf(TooCostlyException.class);
    }

    @Test
    void looksBeyondTheQueueAreRefusedAndDelayNoLoad() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        rig.fillSlices(1, draws);
        SpanSnapshotReader look = rig.cube.look(BY_STATUS, FIRST_MINUTE);
        rig.cube.cut();
        var looks = Stream.generate(look::load).limit(100).toList();
        var load = rig.cube.load(BY_DOMAIN, FIRST_MINUTE);
        rig.tasks.removeLast().run();

        assertThat(load).isCompleted();
        assertThat(looks.getFirst()).isNotDone();
        assertThatThrownBy(looks.getLast()::join).hasCauseInstanceOf(RejectedExecutionException.class);
    }
}
