package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import skycube.app.CommandFailure;
import skycube.app.NativeLibraryFolder;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;

/**
 * Where a hub's store lies within its data folder, and what is known about it before it is opened.
 *
 * <p>The store's version is the name of an empty file in it, {@code format-N}, so that no flipped bit can change it.
 */
record StoreFolder(Path data) {
    private static final String FORMAT_PREFIX = "format-";
    /** Raise the number whenever the meaning of any stored key or value changes. */
    private static final String FORMAT = FORMAT_PREFIX + 1;

    Path store() {
        return data.resolve("store");
    }

    /**
     * Unpacks RocksDB's native library, loads it and deletes its file. The process keeps the file mapped, and would
     * crash if anything were written over it. In a temporary folder, a kill at this moment would leave a copy for good.
     */
    void loadNativeLibrary() throws IOException {
        Path folder = NativeLibraryFolder.orTemporary(data.resolve("native"));
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
        RocksDB.loadLibrary();
        for (Path file : FileOperations.list(folder)) {
            var _ = file.toFile().delete(); // NFS keeps a file that is in use under another name, and refuses this.
        }
    }

    /** Damage that is found while running stops the hub. This note makes the next start set the store aside. */
    void noteDamage(String what) {
        try {
            Files.writeString(damageNote(), what + "\n");
        } catch (IOException _) {
            // The next start will meet the damage for itself.
        }
    }

    /** A stored item can have the right checksum and still be undecodable. It would stop the hub again after each start. */
    void noteIfDamage(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CorruptException) {
                noteDamage(String.valueOf(cause.getMessage()));
                return;
            }
        }
    }

    /**
     * Gives a new store its version, and checks that of an existing one.
     *
     * @throws CommandFailure if the store has another version; it is then unchanged
     * @throws CorruptException if it has none, or damage was noted
     */
    void prepare() throws IOException {
        FileOperations.makeFolder(store());
        List<String> names = FileOperations.list(store()).stream()
                .map(file -> file.toFile().getName())
                .toList();
        for (String name : names) {
            if (name.startsWith(FORMAT_PREFIX) && !name.equals(FORMAT)) {
                throw new CommandFailure(
                        ("%s has %s, but this version of Skycube reads only %s. Nothing in it was changed. Run the"
                                        + " version that wrote it, or start this hub on an empty folder while the other hub is well")
                                .formatted(store(), name, FORMAT));
            }
        }
        if (names.isEmpty()) {
            Files.createFile(store().resolve(FORMAT));
            FileOperations.sync(store());
        } else if (!names.contains(FORMAT)) {
            throw new CorruptException(store() + " has lost its file " + FORMAT);
        } else if (Files.exists(damageNote())) {
            throw new CorruptException(new String(Files.readAllBytes(damageNote()), UTF_8).strip());
        }
    }

    /** Moves the store out of the way, and returns where. */
    Path setAside() throws IOException {
        return new DamagedStores(data).add(store(), data.toFile().getUsableSpace());
    }

    private Path damageNote() {
        return store().resolve("DAMAGED");
    }
}
