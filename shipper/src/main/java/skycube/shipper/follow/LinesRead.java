package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import skycube.shipper.files.LogFile;
import skycube.shipper.format.Lines;
import skycube.shipper.progress.FileProgress;

/** The lines that one look at the logs has read, file by file. */
final class LinesRead {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    /** @param log the argument through which the file was found */
    record Part(Path log, FileProgress text, byte[] lines) {}

    private final List<Part> parts = new ArrayList<>();
    private int size;

    /** A site skips a byte order mark only at the start of a batch, so the one that begins a file is left out. A file's last line may have to be given its line feed. */
    void add(LogFile file, FileProgress text, byte[] lines) {
        int from = Arrays.mismatch(lines, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length ? BYTE_ORDER_MARK.length : 0;
        byte[] kept = Arrays.copyOfRange(lines, from, lines.length);
        boolean isEnded = Lines.wholeLength(kept) == kept.length;
        parts.add(new Part(file.listed().log(), text, isEnded ? kept : Lines.concat(kept, '\n')));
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
