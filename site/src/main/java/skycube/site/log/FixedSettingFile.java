package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import skycube.cube.Digest;
import skycube.cube.FileOperations;
import skycube.wire.TopologyRefusedException;

/**
 * A file that notes something of the topology which cannot change in a log's life. It is one line: {@code 1 DIGEST TEXT}.
 * It binds nothing if it is damaged, or if the folder holds no log yet.
 */
record FixedSettingFile(Path folder, String name) {
    /**
     * Returns whether the file has that text already.
     *
     * @param refusal makes the message from the text that was found
     * @throws TopologyRefusedException if the folder holds a log with another text
     */
    boolean check(String text, UnaryOperator<String> refusal) throws IOException {
        Path file = folder.resolve(name);
        String found = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        String foundText = found.strip().replaceFirst("1 \\S+ ", "");
        if (found.equals(line(text))) {
            return true;
        }
        if (found.equals(line(foundText)) && holdsLog(folder)) {
            throw new TopologyRefusedException(refusal.apply(foundText));
        }
        return false;
    }

    void write(String text) throws IOException {
        FileOperations.replace(folder.resolve(name), line(text).getBytes(UTF_8));
    }

    /** A node that never took part has written only Ratis's note of its term, and small files of its own. */
    static boolean holdsLog(Path folder) throws IOException {
        return FileOperations.filesUnder(folder).stream()
                .map(file -> file.toFile().getName())
                .anyMatch(name -> name.equals("checkpoint")
                        || name.endsWith(".records")
                        || name.matches("log_(inprogress_)?[0-9-]+"));
    }

    private static String line(String text) {
        return "1 %016x %s\n".formatted(Digest.of(text), text);
    }
}
