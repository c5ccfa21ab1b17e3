package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.DataFolder;
import skycube.app.FolderOwner;

class SharedMemoryWriteMarkerTest {
    private static final FolderOwner REFOUNDED = new FolderOwner("east in b", List.of("east in a"));

    @TempDir
    Path folder;

    @Test
    void theHubOfARefoundedClusterKeepsItsHint() throws IOException {
        write("east in a", 1);

        SharedMemoryWriteMarker.inherit(home(), REFOUNDED);

        assertThat(recall("east in b")).contains(new byte[] {1});
    }

    @Test
    void aHintFromBeforeTheRefoundingNeverReplacesALaterOne() throws IOException {
        write("east in a", 1);
        write("east in b", 2);

        SharedMemoryWriteMarker.inherit(home(), REFOUNDED);

        assertThat(recall("east in b")).contains(new byte[] {2});
        assertThat(recall("east in a")).isEmpty();
    }

    private void write(String owner, int marker) throws IOException {
        try (var hint = hintOf(owner)) {
            hint.begin();
            hint.write(new byte[] {(byte) marker});
        }
    }

    private Optional<byte[]> recall(String owner) throws IOException {
        try (var hint = hintOf(owner)) {
            return hint.recall();
        }
    }

    private SharedMemoryWriteMarker hintOf(String owner) throws IOException {
        DataFolder.lock(folder.resolve(owner), owner).close();
        return new SharedMemoryWriteMarker(home(), folder.resolve(owner));
    }

    private Path home() {
        return folder.resolve("hints");
    }
}
