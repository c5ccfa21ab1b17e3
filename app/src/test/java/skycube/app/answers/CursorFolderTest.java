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
    void tokensThatUseAFileOfKeysAtOnceAreAllCounted(@TempDir Path path) throws IOException {
        var folder = new CursorFolder(path, 1_000);
        NumberedKeySet keys = NumberedKeySet.unindexed();
        KeyFile held = folder.take(keys);

        try (var threads = Executors.newCachedThreadPool()) {
            List<CompletableFuture<Void>> tokens = Stream.of("a", "b", "c", "d")
                    .map(folder::shareOf)
                    .map(share -> CompletableFuture.runAsync(() -> takeAndGiveBackOften(share, keys), threads))
                    .toList();
            tokens.forEach(CompletableFuture::join);
        }

        assertThat(held.users).isOne();
        assertThat(folder.take(keys)).isSameAs(held);
    }

    private static void takeAndGiveBackOften(CursorFolder share, NumberedKeySet keys) {
        for (int round = 0; round < 200_000; round++) {
            share.giveBack(share.take(keys));
        }
    }
}
