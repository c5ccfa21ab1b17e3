package skycube.duckdb;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Gives a child the code that its parent started with. It keeps the jars open, since installing another release replaces
 * them while the parent runs. Any thread may call it.
 */
final class ChildClassPath {
    /** @param jar it is empty for a folder of classes. It is no channel, since an interrupt would close that for good */
    private record Entry(Path path, Optional<Object> fileKey, Optional<RandomAccessFile> jar) {}

    private final List<Entry> entries = new ArrayList<>();

    /** It has the jars or folders of these classes. */
    ChildClassPath(Class<?>... types) {
        for (Class<?> type : types) {
            try {
                Path path = locationOf(type);
                entries.add(new Entry(
                        path,
                        fileKeyOf(path),
                        Files.isDirectory(path)
                                ? Optional.empty()
                                : Optional.of(new RandomAccessFile(path.toFile(), "r"))));
            } catch (IOException | URISyntaxException e) {
                throw new IllegalStateException("cannot open the code of " + type, e);
            }
        }
    }

    /** The value of {@code -cp}. Jars that have been replaced are copied into that folder. */
    synchronized String prepareIn(Path folder) throws IOException {
        var paths = new ArrayList<String>();
        for (Entry entry : entries) {
            Path path = entry.path;
            if (entry.jar.isPresent() && !fileKeyOf(path).equals(entry.fileKey)) {
                path = folder.resolve(paths.size() + ".jar");
                copy(entry.jar.get(), path);
            }
            paths.add(path.toString());
        }
        return String.join(File.pathSeparator, paths);
    }

    private static void copy(RandomAccessFile jar, Path to) throws IOException {
        jar.seek(0);
        var buffer = new byte[64 << 10];
        try (OutputStream out = Files.newOutputStream(to)) {
            for (int count; (count = jar.read(buffer)) > 0; ) {
                out.write(buffer, 0, count);
            }
        }
    }

    private static Optional<Object> fileKeyOf(Path path) throws IOException {
        try {
            return Optional.ofNullable(Files.getAttribute(path, "fileKey"));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** It asks for the class's file, since a class from an ahead-of-time cache may have no code source. */
    private static Path locationOf(Class<?> type) throws IOException, URISyntaxException {
        String name = "/" + type.getName().replace('.', '/') + ".class";
        URL file = requireNonNull(type.getResource(name));
        if (file.openConnection() instanceof JarURLConnection jar) {
            return Path.of(jar.getJarFileURL().toURI());
        }
        String text = file.toString();
        return Path.of(new URI(text.substring(0, text.length() - name.length())));
    }
}
