package skycube.app.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.NumberedKeySet;

class CursorFolderTest {
    @Test
    void requestsThatUseAFileOfKeysAtOnceAreAllCounted(@TempDir Path path) throws IOException {
        var folder = new CursorFolder(path, 1_000);
        NumberedKeySet keys = NumberedKeySet.unindexed();
        KeyFile held = folder.shareOf("a").take(keys);

        try (var threads = Executors.newCachedThreadPool()) {
            List<CompletableFuture<Void>> requests = Stream.of("a", "a", "a", "a")
                    .map(folder::shareOf)
                    .map(share -> CompletableFuture.runAsync(() -> takeAndGiveBackOften(share, keys), threads))
                    .toList();
            requests.forEach(CompletableFuture::join);
        }

        assertThat(held.users).isOne();
        assertThat(folder.shareOf("a").take(keys)).isSameAs(held);
    }

    private static void takeAndGiveBackOften(CursorFolder share, NumberedKeySet keys) {
        for (int round = 0; round < 200_000; round++) {
            share.giveBack(share.take(keys));
        }
    }
}
