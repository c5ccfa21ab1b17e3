package skycube.hub.links;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.TreeSet;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.Series;
import skycube.cube.Span;
import skycube.hub.ledger.WindowStore;
import skycube.wire.Frame;
import skycube.wire.NumberedCells;
import skycube.wire.Report;
import skycube.wire.Report.Block;

/**
 * Bounds the time and the disk that applying one frame takes, counted in bytes copied. The codec bounds only what a frame decodes to, but a block
 * is copied into each window that it names, and each window may need new totals. The window store holds only a part of that at a time.
 * The limit is as much as the whole heap, if the disk has room for that. It is far above a sound site's frames.
 */
final class FrameLimit {
    private static final long REPORT_BYTES = 1_000;
    /** For its coverage marks and meters, and its part of the commit. */
    private static final long VIEW_BYTES = 8_000;

    private static final long WINDOW_BYTES = 4_000;
    private static final long HISTOGRAM_BYTES = 500;
    private static final long CELL_BYTES = 8;
    private static final long TOTAL_BYTES = 4;

    /** Comparing a series with one of the site's coverage marks takes as long as copying this much. */
    private static final long COMPARISON_BYTES = 20;

    /** Hundreds of queries can share a view, each with its own windows, and must not make its reports too costly to take. */
    private static final int MAX_COUNTED_SERIES = 16;

    /** A frame of this much is taken however small the hub is, if the disk has room for its totals. */
    private static final long LEAST_LIMIT_BYTES = 256 << 20;

    /** A large frame is written twice, and its tables may spill. */
    private static final long DISK_DIVISOR = 3;

    /** The store needs up to this much room to merge its files. A smaller disk keeps half of its room for that. */
    private static final long MERGE_BYTES = 768 << 20;

    /** Totals of this much are taken however full the disk is, since the hub has room in reserve. */
    private static final long LEAST_TOTALS_BYTES = 4 << 20;

    private final WindowStore windowStore;
    private final long heapBytes;

    FrameLimit(long heapBytes, WindowStore windowStore) {
        this.windowStore = windowStore;
        this.heapBytes = heapBytes;
    }

    /** @throws CorruptException if the frame is over the limit.  */
    void check(String site, Frame frame) {
        long bytes = Fold.add(bytesOf(frame), COMPARISON_BYTES * comparisonsOf(site, frame));
        if (bytes > LEAST_LIMIT_BYTES && bytes > Math.min(heapBytes, windowStore.freeDiskBytes() / DISK_DIVISOR)) {
            throw new CorruptException("the frame would take " + bytes
                    + " bytes to apply, which is more than the heap, or too much for the disk");
        }
        long totalsBytes =
                frame.reports().stream().mapToLong(FrameLimit::totalsBytesOf).reduce(0, Fold::add);
        if (totalsBytes > LEAST_TOTALS_BYTES && totalsBytes > roomForTotals()) {
            throw new CorruptException(
                    "the frame's totals would take " + totalsBytes + " bytes, which is too much for the disk");
        }
    }

    private long roomForTotals() {
        long freeBytes = windowStore.freeDiskBytes();
        return (freeBytes - Math.min(freeBytes / 2, MERGE_BYTES)) / DISK_DIVISOR;
    }

    /** A report that names other series than the one before it may add as many coverage marks. */
    private long comparisonsOf(String site, Frame frame) {
        var lastSeries =
                new Long2ObjectOpenHashMap<List<Series>>(frame.reports().size());
        var addedSeries = new Long2LongOpenHashMap(frame.reports().size());
        long comparisons = 0;
        for (Report report : frame.reports()) {
            boolean isSame = report.series().equals(lastSeries.put(report.view(), report.series()));
            long added = addedSeries.mergeLong(
                    report.view(), isSame ? 0L : report.series().size(), Long::sum);
            comparisons += (windowStore.markedSeries(site, report.view()) + added)
                    * (Math.min(report.series().size(), MAX_COUNTED_SERIES) + 1);
        }
        return comparisons;
    }

    /** The part that does not depend on the window store. Any thread may ask. */
    static long bytesOf(Frame frame) {
        var views = new LongOpenHashSet(frame.reports().size());
        long bytes = 0;
        for (Report report : frame.reports()) {
            bytes = Fold.add(bytes, Fold.add(bytesOf(report), views.add(report.view()) ? VIEW_BYTES : 0));
        }
        return bytes;
    }

    private static long bytesOf(Report report) {
        long bytesOfWindow = WINDOW_BYTES + HISTOGRAM_BYTES * report.shape().distributions();
        return Fold.add(totalsBytesOf(report), REPORT_BYTES + windowsOf(report) * bytesOfWindow);
    }

    private static int windowsOf(Report report) {
        if (report.statuses().isEmpty() && report.blocks().size() == 1) {
            return report.blocks().getFirst().windows().size();
        }
        var windows = new TreeSet<Span>();
        report.statuses().forEach(status -> windows.add(status.window()));
        report.blocks().forEach(block -> windows.addAll(block.windows()));
        return windows.size();
    }

    private static long totalsBytesOf(Report report) {
        long bytes = 0;
        for (Block block : report.blocks()) {
            List<NumberedCells> tables = block.content().byNumber();
            for (int index = 0; index < tables.size(); index++) {
                NumberedCells table = tables.get(index);
                long keyBytes = index % (1 + report.shape().distributions()) == 0 ? table.keyBytes() : 0;
                long each = CELL_BYTES + keyBytes + table.size() * (CELL_BYTES + TOTAL_BYTES * table.width());
                bytes = Fold.add(bytes, block.windows().size() * each);
            }
        }
        return bytes;
    }
}
