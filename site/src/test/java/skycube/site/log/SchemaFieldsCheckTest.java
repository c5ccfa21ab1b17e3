package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.wire.TopologyRefusedException;

class SchemaFieldsCheckTest {
    private static final Schema NARROW =
            new Schema("requests", Schema.CDN.fields().subList(0, 2), List.of());

    @TempDir
    Path folder;

    @Test
    void aFolderTakesOtherLevelsButNotOtherFields() throws IOException {
        SchemaFieldsCheck.claim(folder, Schema.CDN);
        Files.createFile(folder.resolve("checkpoint"));
        SchemaFieldsCheck.claim(folder, new Schema("requests", Schema.CDN.fields(), List.of()));
        assertThatThrownBy(() -> SchemaFieldsCheck.claim(folder, NARROW))
                .isInstanceOf(TopologyRefusedException.class)
                .hasMessageContaining("status INTEGER");
    }

    @ParameterizedTest
    @ValueSource(strings = {"records/1.records", "raft/group/current/log_inprogress_0", "raft/group/current/log_0-7"})
    void recordsOrEntriesWithoutACheckpointFixTheFieldsToo(String file) throws IOException {
        SchemaFieldsCheck.claim(folder, Schema.CDN);
        Files.createDirectories(folder.resolve(file).getParent());
        Files.createFile(folder.resolve(file));

        assertThatThrownBy(() -> SchemaFieldsCheck.claim(folder, NARROW)).isInstanceOf(TopologyRefusedException.class);
    }

    @Test
    void aWrongSchemaDoesNotFixTheFieldsOfAFolderWithoutALog() throws IOException {
        SchemaFieldsCheck.claim(folder, NARROW);
        Files.createFile(
                Files.createDirectories(folder.resolve("raft/group/current")).resolve("raft-meta"));

        SchemaFieldsCheck.claim(folder, Schema.CDN);
        assertThat(folder.resolve("fields")).content().contains("status INTEGER");
    }

    @Test
    void aDamagedLabelIsWrittenAnew() throws IOException {
        SchemaFieldsCheck.claim(folder, Schema.CDN);
        Files.createFile(folder.resolve("checkpoint"));
        Path file = folder.resolve("fields");
        String sound = Files.readString(file);
        Files.writeString(file, sound.replace("path", "bath"));

        SchemaFieldsCheck.claim(folder, Schema.CDN);
        assertThat(file).hasContent(sound);
    }
}
