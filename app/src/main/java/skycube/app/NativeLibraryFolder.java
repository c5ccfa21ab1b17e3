package skycube.app;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import skycube.duckdb.ChildProcesses;

/** Chooses where native libraries are unpacked. The temporary folder of a hardened server is mounted {@code noexec}, and none loads from there. */
public final class NativeLibraryFolder {
    private NativeLibraryFolder() {}

    /**
     * Call it before zstd, Snappy or DuckDB is first used. It takes the temporary folder, else one of those, and else the user's cache.
     *
     * @throws CommandFailure if none will do
     */
    public static void choose(Path... own) {
        Path folder = firstUsableOf(
                Stream.of(Stream.of(Path.of(System.getProperty("java.io.tmpdir"))), Stream.of(own), Stream.of(cache()))
                        .flatMap(paths -> paths)
                        .toList());
        System.setProperty("ZstdTempFolder", folder.toString());
        System.setProperty("org.xerial.snappy.tempdir", folder.toString());
        ChildProcesses.unpackLibrariesUnder(folder);
    }

    /** The same for a process that has that data folder. */
    public static void chooseFor(DataFolder data) {
        choose(data.path().resolve(".native"));
    }

    /** Returns that folder if a library loads from it, and else a new one in the folder that {@link #choose} has taken. */
    public static Path orTemporary(Path wanted) throws IOException {
        return isUsable(wanted) ? wanted : ChildProcesses.newLibraryFolder();
    }

    static Path firstUsableOf(List<Path> folders) {
        return folders.stream()
                .filter(NativeLibraryFolder::isUsable)
                .findFirst()
                .orElseThrow(() -> new CommandFailure(
                        ("no native library can be loaded, since each of %s is mounted noexec or cannot be written. Name another"
                                        + " temporary folder with SKYCUBE_JAVA_OPTS=-Djava.io.tmpdir=DIR")
                                .formatted(folders)));
    }

    /** The kernel calls no file executable that lies on a {@code noexec} mount. */
    private static boolean isUsable(Path folder) {
        try {
            Files.createDirectories(folder);
            Path trial = Files.createTempFile(folder, "skycube", ".trial");
            try {
                return Files.isExecutable(
                        Files.setPosixFilePermissions(trial, PosixFilePermissions.fromString("rwx------")));
            } finally {
                Files.delete(trial);
            }
        } catch (IOException _) {
            return false;
        }
    }

    /** The first variable is systemd's. */
    private static Path cache() {
        return System.getenv("CACHE_DIRECTORY") instanceof String folder
                ? Path.of(folder)
                : Path.of(System.getProperty("user.home"), ".cache", "skycube");
    }
}
