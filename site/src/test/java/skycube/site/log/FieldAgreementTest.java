package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Schema;

class FieldAgreementTest {
    private static final Schema NARROW =
            new Schema("requests", Schema.CDN.fields().subList(0, 2), List.of());

    @TempDir
    Path folder;

    @Test
    void aFolderTakesOtherLevelsButNotOtherFields() throws IOException {
        FieldAgreement.claim(folder, Schema.CDN);
        FieldAgreement.claim(folder, new Schema("requests", Schema.CDN.fields(), List.of()));
        assertThatThrownBy(() -> FieldAgreement.claim(folder, NARROW)).hasMessageContaining("status INTEGER");
    }

    @Test
    void aDamagedLabelIsWrittenAnew() throws IOException {
        FieldAgreement.claim(folder, Schema.CDN);
        Path file = folder.resolve("fields");
        String sound = Files.readString(file);
        Files.writeString(file, sound.replace("path", "bath"));

        FieldAgreement.claim(folder, Schema.CDN);
        assertThat(file).hasContent(sound);
    }
}
