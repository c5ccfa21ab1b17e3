package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.Column.Field;
import skycube.cube.Column.Type;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.View.Measure;
import skycube.site.Retention;

/** The schema gains three fields in the middle of an hour, and then that hour's records and minutes expire. */
class GrownRollUpTest {
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final Span FIRST_HOURS = new Span(Rig.START, Rig.START + 2 * HOUR);
    private static final Field COUNTRY = new Field("country", Type.TEXT, 5, false, true);
    private static final Field CLIENT = new Field("client", Type.TEXT, 6, false, true);
    private static final Field ORIGIN = new Field("origin_us", Type.INTEGER, 7, true, true);
    private static final Schema GROWN = SchemaGrowth.grown(
            Schema.CDN,
            new Schema(
                    "requests",
                    Stream.concat(Schema.CDN.fields().stream(), Stream.of(COUNTRY, CLIENT, ORIGIN))
                            .toList(),
                    Schema.CDN.levels()),
            COUNTRY::equals);

    private final Rig rig = new Rig(Rig.rollingUp());

    GrownRollUpTest() {
        rig.retention = new Retention(HOUR, 2 * HOUR, 100 * HOUR);
        live(9, Schema.CDN, "a.example", "/", 200, 1, 1);
        live(30, GROWN, "a.example", "/", 200, 1, 1, "DE", "192.0.2.1", 5);
    }

    @Test
    void anAddedFieldIsNullInTheFilesFromBeforeIt() {
        assertThat(rig.records.horizon().minutesFrom()).isGreaterThanOrEqualTo(FIRST_HOURS.end());
        assertTotalsByCountry();
    }

    @Test
    void anAddedDimensionWithoutTheMarkEndsWithItsRecords() {
        assertThatThrownBy(() -> totalsBy(CLIENT)).hasCauseInstanceOf(ExpiredException.class);
    }

    @Test
    void aNodeThatHasYetToHearOfTheFieldsKeepsTheFilesWithThem() {
        rig.restart();
        live(1, Schema.CDN, "a.example", "/", 200, 1, 1);
        rig.cube.followSchema(() -> GROWN);
        assertTotalsByCountry();
    }

    private void assertTotalsByCountry() {
        assertThat(totalsBy(COUNTRY))
                .as("records, sum, least and nulls, of DE and of null")
                .containsExactly(List.of(3L, 15L, 5L, 0L), List.of(9L, 0L, Fold.MIN.identity(), 9L));
    }

    private Collection<List<Long>> totalsBy(Field key) {
        List<Measure> measures = List.of(
                Measure.RECORDS,
                new Measure(Fold.SUM, ORIGIN, Filter.all()),
                new Measure(Fold.MIN, ORIGIN, Filter.all()));
        View view = new View(Filter.all(), List.of(key), measures, List.of()).withNullCounts();
        return Oracle.tables(rig.await(rig.cube.look(view, FIRST_HOURS).load()))
                .getFirst()
                .values();
    }

    /** Saves that record and seals ten minutes, so many times. */
    private void live(int times, Schema schema, Object... record) {
        rig.cube.followSchema(() -> schema);
        for (int round = 0; round < times; round++) {
            rig.add(new BatchBuilder(schema).add(rig.sealedBefore, record).build());
            rig.seal(rig.sealedBefore + 10 * MINUTE, rig.cube.rolledUpBefore());
            rig.runTasks();
        }
    }
}
