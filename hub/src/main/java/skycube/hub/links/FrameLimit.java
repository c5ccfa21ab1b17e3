package skycube.hub.links;

import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Cells;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.Partial;
import skycube.wire.Frame;
import skycube.wire.Report;

/**
 * Bounds what applying one frame takes of the heap. The codec bounds only what a frame decodes to, but a block is copied into
 * each window that it names, and each window may need a new board.
 */
final class FrameLimit {
    private static final long REPORT_BYTES = 1_000;
    private static final long BOARD_BYTES = 4_000;
    private static final long HISTOGRAM_BYTES = 500;
    private static final long CELL_BYTES = 8;
    private static final long TOTAL_BYTES = 4;

    /** Keys of a usual length have mostly come before. Longer ones are taken to be new, and are then copied several times. */
    private static final long USUAL_KEY_BYTES = 32;

    private static final long LONG_KEY_COPIES = 4;

    private final long maxBytes;

    FrameLimit(long heapBytes) {
        maxBytes = Math.clamp(heapBytes / 2, 256 << 20, 1 << 30);
    }

    /** @throws CorruptException if the frame is over the limit. A site begins its next chain with small reports. */
    void check(Frame frame) {
        long bytes = frame.reports().stream().mapToLong(FrameLimit::bytesOf).reduce(0, Fold::add);
        if (bytes > maxBytes) {
            throw new CorruptException(
                    "the frame would take " + bytes + " bytes to apply, and the limit is " + maxBytes);
        }
    }

    private static long bytesOf(Report report) {
        long windows = Stream.concat(
                        report.statuses().stream().map(Report.Status::window),
                        report.blocks().stream().flatMap(block -> block.windows().stream()))
                .collect(Collectors.toCollection(TreeSet::new))
                .size();
        long copies = report.blocks().stream()
                .mapToLong(block -> block.windows().size() * bytesOf(block.totals()))
                .reduce(0, Fold::add);
        return Fold.add(
                copies,
                REPORT_BYTES
                        + windows
                                * (BOARD_BYTES
                                        + HISTOGRAM_BYTES * report.shape().distributions()));
    }

    private static long bytesOf(Partial totals) {
        Cells groups = totals.groups();
        long bytes = bytesOf(groups) + groups.keys().keyBytes();
        for (Cells histogram : totals.histograms()) {
            bytes += CELL_BYTES + bytesOf(histogram);
        }
        return CELL_BYTES + bytes;
    }

    private static long bytesOf(Cells cells) {
        long excessKeyBytes = Math.max(0, cells.keys().keyBytes() - USUAL_KEY_BYTES * cells.size());
        return cells.size() * (CELL_BYTES + TOTAL_BYTES * cells.width()) + (LONG_KEY_COPIES - 1) * excessKeyBytes;
    }
}
