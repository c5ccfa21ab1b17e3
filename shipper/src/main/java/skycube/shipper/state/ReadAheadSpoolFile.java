package skycube.shipper.state;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.FileOperations;
import skycube.formats.LineBoundaries;
import skycube.shipper.follow.BatchLines;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.refusal.ShipperStopException;

/**
 * The lines that were read while the site kept the shipper waiting, in a file beside the checkpoint. They outlive their
 * own files and the shipper's process. Only the {@link Range} that the checkpoint names counts, so a line passes from
 * its log to the backlog, and from there to a batch, with the one write of a checkpoint.
 *
 * <pre>
 * each entry   its length in four bytes, its CRC-32C in four, a zero, the time of a {@link BatchLines}, and its list of {@link RawLineChunk#write}
 * </pre>
 *
 * <p>An entry of version 4 is only a list that is not empty, so it begins with another byte than zero.
 */
public final class ReadAheadSpoolFile {
    private static final int HEADER_BYTES = 8;

    /** The bytes of the file that are in no batch yet. */
    public record Range(long start, long end) {
        public static final Range EMPTY = new Range(0, 0);
    }

    private record Entry(BatchLines batchLines, long end) {}

    private final Path folder;
    private final Path file;

    private volatile Range range;

    public ReadAheadSpoolFile(Path folder, Range range) {
        this.folder = folder;
        this.file = folder.resolve("backlog");
        this.range = range;
    }

    public Range range() {
        return range;
    }

    public boolean isEmpty() {
        return range.start() == range.end();
    }

    public boolean isFull(long maxBytes) throws IOException {
        return StateDiskQuota.isUsedUp(range.end(), maxBytes, folder);
    }

    public void append(BatchLines batchLines) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE).position(range.end())) {
            write(batchLines, channel);
            channel.force(false);
            if (range.end() == 0) {
                FileOperations.sync(folder);
            }
            range = new Range(range.start(), channel.position());
        }
    }

    /** Takes as many of the oldest lines as make a batch. Save the checkpoint before appending again. */
    public BatchLines take() throws IOException {
        var parts = new ArrayList<RawLineChunk>();
        long throughMillis = BatchLines.UNKNOWN;
        int bytes = 0;
        while (!isEmpty()) {
            Entry entry = entryAt(range.start());
            bytes += entry.batchLines().bytes();
            if (bytes > LineBoundaries.BATCH_BYTES && !parts.isEmpty()) {
                break;
            }
            parts.addAll(entry.batchLines().parts());
            throughMillis = Math.max(throughMillis, entry.batchLines().throughMillis());
            range = entry.end() == range.end() ? Range.EMPTY : new Range(entry.end(), range.end());
        }
        return new BatchLines(parts, throughMillis);
    }

    /** Undoes the last {@link #take}, which began at that range. If the range is empty, the lines come from their logs instead. */
    public void putBack(BatchLines batchLines, Range before) throws IOException {
        if (before.equals(Range.EMPTY)) {
            append(batchLines);
        } else {
            range = before;
        }
    }

    public boolean holds(Predicate<RawLineChunk> wanted) throws IOException {
        for (long at = range.start(); at < range.end(); ) {
            Entry entry = entryAt(at);
            if (entry.batchLines().parts().stream().anyMatch(wanted)) {
                return true;
            }
            at = entry.end();
        }
        return false;
    }

    public void discard(Predicate<RawLineChunk> unwanted) throws IOException {
        moveToEnd(range.end(), unwanted.negate());
    }

    /**
     * Moves the wanted lines before that offset to the end, and drops the others. It copies, so that a crash leaves the
     * old range as it was.
     */
    void moveToEnd(long until, Predicate<RawLineChunk> wanted) throws IOException {
        while (range.start() < until) {
            Entry entry = entryAt(range.start());
            List<RawLineChunk> kept =
                    entry.batchLines().parts().stream().filter(wanted).toList();
            if (!kept.isEmpty()) {
                append(new BatchLines(kept, entry.batchLines().throughMillis()));
            }
            range = new Range(entry.end(), range.end());
        }
        range = isEmpty() ? Range.EMPTY : range;
    }

    /** Call this only once the checkpoint with the present range is saved. */
    public void deleteIfEmpty() throws IOException {
        if (isEmpty()) {
            Files.deleteIfExists(file);
        }
    }

    private static void write(BatchLines batchLines, FileChannel channel) throws IOException {
        var out = new ByteWriter();
        byte[] bytes = out.varint(0)
                .fixed(batchLines.throughMillis())
                .list(batchLines.parts(), part -> part.write(out))
                .toArray();
        ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + bytes.length)
                .putInt(bytes.length)
                .putInt(FileOperations.checksum(bytes, 0, bytes.length))
                .put(bytes)
                .flip();
        while (entry.hasRemaining()) {
            channel.write(entry);
        }
    }

    private Entry entryAt(long offset) throws IOException {
        if (Files.notExists(file) || Files.size(file) < range.end()) {
            throw damaged("is missing or cut short");
        }
        ByteBuffer header = ByteBuffer.wrap(FileOperations.read(file, offset, HEADER_BYTES));
        int length = Math.clamp(Math.min(header.getInt(), range.end() - offset - HEADER_BYTES), 0, 64 << 20);
        byte[] bytes = FileOperations.read(file, offset + HEADER_BYTES, length);
        if (length == 0 || FileOperations.checksum(bytes, 0, length) != header.getInt()) {
            throw damaged("is damaged at byte " + offset);
        }
        var in = new ByteReader(bytes);
        if (bytes[0] != 0) {
            return new Entry(
                    new BatchLines(in.list(() -> RawLineChunk.readVersion4(in)), BatchLines.UNKNOWN),
                    offset + HEADER_BYTES + length);
        }
        in.varint();
        long throughMillis = in.fixed();
        return new Entry(
                new BatchLines(in.list(() -> RawLineChunk.read(in)), throughMillis), offset + HEADER_BYTES + length);
    }

    private ShipperStopException damaged(String how) {
        return new ShipperStopException(
                "%s, which holds unsent lines, %s. Put it back. Failing that, empty %s, which is then a lost state"
                        .formatted(file, how, folder));
    }
}
