package skycube.hub.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.wire.BlockTotals;
import skycube.wire.FrameChainId;
import skycube.wire.NumberedCells;
import skycube.wire.Report.Status;

/**
 * What one report says of one window.
 *
 * @param advances whether it covers more of the site's log than the hub's answers did, which makes old caps void
 */
record WindowUpdate(
        String site,
        FrameChainId chain,
        long frame,
        boolean advances,
        @Nullable Status status,
        List<BlockTotals> blocks) {
    long cells() {
        long cells = 0;
        for (BlockTotals block : blocks) {
            cells += block.cells();
        }
        return cells;
    }

    /** About how large it is. */
    long bytes() {
        long bytes = status == null
                ? 0
                : 1_000L * status.splits().size() + (status.ranks().isEmpty() ? 0 : status.detailBytes());
        for (BlockTotals block : blocks) {
            for (NumberedCells table : block.byNumber()) {
                bytes += table.keyBytes() + (long) Long.BYTES * table.size() * table.width();
            }
        }
        return bytes;
    }
}
