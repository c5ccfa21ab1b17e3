package skycube.site.log.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;

/**
 * An open segment file, which is either <em>plain</em>, a run of {@link BatchHeader}s, or <em>sorted</em>, a run of {@link SortedBatchGroup}s.
 * The index knows only the plain form, so a batch is always addressed by its offset in that. The file stays readable when it is
 * replaced. Any flaw is a {@link CorruptException} that names the place.
 */
final class SegmentFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);

    private final Path path;
    private final RandomAccessFile file;

    SegmentFile(Path path) throws IOException {
        this.path = path;
        this.file = new RandomAccessFile(path.toFile(), "r");
    }

    static boolean isSorted(Path path) throws IOException {
        return Files.exists(path) && beginsSorted(FileOperations.read(path, 0, SortedBatchGroup.FILE_HEAD.length));
    }

    static boolean beginsSorted(byte[] bytes) {
        return Arrays.equals(Arrays.copyOf(bytes, SortedBatchGroup.FILE_HEAD.length), SortedBatchGroup.FILE_HEAD);
    }

    static boolean isSound(Path path, SegmentIndex.Content content) {
        try {
            verify(path, content);
            return true;
        } catch (IOException | CorruptException e) {
            LOG.debug("Not sound: {}", e.toString());
            return false;
        }
    }

    /** Whether the file reaches to the content's end. Of a sorted file, which is shorter than its plain form, it reads the groups' heads. */
    static boolean isLongEnough(Path path, SegmentIndex.Content content) {
        long length = path.toFile().length();
        if (length >= content.length()) {
            return true;
        }
        try (var file = new SegmentFile(path)) {
            return isSorted(path)
                    && file.sectionAt(content.length() - 1) instanceof SortedBatchGroup last
                    && last.end() <= length;
        } catch (IOException | CorruptException _) {
            return false;
        }
    }

    /** Checks every byte that stands for the content. Batches that follow it are of no account. */
    static void verify(Path path, SegmentIndex.Content content) throws IOException {
        try (var file = new SegmentFile(path)) {
            var found = SegmentIndex.Content.empty(content.name());
            for (SegmentSection section = file.sectionAt(found.length()); ; section = section.next()) {
                section.verify();
                for (BatchHeader header : section.headers()) {
                    found = found.length() < content.length() ? found.with(header) : found;
                }
                if (section.plainEnd() >= content.length()) {
                    break;
                }
            }
            if (!found.equals(content)) {
                throw file.flaw(0, content + ", found " + found);
            }
        }
    }

    /** The section with the batch that begins at that offset of the plain form. */
    SegmentSection sectionAt(long plainOffset) throws IOException {
        byte[] head = read(0, BatchHeader.FILE_HEAD.length);
        if (Arrays.equals(head, BatchHeader.FILE_HEAD)) {
            return PlainBatch.read(this, plainOffset);
        }
        if (!beginsSorted(head)) {
            throw flaw(0, "a segment of version 1 or 2");
        }
        SegmentSection section = SortedBatchGroup.read(this, head.length, head.length);
        while (section.plainEnd() <= plainOffset) {
            section = section.next();
        }
        return section;
    }

    byte[] read(long at, int length) throws IOException {
        if (length < 0 || at + length > file.length()) {
            throw flaw(at, length + " more bytes, found the file's end");
        }
        byte[] bytes = new byte[length];
        file.seek(at);
        file.readFully(bytes);
        return bytes;
    }

    byte[] read(long at, int length, int checksum) throws IOException {
        byte[] bytes = read(at, length);
        int found = FileOperations.checksum(bytes, 0, length);
        if (found != checksum) {
            throw flaw(at, "checksum %08x, found %08x".formatted(checksum, found));
        }
        return bytes;
    }

    CorruptException flaw(long at, String expected) {
        return new CorruptException(path + ", at byte " + at + ": expected " + expected);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
