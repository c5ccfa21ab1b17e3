package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.cube.Column.Time.BOOKED;
import static skycube.cube.Column.Time.EVENT;
import static skycube.site.views.Rig.START;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.View.Measure;
import skycube.site.Retention;

class TimeColumnsTest {
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Draws draws = new Draws(random);

    @Test
    void anyViewWithTimesHasTheTotalsOfItsRecordsWhetherItIsKeptOrNot() {
        var rig = new Rig(Rig.rollingUp());
        List<View> plain = Stream.generate(draws::view).limit(40).toList();
        List<View> kept = plain.stream().limit(10).map(this::withTimes).toList();
        rig.cube.keep(Set.copyOf(Stream.concat(plain.stream(), kept.stream()).toList()));
        live(rig, 4 * MINUTE, Span.SLICE_MILLIS);
        rig.add(draws.batch(20, () -> rig.sealedBefore + random.nextInt(-9_000, 9_000)));

        for (int i = 0; i < 300; i++) {
            View view = i < kept.size() ? kept.get(i) : withTimes(draws.pick(plain));
            var span = new Span(START + 5_000L * random.nextInt(20), START + 5_000L * random.nextInt(20, 52));
            rig.assertTotals(load(rig, view, span), view, span, rig.position);
        }
    }

    @Test
    void aChartOfPercentilesComesFromThePanesOfItsViewWithoutTime() {
        var rig = new Rig(Rig.plain());
        View plain = Draws.speedBy(Filter.all(), "path", "status");
        rig.cube.keep(Set.of(plain));
        live(rig, 2 * MINUTE, Span.SLICE_MILLIS);
        var chart = new View(
                new Filter.Between(BOOKED, START + 10_000, START + 99_999),
                List.of(Draws.column("path"), BOOKED.inSteps(15_000, 0), Draws.column("status")),
                plain.measures(),
                plain.distributions());
        var span = new Span(START, START + 2 * MINUTE);
        var records = rig.oracle.records(span, 0, rig.position);
        long scannedBefore = rig.scannedSlices();

        rig.assertTotals(load(rig, chart, span), chart, span, rig.position);
        for (GroupKey group : Oracle.groups(chart, records).keySet()) {
            var range = new DistributionValueRange(0, group, 8_000, 8_300);
            assertThat(rig.await(rig.cube.look(chart, span).split(List.of(range))))
                    .containsExactly(Oracle.split(chart, records, range));
        }

        assertThat(rig.scannedSlices()).isEqualTo(scannedBefore);
    }

    @Test
    void aRefreshedChartScansOnlyTheSlicesThatAreNewOrThatItsLimitsDivide() {
        for (long step : List.of(1_000L, MINUTE)) {
            var rig = new Rig(Rig.plain());
            live(rig, 2 * MINUTE, Span.SLICE_MILLIS);

            for (long from : List.of(START, START + 10_000)) {
                View view = chart(BOOKED.inSteps(step, 0), new Filter.Between(BOOKED, from + 123, from + 90_123));
                rig.assertLoads(view, new Span(from, from + 95_000));
            }

            assertThat(rig.scannedSlices()).isEqualTo(19 + 4);
        }
    }

    @Test
    void aChartOutlivesItsRecordsAsFarAsItsStepsAndLimitsFitTheRollUp() {
        var rig = new Rig(Rig.rollingUp());
        rig.retention = new Retention(HOUR, 3 * HOUR, 100 * HOUR);
        live(rig, 6 * HOUR, 10 * MINUTE);
        var withMinutes = new Span(START + 3 * HOUR, START + 6 * HOUR);
        var all = new Span(START, START + 6 * HOUR);
        var fromAMinute = new Filter.Between(BOOKED, START + 4 * HOUR + 7 * MINUTE, Column.MAX_TIME);

        for (View view : List.of(
                chart(BOOKED.inSteps(2 * HOUR, 0), Filter.all()), chart(BOOKED.inSteps(MINUTE, 0), fromAMinute))) {
            rig.assertTotals(load(rig, view, all), view, all, rig.position);
        }
        View byFiveMinutes = chart(BOOKED.inSteps(5 * MINUTE, 0), Filter.all());
        rig.assertTotals(load(rig, byFiveMinutes, withMinutes), byFiveMinutes, withMinutes, rig.position);

        assertExpired(rig, byFiveMinutes, all);
        assertExpired(rig, chart(BOOKED.inSteps(30_000, 0), Filter.all()), withMinutes);
        assertExpired(rig, chart(BOOKED.inSteps(MINUTE, 1), Filter.all()), withMinutes);
        assertExpired(rig, chart(EVENT.inSteps(HOUR, 0), Filter.all()), withMinutes);
        assertExpired(
                rig, chart(BOOKED.inSteps(HOUR, 0), new Filter.Between(BOOKED, 0, START + 4 * HOUR)), withMinutes);
    }

    private static View chart(Column step, Filter filter) {
        return new View(
                filter,
                List.of(step, Draws.column("status_class")),
                List.of(Measure.RECORDS, new Measure(Fold.SUM, Draws.column("bytes"), Filter.all())),
                List.of());
    }

    private View withTimes(View view) {
        var keys = new ArrayList<>(view.keys());
        if (random.nextInt(4) > 0) {
            long step = draws.pick(List.of(1L, 700L, 5_000L, 20_000L, MINUTE, HOUR));
            keys.add(random.nextInt(keys.size() + 1), time().inSteps(step, draws.pick(List.of(0L, 0L, 5_000L, 1L))));
        }
        var measures = new ArrayList<>(view.measures());
        if (random.nextInt(4) == 0) {
            measures.add(new Measure(draws.pick(List.of(Fold.MIN, Fold.MAX)), time(), limits()));
        }
        Filter filter = random.nextBoolean() ? view.filter() : new Filter.And(List.of(limits(), view.filter()));
        return new View(filter, keys, measures, view.distributions());
    }

    private Filter limits() {
        long from = START + 5_000L * random.nextInt(30) + random.nextInt(-1, 2);
        var range = new Filter.Between(time(), from, from + draws.pick(List.of(0L, 59_998L, 59_999L, MINUTE, HOUR)));
        return random.nextInt(4) == 0 ? new Filter.Not(range) : range;
    }

    private Column.Time time() {
        return random.nextInt(4) == 0 ? EVENT : BOOKED;
    }

    /** Adds records, of which some are late and some lie on the edges of slices, and seals them step by step. */
    private void live(Rig rig, long millis, long step) {
        for (long end = rig.sealedBefore + millis; rig.sealedBefore < end; ) {
            for (int batch = 0; batch < 2; batch++) {
                rig.add(draws.batch(
                        10, () -> rig.sealedBefore + draws.pick(List.of(random.nextLong(-step, step), 0L, step - 1))));
            }
            rig.seal(rig.sealedBefore + step, step > MINUTE ? rig.cube.rolledUpBefore() : 0);
            rig.runTasks();
        }
    }

    private static PartialTotals load(Rig rig, View view, Span span) {
        return rig.await(rig.cube.look(view, span).load());
    }

    private static void assertExpired(Rig rig, View view, Span span) {
        assertThatThrownBy(() -> load(rig, view, span)).hasCauseInstanceOf(ExpiredException.class);
    }
}
