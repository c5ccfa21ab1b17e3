package skycube.hub.links;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.TreeSet;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.ledger.WindowStore;
import skycube.wire.Frame;
import skycube.wire.NumberedCells;
import skycube.wire.Report;
import skycube.wire.Report.Block;

/**
 * Limits the time and the disk that applying one frame takes, counted in bytes copied. The codec limits only what a
 * frame decodes to. But a block is copied into each window that it names, and each window may need new totals. The
 * window store holds only a part of that at a time, so the limit is as large as the whole heap if the disk has room. A
 * sound site's frames are far below it.
 */
final class FrameApplyCostLimit {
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

    /**
     * The part of a frame's cost that does not depend on the window store. Any thread may work it out.
     *
     * @param totalsBytes the part of the bytes that its totals take on disk
     */
    record Size(long bytes, long totalsBytes) {
        static final Size NONE = new Size(0, 0);

        static Size of(Frame frame) {
            var views = new LongOpenHashSet(frame.reports().size());
            long otherBytes = 0;
            long totalsBytes = 0;
            for (Report report : frame.reports()) {
                otherBytes = Fold.add(otherBytes, overheadOf(report) + (views.add(report.view()) ? VIEW_BYTES : 0));
                totalsBytes = Fold.add(totalsBytes, totalsBytesOf(report));
            }
            return new Size(Fold.add(otherBytes, totalsBytes), totalsBytes);
        }

        Size plus(Size other) {
            return new Size(Fold.add(bytes, other.bytes), Fold.add(totalsBytes, other.totalsBytes));
        }
    }

    private final WindowStore windowStore;
    private final long heapBytes;

    FrameApplyCostLimit(long heapBytes, WindowStore windowStore) {
        this.windowStore = windowStore;
        this.heapBytes = heapBytes;
    }

    /** @throws CorruptException if the frame is over the limit.  */
    void check(String site, List<Report> reports, Size size) {
        long bytes = Fold.add(size.bytes, COMPARISON_BYTES * comparisonsOf(site, reports));
        if (bytes > LEAST_LIMIT_BYTES && bytes > Math.min(heapBytes, windowStore.freeDiskBytes() / DISK_DIVISOR)) {
            throw new CorruptException("the frame would take " + bytes
                    + " bytes to apply, which is more than the heap, or too much for the disk");
        }
        long totalsBytes = size.totalsBytes;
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
    private long comparisonsOf(String site, List<Report> reports) {
        var lastSeries = new Long2ObjectOpenHashMap<List<WindowSeries>>(reports.size());
        var addedSeries = new Long2LongOpenHashMap(reports.size());
        long comparisons = 0;
        for (Report report : reports) {
            boolean isSame = report.series().equals(lastSeries.put(report.view(), report.series()));
            long added = addedSeries.mergeLong(
                    report.view(), isSame ? 0L : report.series().size(), Long::sum);
            comparisons += (windowStore.markedSeries(site, report.view()) + added)
                    * (Math.min(report.series().size(), MAX_COUNTED_SERIES) + 1);
        }
        return comparisons;
    }

    private static long overheadOf(Report report) {
        long bytesOfWindow = WINDOW_BYTES + HISTOGRAM_BYTES * report.shape().distributions();
        return REPORT_BYTES + windowsOf(report) * bytesOfWindow;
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
