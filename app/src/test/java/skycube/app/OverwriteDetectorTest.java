package skycube.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverwriteDetectorTest {
    private Path file;
    private OverwriteDetector detector;

    @BeforeEach
    void start(@TempDir Path folder) {
        file = folder.resolve("running");
        detector = new OverwriteDetector(folder);
        detector.renew();
    }

    @Test
    void aBackupFromEarlierInTheSameRunIsNoticed() throws IOException {
        byte[] backup = Files.readAllBytes(file);
        detector.renew();
        assertThat(detector.check()).isEmpty();

        Files.write(file, backup);

        assertThat(detector.check().orElseThrow()).hasMessageContaining("was overwritten with a copy");
    }

    @Test
    void aDeletedFolderIsNoticed() throws IOException {
        Files.delete(file);

        assertThat(detector.check().orElseThrow()).hasMessageContaining("was deleted");
    }

    @Test
    void whatAnEarlierRunLeftAndAnyFlippedBitStopNothing() throws IOException {
        assertThat(new OverwriteDetector(file.getParent()).check()).isEmpty();
        for (int bit = 0; bit < 8 * Files.size(file); bit++) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
            Files.write(file, bytes);

            assertThat(detector.check()).isEmpty();
            detector.renew();
        }
    }
}
