package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Name;
import skycube.cube.Range;
import skycube.cube.Span;
import skycube.cube.Split;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * All that a report says apart from its view and its totals. The views of a site report at the same moments, so a frame's thousands of
 * reports have a few outlines between them.
 *
 * @param statuses with {@link #WITHHOLDS} in place of what they withhold, and {@link #HAS_SPLITS} in place of any splits
 */
record Outline(boolean slowed, List<Part> blocks, List<Status> statuses) {
    static final Withheld WITHHOLDS = new Withheld(new long[0], new long[0], false, null);
    static final List<Split> HAS_SPLITS = List.of(new Split(new Range(0, new Name(new byte[0]), 0, 0), List.of()));
    static final Outline EMPTY = new Outline(false, List.of(), List.of());

    record Part(List<Span> windows, Regime regime) {}

    static Outline of(Report report, Regimes regimes) {
        var blocks = new ArrayList<Part>(report.blocks().size());
        for (Block block : report.blocks()) {
            blocks.add(new Part(block.windows(), regimes.of(block, report)));
        }
        var statuses = new ArrayList<Status>(report.statuses().size());
        for (Status status : report.statuses()) {
            statuses.add(with(
                    status,
                    status.withheld() == null ? null : WITHHOLDS,
                    status.splits().isEmpty() ? List.of() : HAS_SPLITS));
        }
        regimes.onSent(report);
        return new Outline(report.slowed(), blocks, statuses);
    }

    static Status with(Status status, @Nullable Withheld withheld, List<Split> splits) {
        return new Status(
                status.window(),
                status.fresh(),
                status.sealedAt(),
                status.late(),
                status.silentProducers(),
                withheld,
                splits);
    }

    /** A small number that one view's outlines tend to have in common. */
    int traits() {
        return 2 * (blocks.isEmpty() ? 0 : blocks.getFirst().regime == Regime.WHOLE ? 1 : 2) + (slowed ? 1 : 0);
    }
}
