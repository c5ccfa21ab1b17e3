package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.wire.RankReply;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * All that a report says apart from its view and its totals. The views of a site report at the same moments, so a frame's thousands of
 * reports have a few outlines between them.
 *
 * @param statuses with {@link #WITHHOLDS} in place of what they withhold, and {@link #HAS_SPLITS} in place of any splits and ranks
 */
record ReportOutline(boolean slowed, List<Part> blocks, List<Status> statuses) {
    static final Withheld WITHHOLDS = new Withheld(new long[0], new long[0], false, null);
    static final List<RangeSplit> HAS_SPLITS =
            List.of(new RangeSplit(new DistributionValueRange(0, new GroupKey(new byte[0]), 0, 0), List.of()));
    static final ReportOutline EMPTY = new ReportOutline(false, List.of(), List.of());

    record Part(List<Span> windows, BlockKind regime) {}

    static ReportOutline of(Report report, BlockKindChooser regimes) {
        var blocks = new ArrayList<Part>(report.blocks().size());
        for (Block block : report.blocks()) {
            blocks.add(new Part(block.windows(), regimes.of(block, report)));
        }
        var statuses = new ArrayList<Status>(report.statuses().size());
        for (Status status : report.statuses()) {
            statuses.add(with(
                    status,
                    status.withheld() == null ? null : WITHHOLDS,
                    status.hasReplies() ? HAS_SPLITS : List.of(),
                    List.of()));
        }
        regimes.onSent(report);
        return new ReportOutline(report.slowed(), blocks, statuses);
    }

    static Status with(Status status, @Nullable Withheld withheld, List<RangeSplit> splits, List<RankReply> ranks) {
        return new Status(
                status.window(),
                status.fresh(),
                status.sealedAt(),
                status.late(),
                status.silentProducers(),
                withheld,
                splits,
                ranks);
    }

    /** A small number that one view's outlines tend to have in common. */
    int traits() {
        return 2 * (blocks.isEmpty() ? 0 : blocks.getFirst().regime == BlockKind.WHOLE ? 1 : 2) + (slowed ? 1 : 0);
    }
}
