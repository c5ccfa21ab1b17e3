package skycube.app.ship;

import java.util.Collections;
import java.util.List;
import java.nio.file.Path;
import java.util.ArrayList;

/** The lines that one look at the logs has read, file by file. */
final class LinesRead {
    /** @param log the argument through which the file was found */
    record Part(Path log, FileProgress text, byte[] lines) {}

    private final List<Part> parts = new ArrayList<>();
    private int size;

    void add(LogFile file, FileProgress text, byte[] lines) {
        parts.add(new Part(file.listed().log(), text, lines));
        size += lines.length;
    }

    List<Part> parts() {
        return Collections.unmodifiableList(parts);
    }

    /** In bytes. */
    int size() {
        return size;
    }
}
