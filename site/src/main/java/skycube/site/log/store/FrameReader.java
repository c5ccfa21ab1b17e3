package skycube.site.log.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import skycube.cube.CorruptException;
import skycube.cube.Disk;

/**
 * Walks over the frames in a stretch of a segment file. Any flaw is a {@link CorruptException} that names the place.
 */
final class FrameReader implements Closeable {
    private final Path path;
    private final RandomAccessFile file;
    private final long end;
    private long offset;

    FrameReader(Path path, long from, long end) throws IOException {
        this.path = path;
        this.file = new RandomAccessFile(path.toFile(), "r");
        this.offset = from;
        this.end = end;
    }

    /** Checks every byte of the file's first {@code content.length()}. What follows them is of no account. */
    static void verify(Path path, Segment.Content content) throws IOException {
        try (var frames = new FrameReader(path, BatchFrame.FILE_HEAD.length, content.length())) {
            if (!Arrays.equals(frames.read(0, BatchFrame.FILE_HEAD.length), BatchFrame.FILE_HEAD)) {
                throw frames.flaw("a segment of version 1");
            }
            long digest = 0;
            while (frames.hasNext()) {
                BatchFrame frame = frames.head();
                frames.batch(frame);
                frames.pass(frame);
                digest = frame.extend(digest);
            }
            if (digest != content.digest()) {
                throw frames.flaw("digest " + content.digest() + ", found " + digest);
            }
        }
    }

    boolean hasNext() {
        return offset < end;
    }

    BatchFrame head() throws IOException {
        BatchFrame frame = BatchFrame.read(read(offset, BatchFrame.HEAD_BYTES))
                .orElseThrow(() -> flaw("a head that fits its checksum"));
        if (frame.batchBytes() < 0 || offset + frame.bytes() > end) {
            throw flaw("a frame that ends by byte " + end + ", found one of " + frame.bytes() + " bytes");
        }
        return frame;
    }

    byte[] batch(BatchFrame frame) throws IOException {
        byte[] batch = read(offset + BatchFrame.HEAD_BYTES, frame.batchBytes());
        int found = Disk.checksum(batch, 0, batch.length);
        if (found != frame.batchChecksum()) {
            throw flaw("checksum %08x, found %08x".formatted(frame.batchChecksum(), found));
        }
        return batch;
    }

    void pass(BatchFrame frame) {
        offset += frame.bytes();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private byte[] read(long at, int length) throws IOException {
        if (at + length > file.length()) {
            throw flaw(length + " more bytes, found the file's end");
        }
        byte[] bytes = new byte[length];
        file.seek(at);
        file.readFully(bytes);
        return bytes;
    }

    private CorruptException flaw(String expected) {
        return new CorruptException(path + ", at byte " + offset + ": expected " + expected);
    }
}
