package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import skycube.formats.LineBoundaries;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;

/** The lines that one look at the logs has read, file by file. */
final class LinesRead {

    /** @param log the argument through which the file was found */
    record Part(Path log, FileProgress text, byte[] lines) {}

    private final List<Part> parts = new ArrayList<>();
    private int size;

    /** A file's last line may have to be given its line feed. */
    void add(LogFile file, FileProgress text, byte[] lines) {
        boolean isEnded = LineBoundaries.wholeLength(lines) == lines.length;
        parts.add(new Part(file.listed().log(), text, isEnded ? lines : LineBoundaries.concat(lines, '\n')));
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
