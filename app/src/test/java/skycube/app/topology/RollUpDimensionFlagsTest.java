package skycube.app.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.app.security.ClusterId;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;

class RollUpDimensionFlagsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # first release | domain | client | country | kept                  | erased
            false           | null   | null   | null    | domain                | ''
            false           | null   | null   | true    | country               | ''
            false           | true   | false  | true    | domain country        | client
            false           | null   | false  | null    | domain                | client
            true            | null   | null   | null    | domain client country | ''
            true            | null   | null   | true    | domain client country | ''
            true            | null   | false  | null    | domain country        | client
            """)
    void theMarksAndTheClustersAgeDecide(
            boolean isFromFirstRelease, String domain, String client, String country, String kept, String erased)
            throws IOException {
        ConfigValueReader setting =
                YamlFile.read(Files.writeString(folder.resolve("schema.yaml"), """
                dimensions: [{name: domain, rollup: %s}, {name: client, rollup: %s}, {name: country, rollup: %s}]
                measures: [bytes]
                """.formatted(domain, client, country)));
        Schema schema = SchemaReader.read(setting);

        var chosen = SchemaReader.rollUpMarks(setting).choose(schema, isFromFirstRelease);

        assertThat(names(chosen.keptIn(schema))).isEqualTo(kept);
        assertThat(names(schema.fields().stream()
                        .filter(field ->
                                !field.isMeasure() && !chosen.sparedIn(schema).contains(field))
                        .toList()))
                .isEqualTo(erased);
    }

    @Test
    void aMarkErasesAnAddedDimensionOnlyIfTheOperatorNamesItToo() throws IOException {
        Schema founding = SchemaReader.read(schemaWith(""));
        ConfigValueReader outdated = schemaWith(", {name: country, rollup: false}");
        Schema present = SchemaGrowth.grown(founding, SchemaReader.read(outdated), _ -> true);
        RollUpDimensionFlags marks = SchemaReader.rollUpMarks(outdated);

        assertThatThrownBy(() -> marks.chooseAdded(present, Set.of("domain"), false))
                .hasMessageContaining("--erase country");
        assertThat(marks.chooseAdded(present, Set.of("country"), false))
                .rejects((Column.Field) present.column("country").orElseThrow());
    }

    @Test
    void aClustersIdTellsWhichReleaseFoundedIt() {
        assertThat(ClusterId.random().isFromFirstRelease()).isFalse();
        assertThat(new ClusterId("9d41c07be2a6f358").isFromFirstRelease()).isTrue();
    }

    private static String names(List<Column.Field> fields) {
        return fields.stream().map(Column::name).collect(Collectors.joining(" "));
    }

    private ConfigValueReader schemaWith(String dimensions) throws IOException {
        return YamlFile.read(Files.writeString(
                folder.resolve("schema.yaml"), "{dimensions: [{name: domain}" + dimensions + "], measures: [bytes]}"));
    }
}
