package skycube.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path folder;

    @Test
    void oneProcessAtATimeHoldsIt() throws IOException {
        try (var _ = DataFolder.lock(folder, "hub east")) {
            assertThatThrownBy(() -> DataFolder.lock(folder, "hub east")).hasMessageContaining("another process");
        }
        DataFolder.lock(folder, "hub east").close();
    }

    @Test
    void anotherNodesFolderIsRefused() throws IOException {
        DataFolder.lock(folder, "hub east").close();

        assertThatThrownBy(() -> DataFolder.lock(folder, "hub west")).hasMessageContaining("belongs to hub east");
    }

    @Test
    void noFlippedBitInItsLabelLocksTheOwnerOut() throws IOException {
        DataFolder.lock(folder, "hub east").close();
        byte[] label = Files.readAllBytes(folder.resolve("identity"));

        for (int at = 0; at < label.length; at++) {
            byte[] damaged = label.clone();
            damaged[at] ^= (byte) (1 << at % 8);
            Files.write(folder.resolve("identity"), damaged);
            DataFolder.lock(folder, "hub east").close();
            assertThat(folder.resolve("identity")).hasBinaryContent(label);
        }
    }
}
