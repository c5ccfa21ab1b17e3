package skycube.site.log.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins writes that follow each other in a segment file, since the kernel charges far more for a write than for its bytes. Whoever
 * reads or syncs a file calls {@link #flush} first. Safe for any thread.
 */
final class SegmentAppender {
    /** It holds the batches of a usual entry of the log. */
    private static final int BUFFER_BYTES = 500 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(SegmentAppender.class);

    /** Opens a file to read and write it. */
    interface Opener {
        RandomAccessFile open(Path file) throws IOException;
    }

    private final SegmentFolder folder;
    private final Opener opener;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private long name;
    private long offset;
    private int buffered;

    SegmentAppender(SegmentFolder folder) {
        this(folder, file -> new RandomAccessFile(file.toFile(), "rw"));
    }

    SegmentAppender(SegmentFolder folder, Opener opener) {
        this.folder = folder;
        this.opener = opener;
    }

    synchronized void write(long segment, long at, byte[] bytes) {
        if (segment != name || at != offset + buffered) {
            flush();
            name = segment;
            offset = at;
        }
        for (int copied = 0; copied < bytes.length; ) {
            if (buffered == buffer.length) {
                flush();
            }
            int part = Math.min(bytes.length - copied, buffer.length - buffered);
            System.arraycopy(bytes, copied, buffer, buffered, part);
            buffered += part;
            copied += part;
        }
    }

    /**
     * If it fails, the bytes stay for the next attempt. A sorted file is not added to: it is newer than the checkpoint, and has all the
     * batches that its segment ever got.
     */
    synchronized void flush() {
        if (buffered == 0) {
            return;
        }
        try (var file = opener.open(folder.file(name))) {
            if (offset == 0 || !isSorted(file)) {
                file.seek(offset);
                file.write(buffer, 0, buffered);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        offset += buffered;
        buffered = 0;
    }

    /** Forgets what has not been written, because the log is about to be replayed. */
    synchronized void discard() {
        buffered = 0;
    }

    /** A file whose head cannot be read counts as plain, since it is verified later, and copied from a peer if need be. */
    private boolean isSorted(RandomAccessFile file) throws IOException {
        byte[] head = new byte[SortedBatchGroup.FILE_HEAD.length];
        try {
            return file.read(head) == head.length && SegmentFile.beginsSorted(head);
        } catch (IOException e) {
            LOG.debug("Cannot read the head of {}", folder.file(name), e);
            folder.suspect(List.of(name));
            return false;
        }
    }
}
