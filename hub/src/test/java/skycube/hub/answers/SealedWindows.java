package skycube.hub.answers;

import java.util.List;
import java.util.Optional;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.ledger.WindowStore;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Report;

/** Makes the frame in which the site fra reports a whole window at once. */
public final class SealedWindows {
    private SealedWindows() {}

    /** Each group has one record, and a name of that prefix and its number. */
    public static WindowStore.Arrival of(SharedPlan sharedPlan, Span window, int groups, String prefix) {
        PartialTotals totals = PartialTotals.empty(sharedPlan.shape());
        for (int group = 0; group < groups; group++) {
            totals.groups().merge(totals.groups().row(new GroupKeyBuilder().text(prefix + group)), 0, 1);
        }
        var report = new Report(
                sharedPlan.view(window),
                sharedPlan.shape(),
                1,
                List.of(),
                false,
                List.of(new Report.Block(List.of(window), totals)),
                List.of(new Report.Status(window, true, 1, 0, null, List.of())));
        var progress = new Progress(1, 0, window.end(), 0, 0, 0);
        return new WindowStore.Arrival(
                "fra", new FrameChainId(1, 0), 0, progress, Optional.empty(), _ -> 0, new Frame(List.of(report)));
    }
}
