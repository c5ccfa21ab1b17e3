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
import skycube.cube.Disk;
import skycube.shipper.follow.Records;
import skycube.shipper.format.Lines;
import skycube.shipper.refusal.Refusal;

/**
 * The lines that were read while the site kept the shipper waiting, in a file beside the checkpoint. They outlive their
 * own files and the shipper's process. Only the {@link Range} that the checkpoint names counts, so a line passes from
 * its log to the backlog, and from there to a batch, with the one write of a checkpoint.
 *
 * <pre>
 * each entry   its length in four bytes, its CRC-32C in four, and a list of {@link Records#write}
 * </pre>
 *
 * <p>An entry is one look at all logs. It goes into a batch whole, so that no log gets ahead of another in time.
 */
public final class Backlog {
    private static final int HEADER_BYTES = 8;

    /** The bytes of the file that are in no batch yet. */
    public record Range(long start, long end) {
        public static final Range EMPTY = new Range(0, 0);
    }

    private record Entry(List<Records> look, long end) {}

    private final Path folder;
    private final Path file;
    private final long maxBytes;
    private Range range;

    public Backlog(Path folder, Range range, long maxBytes) {
        this.folder = folder;
        this.file = folder.resolve("backlog");
        this.range = range;
        this.maxBytes = maxBytes;
    }

    public Range range() {
        return range;
    }

    public boolean isEmpty() {
        return range.start() == range.end();
    }

    /** It also leaves as much room on its disk as it takes. */
    public boolean isFull() throws IOException {
        return range.end() >= Math.min(maxBytes, Files.getFileStore(folder).getUsableSpace());
    }

    public void append(List<Records> look) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE).position(range.end())) {
            write(look, channel);
            channel.force(false);
            if (range.end() == 0) {
                Disk.sync(folder);
            }
            range = new Range(range.start(), channel.position());
        }
    }

    /** Takes as many of the oldest lines as make a batch. Save the checkpoint before appending again. */
    public List<Records> take() throws IOException {
        var batch = new ArrayList<Records>();
        int bytes = 0;
        while (!isEmpty()) {
            Entry entry = entryAt(range.start());
            bytes += entry.look().stream()
                    .mapToInt(records -> records.jsonLines().length)
                    .sum();
            if (bytes > Lines.BATCH_BYTES && !batch.isEmpty()) {
                break;
            }
            batch.addAll(entry.look());
            range = entry.end() == range.end() ? Range.EMPTY : new Range(entry.end(), range.end());
        }
        return batch;
    }

    public boolean holds(Predicate<Records> wanted) throws IOException {
        for (long at = range.start(); at < range.end(); ) {
            Entry entry = entryAt(at);
            if (entry.look().stream().anyMatch(wanted)) {
                return true;
            }
            at = entry.end();
        }
        return false;
    }

    /** Copies the others to the end, so that a crash leaves the old range as it was. */
    public void discard(Predicate<Records> unwanted) throws IOException {
        long end = range.end();
        while (range.start() < end) {
            Entry entry = entryAt(range.start());
            List<Records> kept = entry.look().stream().filter(unwanted.negate()).toList();
            if (!kept.isEmpty()) {
                append(kept);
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

    private static void write(List<Records> look, FileChannel channel) throws IOException {
        var out = new ByteWriter();
        byte[] bytes = out.list(look, records -> records.write(out)).toArray();
        ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + bytes.length)
                .putInt(bytes.length)
                .putInt(Disk.checksum(bytes, 0, bytes.length))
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
        ByteBuffer header = ByteBuffer.wrap(Disk.read(file, offset, HEADER_BYTES));
        int length = Math.clamp(Math.min(header.getInt(), range.end() - offset - HEADER_BYTES), 0, 64 << 20);
        byte[] bytes = Disk.read(file, offset + HEADER_BYTES, length);
        if (length == 0 || Disk.checksum(bytes, 0, length) != header.getInt()) {
            throw damaged("is damaged at byte " + offset);
        }
        var in = new ByteReader(bytes);
        return new Entry(in.list(() -> Records.read(in)), offset + HEADER_BYTES + length);
    }

    private Refusal damaged(String how) {
        return new Refusal(
                "%s, which holds unsent lines, %s. Put it back. Failing that, empty %s, which is then a lost state"
                        .formatted(file, how, folder));
    }
}
