package skycube.site.uplink;

import java.util.List;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.wire.Report.Block;

/** Learns what cells cost on the link, so that a report can be sized before it is coded. */
final class SizeEstimator {
    /** A cell under a name that the codec has never seen. */
    private static final double NEW_CELL_BYTES = 8;

    /** That price is for a name of up to this length. A longer one may be random, and then costs this much again. */
    private static final int USUAL_NAME_BYTES = 32;

    private static final int NAME_BYTES_PER_CELL = 12;

    private double bytesPerCell = NEW_CELL_BYTES;
    private long usualCells;

    /** How many cells it counts as. */
    static long cellsOf(PartialTotals partial) {
        NumberedKeySet names = partial.groups().keys();
        return partial.size() + cellsOfNames(names.size(), names.keyBytes());
    }

    static long cellsIn(List<Block> blocks) {
        return blocks.stream().mapToLong(block -> cellsOf(block.totals())).sum();
    }

    /** What so many names of that length in all add, by being long. */
    static long cellsOfNames(long names, long bytes) {
        return Math.max(0, bytes - USUAL_NAME_BYTES * names) / NAME_BYTES_PER_CELL;
    }

    void learn(long cells, long bytes) {
        if (cells >= WindowOutbox.FEW_GROUPS) {
            // A small report may be all known names, which says little about what a large one would cost.
            double weight = Math.min(1, 2.0 * cells / Math.max(1, usualCells));
            bytesPerCell = Math.max(0.25, weight * bytes / cells + (1 - weight) * bytesPerCell);
            // A window's remainder comes but once in many reports, and costs a tenth more if it is cut in two.
            usualCells = Math.max(cells + cells / 2, usualCells - usualCells / 128);
        }
    }

    long bytesOf(long cells) {
        return (long) (cells * bytesPerCell);
    }

    /** How many cells fit, if none of their names has crossed before. */
    static int newCellsWithin(long bytes) {
        return Math.clamp((long) (bytes / NEW_CELL_BYTES), WindowOutbox.FEW_GROUPS, Integer.MAX_VALUE);
    }

    /** Cells beyond the usual number are taken to be new, as they are when a flood begins. */
    int cellsWithin(long bytes) {
        double usualBytes = usualCells * bytesPerCell;
        double cells = bytes <= usualBytes
                ? bytes / bytesPerCell
                : usualCells + (bytes - usualBytes) / Math.max(bytesPerCell, NEW_CELL_BYTES);
        return (int) Math.max(WindowOutbox.FEW_GROUPS, cells);
    }
}
