package skycube.site.log.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.site.LostRecordsException;
import skycube.site.log.store.Segment.Stretch;

/** Reads a stretch of a segment. On meeting damage it waits for the {@link SegmentRepairer}, and goes on from the same frame. */
final class StretchReader {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Logger LOG = LoggerFactory.getLogger(StretchReader.class);

    private final SegmentFolder folder;
    private final long name;
    private final long end;
    private final long throughPosition;
    private long offset;

    /** @param batch null if it was not wanted */
    record Found(BatchFrame frame, byte @Nullable [] batch) {}

    StretchReader(SegmentFolder folder, long name, Stretch stretch, long throughPosition) {
        this.folder = folder;
        this.name = name;
        this.offset = stretch.from();
        this.end = stretch.to();
        this.throughPosition = throughPosition;
    }

    /** Null at the end. */
    @Nullable
    Found next(Predicate<BatchFrame> wantsBatch) {
        try {
            try {
                return read(wantsBatch);
            } catch (IOException | CorruptException e) {
                if (folder.isGivenUp(name)) {
                    throw new LostRecordsException(new IOException(e));
                }
                LOG.warn("Waiting for a repair: {}", e.getMessage());
                folder.suspect(List.of(name));
                folder.awaitCleared(name, PATIENCE);
                return read(wantsBatch);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the records have expired, or no node has a sound copy", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for a repair");
        }
    }

    private @Nullable Found read(Predicate<BatchFrame> wantsBatch) throws IOException {
        if (offset >= end) {
            return null;
        }
        try (var frames = new FrameReader(folder.file(name), offset, end)) {
            BatchFrame frame = frames.head();
            if (frame.position() > throughPosition) {
                return null;
            }
            var found = new Found(frame, wantsBatch.test(frame) ? frames.batch(frame) : null);
            offset += frame.bytes();
            return found;
        }
    }
}
