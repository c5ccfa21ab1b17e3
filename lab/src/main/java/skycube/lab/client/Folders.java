package skycube.lab.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;
import skycube.cube.FileOperations;

/** The folders that runs leave their files in. */
public final class Folders {
    public static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

    private Folders() {}

    /** The named folder, which must be new or empty, or else a temporary one. */
    public static Path fresh(@Nullable Path named, String prefix) throws IOException {
        if (named == null) {
            return Files.createTempDirectory(prefix);
        }
        if (!find(named, "").isEmpty()) {
            throw new CommandFailure(named + " is not empty; name a new folder");
        }
        return Files.createDirectories(named);
    }

    /** The files anywhere under the folder whose names end so. */
    public static List<Path> find(Path folder, String suffix) throws IOException {
        return FileOperations.filesUnder(folder).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    public static Path findOne(Path folder, String name) throws IOException {
        List<Path> found = find(folder, name);
        if (found.size() != 1) {
            throw new CommandFailure("expected one " + name + " under " + folder + ", found " + found);
        }
        return found.getFirst();
    }

    /** Deletes the folder with all that is in it, if it exists. */
    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
    }
}
