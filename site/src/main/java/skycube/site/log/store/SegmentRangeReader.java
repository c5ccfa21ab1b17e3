package skycube.site.log.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.site.LostRecordsException;
import skycube.site.log.store.SegmentIndex.Stretch;

/**
 * Reads a stretch of a segment. On meeting damage it waits for the {@link SegmentRepairer}, and goes on from the same batch, whichever
 * form the file then has.
 */
final class SegmentRangeReader {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRangeReader.class);

    /** Takes from a section what the scan still wants. It may be called again for the same batches. */
    interface Extractor<T> {
        T extract(SegmentSection section, SegmentScanRequest rest) throws IOException;
    }

    private final SegmentFolder folder;
    private final long name;
    private final Stretch stretch;
    private SegmentScanRequest rest;
    private @Nullable SegmentFile file;
    private @Nullable SegmentSection last;

    SegmentRangeReader(SegmentFolder folder, long name, Stretch stretch, SegmentScanRequest scan) {
        this.folder = folder;
        this.name = name;
        this.stretch = stretch;
        this.rest = scan;
    }

    /** Call it once. */
    <T> void forEach(Extractor<T> extractor, Consumer<T> reader) {
        try {
            while (rest.from() < stretch.to() && !hasPassedPosition()) {
                reader.accept(nextOrRepaired(extractor));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the records have expired, or no node has a sound copy", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for a repair");
        } finally {
            closeFile();
        }
    }

    private boolean hasPassedPosition() {
        return last != null && last.headers().getLast().position() >= rest.throughPosition();
    }

    private <T> T nextOrRepaired(Extractor<T> extractor) throws IOException, InterruptedException {
        try {
            return next(extractor);
        } catch (IOException | CorruptException e) {
            if (folder.isGivenUp(name)) {
                throw new LostRecordsException(new IOException(e));
            }
            LOG.warn("Waiting for a repair: {}", e.getMessage());
            closeFile();
            folder.suspect(List.of(name));
            folder.awaitCleared(name, PATIENCE);
            return next(extractor);
        }
    }

    private <T> T next(Extractor<T> extractor) throws IOException {
        file = file != null ? file : new SegmentFile(folder.file(name));
        last = last != null ? last.next() : file.sectionAt(Math.max(stretch.from(), rest.from()));
        T extracted = extractor.extract(last, rest);
        rest = rest.resumedAt(last.plainEnd());
        return extracted;
    }

    private void closeFile() {
        try (var _ = file) {
            file = null;
            last = null;
        } catch (IOException e) {
            LOG.debug("A file that was only read failed to close", e);
        }
    }
}
