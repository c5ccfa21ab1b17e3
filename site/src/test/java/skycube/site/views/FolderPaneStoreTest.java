package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderPaneStoreTest {
    @Test
    void aPaneThatWouldTakeTheLogsRoomFailsAndLeavesNothing(@TempDir Path folder) throws IOException {
        var store = new FolderPaneStore(
                folder, () -> 1_500 - folder.resolve("pane.draft").toFile().length());

        try (PaneStore.Draft draft = store.create("pane")) {
            draft.append(new byte[1_000]);
            assertThatThrownBy(() -> draft.append(new byte[1_000])).isInstanceOf(IOException.class);
        }

        assertThat(folder).isEmptyDirectory();
    }
}
