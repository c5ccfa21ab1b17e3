package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.CorruptException;

class StoreFolderTest {
    @Test
    void onlyAnUndecodableItemHasTheNextStartSetTheStoreAside(@TempDir Path data) throws IOException {
        var folder = new StoreFolder(data);
        folder.prepare();
        folder.noteIfDamage(new IllegalStateException("an invariant"));
        folder.prepare();

        folder.noteIfDamage(new CompletionException(new CorruptException("a board is cut short")));

        assertThatThrownBy(folder::prepare).isInstanceOf(CorruptException.class).hasMessage("a board is cut short");
    }
}
