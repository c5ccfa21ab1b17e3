package skycube.site.views;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.PartialTotals;
import skycube.cube.ScalarExpression;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.Cube;
import skycube.testing.Slow;

/** Views with expressions, which the oracle works out for each record. */
class ProjectedViewsTest {
    private static final Span MINUTE = new Span(Rig.START, Rig.START + 60_000);
    private static final View PLAIN = Draws.speedBy(Filter.all(), "status");
    private static final View PREFIXES = byPrefix("2");
    private static final View GREEDY = byPrefix("9");

    private final Rig rig = new Rig(Rig.rollingUp());
    private final List<List<Object>> evaluated = new ArrayList<>();
    private Draws draws = new Draws(new SplittableRandom(1));
    private int triesOfGreedy;

    static LongStream seeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void loadsAndSplitsAgreeWithTheRecords(long seed) {
        draws = new Draws(new SplittableRandom(seed));
        List<View> views = Stream.generate(this::randomView).limit(5).toList();
        keep(views.getFirst());
        rig.fillSlices(12, draws);
        for (View view : views) {
            rig.cube.keep(Set.of());
            rig.assertLoads(view, MINUTE);
            List<Oracle.Saved> records = rig.oracle.records(MINUTE, 0, rig.position);
            List<GroupKey> groups = List.copyOf(Oracle.groups(view, records).keySet());
            if (!groups.isEmpty() && !view.distributions().isEmpty()) {
                DistributionValueRange range = draws.range(view, groups);
                assertThat(rig.await(rig.cube.split(view, MINUTE, List.of(range))))
                        .containsExactly(Oracle.split(view, records, range));
            }
        }
    }

    @Test
    void aSlowViewIsBehindWithoutHoldingUpAnotherAndThenLacksNothing() {
        keep(PLAIN, PREFIXES);
        assertThat(rig.cube.cut().increments()).containsOnlyKeys(PLAIN.id(), PREFIXES.id());
        PartialTotals sum = PartialTotals.empty(PREFIXES.shape());
        for (int round = 0; round < 4; round++) {
            addBatch();
            Cube.Cut cut = rig.cube.cut(); // No task runs during it.
            assertThat(cut.behind()).containsExactly(PREFIXES.id());
            assertThat(cut.increments().get(PLAIN.id())).isNotEmpty();
            cut.increments().get(PREFIXES.id()).values().forEach(sum::addAll);
        }
        rig.runTasks();

        Cube.Cut cut = rig.cube.cut();
        cut.increments().get(PREFIXES.id()).values().forEach(sum::addAll);

        assertThat(cut.behind()).isEmpty();
        rig.assertTotals(sum, PREFIXES, MINUTE, cut.position());
        assertThat(evaluated).as("each value is worked out once").doesNotHaveDuplicates();
    }

    @Test
    void aViewWhoseExpressionIsTooCostlyLosesItsContinuityAndPauses() {
        keep(PLAIN, PREFIXES, GREEDY);
        rig.cube.cut();
        addBatch();
        rig.cube.cut();
        rig.runTasks();

        assertThat(rig.cube.cut().increments()).containsOnlyKeys(PLAIN.id(), PREFIXES.id());
        assertThatThrownBy(() -> rig.assertLoads(GREEDY, MINUTE)).hasCauseInstanceOf(TooCostlyException.class);
        assertThat(triesOfGreedy).isOne();

        rig.elapsedMillis += 60_000;
        rig.assertLoads(GREEDY, MINUTE);
    }

    private void addBatch() {
        rig.add(draws.batch(30, () -> Rig.START));
        rig.runTasks();
    }

    private void keep(View... views) {
        rig.cube.evaluateWith((scalar, _, rows, _) -> {
            if (scalar.sql().equals("9") && triesOfGreedy++ == 0) {
                throw TooCostlyException.ofExpression("it is greedy");
            }
            evaluated.addAll(rows);
            return rows.stream()
                    .map(row -> Stream.concat(row.stream(), scalar.constants().values().stream())
                            .toList())
                    .map(row -> Oracle.evaluate(scalar.sql(), row).getBytes(UTF_8))
                    .toList();
        });
        rig.cube.keep(Set.of(views));
        rig.runTasks();
    }

    private View randomView() {
        View view = draws.view();
        Column key = draws.pick(List.of(
                computed("2", "domain"), computed("4", "status", "region"), computed("3", "section", "domain")));
        return new View(
                mixed(view.filter()),
                Stream.concat(Stream.of(key), view.keys().stream()).toList(),
                Stream.concat(
                                Stream.of(View.Measure.RECORDS),
                                view.measures().stream()
                                        .map(one -> new View.Measure(one.fold(), one.column(), mixed(one.filter()))))
                        .toList(),
                view.distributions().stream()
                        .map(one -> new View.Distribution(one.column(), mixed(one.filter())))
                        .toList());
    }

    private Filter mixed(Filter plain) {
        Filter test = new Filter.In(computed("2", "path"), List.of("/a"));
        return draws.pick(List.of(
                plain,
                test,
                new Filter.And(List.of(plain, test)),
                new Filter.Or(List.of(new Filter.Not(test), plain))));
    }

    private static View byPrefix(String length) {
        return new View(Filter.all(), List.of(computed(length, "path")), PLAIN.measures(), PLAIN.distributions());
    }

    private static Column computed(String expression, String... columns) {
        return new Column.Computed(new ScalarExpression(
                expression, Stream.of(columns).map(Draws::column).toList()));
    }
}
