package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileOperationsTest {
    @Test
    void aDiskThatIsMountedInsideIsListedWithoutItsLostAndFound(@TempDir Path folder) throws Exception {
        Files.createFile(
                Files.createDirectories(folder.resolve("records/lost+found")).resolve("#12"));
        Path kept = Files.createFile(folder.resolve("records/kept"));

        assertThat(FileOperations.filesUnder(folder)).containsExactly(kept);
    }

    @Test
    void aFolderIsListedWhileOneOfItsFilesIsRenamed(@TempDir Path folder) throws Exception {
        Path kept =
                Files.createFile(Files.createDirectory(folder.resolve("inner")).resolve("kept"));
        Path draft = Files.createFile(folder.resolve("draft"));

        try (var thread = Executors.newSingleThreadExecutor()) {
            var renaming = thread.submit(() -> {
                for (int round = 0; round < 5_000; round++) {
                    Files.move(Files.move(draft, folder.resolve("renamed")), draft);
                }
                return draft;
            });
            while (!renaming.isDone()) {
                assertThat(FileOperations.filesUnder(folder)).contains(kept);
            }
            assertThat(FileOperations.filesUnder(folder)).containsExactly(renaming.get(), kept);
        }
    }
}
