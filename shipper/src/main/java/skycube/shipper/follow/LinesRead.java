package skycube.shipper.follow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import skycube.formats.LineBoundaries;
import skycube.shipper.files.LogFile;
import skycube.shipper.progress.FileProgress;

/** The lines that one look at the logs has read, file by file. */
final class LinesRead {

    /** @param offset where the lines begin in the text */
    record Part(LogFile file, FileProgress text, long offset, byte[] lines) {}

    private final List<Part> parts = new ArrayList<>();
    private int size;

    /** A file's last line may have to be given its line feed. */
    void add(LogFile file, FileProgress text, long offset, byte[] lines) {
        boolean isEnded = LineBoundaries.wholeLength(lines) == lines.length;
        parts.add(new Part(file, text, offset, isEnded ? lines : LineBoundaries.concat(lines, '\n')));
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
