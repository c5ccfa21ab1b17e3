package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.views.Rig.START;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.View.Measure;
import skycube.cube.aggregate.ViewDerivation;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.site.Allocations;
import skycube.site.Retention;
import skycube.testing.Slow;

/** Days pass on the log's clock, and the log expires records as the real one does. */
class RetentionTest {
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;
    private static final long RECORDS_KEPT = 2 * HOUR;

    private static final View BY_DOMAIN =
            new View(Filter.all(), List.of(Draws.column("domain")), List.of(Measure.RECORDS), List.of());

    private final RandomGenerator random = new SplittableRandom(1);
    private final Draws draws = new Draws(random);
    private final Rig rig = new Rig(Rig.rollingUp());

    RetentionTest() {
        rig.retention = new Retention(RECORDS_KEPT, 12 * HOUR, 3 * DAY);
    }

    @Test
    void theDefaultSchemaRollsUpByDomainSectionAndStatus() {
        assertThat(RollUpLayout.ofAll(Schema.CDN, Schema.CDN, Oracle.PLACE)
                        .view()
                        .view()
                        .keys())
                .map(Column::name)
                .containsExactly("domain", "section", "status");
    }

    @Test
    void expiredRecordsAreAnsweredByTheRollUpOrNotAtAll() {
        live(6 * HOUR);
        rig.restart();
        assertThat(rig.records.keptFrom()).isEqualTo(START + 4 * HOUR);
        View standing =
                RollUpLayout.ofAll(Schema.CDN, Schema.CDN, Oracle.PLACE).view().view();

        int answered = 0;
        for (int i = 0; i < 600; i++) {
            View drawn = draws.view();
            var view = new View(
                    drawn.filter(), drawn.keys(), drawn.measures(), i % 9 == 0 ? drawn.distributions() : List.of());
            var span = new Span(START + random.nextInt(200) * MINUTE, START + random.nextInt(200, 370) * MINUTE);
            if (ViewDerivation.of(standing, ViewLocationSpecializer.bind(view, Oracle.PLACE))
                    .isPresent()) {
                rig.assertTotals(load(view, span), view, span, rig.position);
                answered++;
            } else {
                assertExpired(view, span);
            }
        }
        assertThat(answered).isGreaterThan(150);
    }

    @Test
    void theRollUpKnowsMinutesAtFirstThenHoursThenNothing() {
        var minute = new Span(START + MINUTE, START + 2 * MINUTE);
        var hour = new Span(START, START + HOUR);

        live(3 * HOUR);
        assertExpired(BY_DOMAIN, new Span(START, START + 5_000));
        rig.assertTotals(load(BY_DOMAIN, minute), BY_DOMAIN, minute, rig.position);
        live(12 * HOUR);
        assertExpired(BY_DOMAIN, minute);
        rig.assertTotals(load(BY_DOMAIN, hour), BY_DOMAIN, hour, rig.position);
        live(3 * DAY);
        assertExpired(BY_DOMAIN, hour);
    }

    @Test
    void theTimeBeforeTheSiteBeganIsEmptyAndALostRollUpIsNot() {
        live(3 * HOUR);
        var twoDays = new Span(START - 2 * DAY, rig.sealedBefore);
        rig.assertTotals(load(BY_DOMAIN, twoDays), BY_DOMAIN, twoDays, rig.position);

        rig.panes.list().keySet().forEach(rig.panes::delete);
        rig.restart();
        live(HOUR);
        assertExpired(BY_DOMAIN, twoDays);
        var beforeTheSite = new Span(START - 2 * DAY, START);
        rig.assertTotals(load(BY_DOMAIN, beforeTheSite), BY_DOMAIN, beforeTheSite, rig.position);
    }

    @Test
    void aLostMinuteOfTheRollUpIsNotTakenForAnEmptyOne() {
        live(3 * HOUR);
        rig.panes.delete(
                rig.panes.list().tailMap("standing-" + (START + MINUTE)).firstKey());

        assertExpired(BY_DOMAIN, new Span(START, START + 3 * MINUTE));
    }

    @Test
    @Slow
    void diskAndMemoryLevelOff() {
        rig.cube.keep(Set.of(BY_DOMAIN, Draws.speedBy(Filter.all(), "path")));
        live(4 * DAY);
        int files = rig.panes.list().size();
        SiteCube.Stats before = rig.cube.stats();
        live(4 * DAY);

        assertThat(rig.panes.list()).hasSize(files);
        assertThat(rig.cube.stats().paneBytes())
                .isBetween(before.paneBytes() * 95 / 100, before.paneBytes() * 105 / 100);
        assertThat(rig.cube.stats().memoryBytes()).isEqualTo(before.memoryBytes());
        var lastDay = new Span(rig.sealedBefore - DAY, rig.sealedBefore);
        rig.assertLoads(Draws.speedBy(Filter.all(), "path"), lastDay);
    }

    @Test
    @Slow
    void aSealCostsTheSameHoweverManyFilesTheRollUpHas() {
        rig.retention = new Retention(RECORDS_KEPT, 7 * DAY, 400 * DAY);
        live(4 * HOUR);
        long young = bytesForSeals();
        live(3 * DAY);

        assertThat(bytesForSeals()).isLessThan(2 * young);
    }

    /** They all fall in one minute, so none lists the folder. */
    private long bytesForSeals() {
        rig.seal(PaneLength.MINUTE.around(rig.sealedBefore).end(), rig.cube.rolledUpBefore());
        rig.runTasks();
        return Allocations.bytesOf(() -> {
            for (int seal = 0; seal < 10; seal++) {
                rig.seal(rig.sealedBefore + Span.SLICE_MILLIS, rig.cube.rolledUpBefore());
                rig.runTasks();
                assertThat(rig.cube.stats().paneBytes()).isPositive();
            }
        });
    }

    /** A batch over the same four slices of every ten minutes, which leaves most minutes empty. */
    private void live(long millis) {
        for (long end = rig.sealedBefore + millis; rig.sealedBefore < end; ) {
            var times = LongStream.range(0, 12).map(record -> rig.sealedBefore + record % 4 * 30_000);
            rig.add(draws.batch(12, times.iterator()::nextLong));
            long before = rig.sealedBefore + 10 * MINUTE;
            rig.seal(before, rig.cube.rolledUpBefore());
            rig.runTasks();
        }
    }

    private PartialTotals load(View view, Span span) {
        return rig.await(rig.cube.look(view, span).load());
    }

    private void assertExpired(View view, Span span) {
        assertThatThrownBy(() -> load(view, span)).hasCauseInstanceOf(ExpiredException.class);
    }
}
