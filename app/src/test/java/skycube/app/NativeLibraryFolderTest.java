package skycube.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A test may mount nothing, so a folder that cannot be written stands in for one that is {@code noexec}. */
class NativeLibraryFolderTest {
    @Test
    void theFirstFolderThatWillDoIsTakenAndLeftEmpty(@TempDir Path folder) throws IOException {
        Path unusable = Files.createFile(folder.resolve("file")).resolve("tmp");
        Path own = folder.resolve("own");

        assertThat(NativeLibraryFolder.firstUsableOf(List.of(unusable, own)))
                .isEqualTo(own)
                .isEmptyDirectory();
        assertThatThrownBy(() -> NativeLibraryFolder.firstUsableOf(List.of(unusable)))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContainingAll("noexec", "java.io.tmpdir");
    }
}
