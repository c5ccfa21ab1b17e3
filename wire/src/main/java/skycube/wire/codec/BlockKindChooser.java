package skycube.wire.codec;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;

/** Chooses the {@link BlockKind} of each of one view's blocks. Only an encoder needs to, and no choice is wrong. */
final class BlockKindChooser {
    private static final int MAX_WINDOWS = 64;
    /** More groups than this were not asked for by name. */
    private static final int MOST_ASKED = 512;

    /** The latest windows that withhold something, and where each was sealed. */
    private final SortedMap<Span, Long> withholding = new TreeMap<>();

    private long position = -1;
    private int watched;
    private @Nullable Span lastCut;

    BlockKind of(Block block, Report report) {
        Status status = report.statuses().stream()
                .filter(candidate ->
                        block.windows().size() == 1 && block.windows().contains(candidate.window()))
                .findFirst()
                .orElse(null);
        if (status == null) {
            return BlockKind.WHOLE;
        }
        Long before = withholding.get(status.window());
        boolean isOpen = status.sealedAt() == Status.OPEN;
        boolean isRefresh = report.position() != position && (isOpen || before == null || before == Status.OPEN);
        if (status.withheld() == null && before == null && isRefresh) {
            return BlockKind.WHOLE;
        }
        int groups = block.totals().groups().size();
        if (isOpen) {
            watched = isRefresh ? groups : watched;
            return BlockKind.WATCHED;
        }
        if (isRefresh && before != null && groups < 4L * watched + MOST_ASKED) {
            return BlockKind.WATCHED;
        }
        if (groups <= MOST_ASKED) {
            return BlockKind.ASKED;
        }
        boolean isAll = status.withheld() == null && !status.window().equals(lastCut);
        lastCut = isAll ? lastCut : status.window();
        return isAll ? BlockKind.REST : BlockKind.PART_OF_REST;
    }

    void onSent(Report report) {
        position = report.position();
        for (Status status : report.statuses()) {
            if (status.withheld() == null) {
                withholding.remove(status.window());
            } else {
                withholding.put(status.window(), status.sealedAt());
            }
        }
        while (withholding.size() > MAX_WINDOWS) {
            withholding.pollFirstEntry();
        }
    }
}
