package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import skycube.cube.CorruptException;

/** Where a hub's store lies within its data folder, and what becomes of one that is damaged. */
record StoreFolder(Path data) {
    Path store() {
        return data.resolve("store");
    }

    /**
     * RocksDB's native library is unpacked here under one name. In a temporary folder, each kill would leave a copy.
     */
    Path nativeLibrary() throws IOException {
        return Files.createDirectories(data.resolve("native"));
    }

    /** Damage that is found while running stops the hub. This note makes the next start set the store aside. */
    void noteDamage(String what) {
        try {
            Files.writeString(damageNote(), what + "\n");
        } catch (IOException _) {
            // The next start will meet the damage for itself.
        }
    }

    void requireNoDamageNoted() throws IOException {
        if (Files.exists(damageNote())) {
            throw new CorruptException(new String(Files.readAllBytes(damageNote()), UTF_8).strip());
        }
    }

    /** Keeps only the latest damaged store, and returns where. */
    Path setAside() throws IOException {
        Path aside = data.resolve("store.damaged");
        if (Files.exists(aside)) {
            try (Stream<Path> files = Files.walk(aside)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
        return Files.move(store(), aside);
    }

    private Path damageNote() {
        return store().resolve("DAMAGED");
    }
}
