package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import skycube.cube.Column.Field;
import skycube.cube.Column.Level;
import skycube.cube.Column.Type;

class SchemaGrowthTest {
    private static final Field PATH = new Field("path", Type.TEXT, 0, false);
    private static final Field BYTES = new Field("bytes", Type.INTEGER, 0, true);
    private static final Field CITY = new Field("city", Type.TEXT, 0, false);
    private static final Level SECTION = new Level("section", PATH, new CoarseningRule.BeforeSecond('/'));
    private static final Level COUNTRY = new Level("country", CITY, new CoarseningRule.AfterFirst('.'));
    private static final Schema FOUNDING = schema(List.of(PATH, BYTES));
    private static final Schema FILE = schema(List.of(CITY, PATH, BYTES), COUNTRY, SECTION);
    private static final Schema GROWN = grown(FOUNDING, FILE);

    @Test
    void addedFieldsComeLastAndAreOptionalAndTheFoundingSchemaStays() {
        assertThat(GROWN.fields())
                .startsWith(FOUNDING.fields().toArray(Field[]::new))
                .endsWith(new Field("city", Type.TEXT, 2, false, true));
        assertThat(GROWN.founding()).isEqualTo(FOUNDING);
        assertThat(grown(GROWN, FILE)).isEqualTo(GROWN);
    }

    @Test
    void onlyALevelThatCameWithItsDimensionStandsInForIt() {
        assertThat(GROWN.fields())
                .map(field -> GROWN.coarser(field).name())
                .containsExactly("path", "bytes", "country");
    }

    @Test
    void aSiteThatBeganWithAddedColumnsKeepsItsOwnOrder() {
        assertThat(SchemaGrowth.fits(FILE, FOUNDING)).isFalse();
        assertThat(SchemaGrowth.fits(FILE, GROWN)).isTrue();
        Schema atSite = SchemaGrowth.arranged(GROWN, FILE);
        assertThat(atSite.fields()).map(Field::name).containsExactly("city", "path", "bytes");
        assertThat(atSite.founding()).isEqualTo(FOUNDING);
    }

    @Test
    void anythingButAnAdditionIsRefusedWithItsCause() {
        assertRefused(FOUNDING, "the column city is left out");
        assertRefused(new Schema("other", FILE.fields(), FILE.levels()), "the table t cannot be renamed to other");
        assertRefused(
                schema(List.of(BYTES, CITY, PATH), COUNTRY, SECTION), "the fields path, bytes must stay in that order");
        assertRefused(
                schema(List.of(PATH, BYTES, new Field("city", Type.INTEGER, 0, true))),
                "city is a text dimension, and cannot become a measure");
        assertRefused(
                schema(List.of(new Field("path", Type.TEXT, 0, false, true))),
                "cannot become a text dimension that is optional");
        assertRefused(
                schema(FILE.fields(), COUNTRY, new Level("section", PATH, new CoarseningRule.BeforeSecond('-'))),
                "cannot become the level section(path before_second '-')");
        assertRefused(
                schema(List.of(CITY, PATH, BYTES, new Field("event_ts", Type.TEXT, 0, false)), COUNTRY, SECTION),
                "a record's own time");
    }

    private static void assertRefused(Schema wanted, String cause) {
        assertThatThrownBy(() -> grown(GROWN, wanted)).hasMessageContaining(cause);
    }

    private static Schema grown(Schema present, Schema wanted) {
        return SchemaGrowth.grown(present, wanted, _ -> false);
    }

    private static Schema schema(List<Field> fields, Level... levels) {
        return Schema.numbered("t", fields, List.of(levels), Map.of());
    }
}
