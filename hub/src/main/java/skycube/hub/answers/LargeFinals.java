package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.wire.FleetSite;
import skycube.wire.OrderMessage.Ask;

/** Decides which final answers go to the {@link LargeFinalBuilder}, and what the sites must send for them. */
final class LargeFinals {
    private final WindowStore windowStore;
    private final RollCall rollCall;
    private final FinalPublisher publisher;
    private final ChangedWindows changed;
    private final LargeFinalBuilder builder;

    LargeFinals(
            WindowStore windowStore,
            RollCall rollCall,
            FinalPublisher publisher,
            ChangedWindows changed,
            LargeFinalBuilder builder) {
        this.windowStore = windowStore;
        this.rollCall = rollCall;
        this.publisher = publisher;
        this.changed = changed;
        this.builder = builder;
    }

    /** Gives up the answers in hand whose windows end after that time. */
    void abandonAfter(long time) {
        builder.abandonAfter(time);
    }

    /** About how long the merges on disk take that those answers need. */
    long millisToMerge(Stream<PendingAnswer> pendingAnswers) {
        return builder.millisToMerge(pendingAnswers);
    }

    /** Calls on the builder if the answer needs it. Returns, by site, the asks for a merge if it needs one. */
    Optional<Map<String, Ask>> pursueFinal(Evaluated one, Now now) {
        PendingAnswer pending = one.pending();
        if (one.evaluation().needsMerge(one.conclusion(), windowStore.full().contains(pending.windowId()))) {
            return Optional.of(pursueMerge(pending, now));
        }
        pending.merge().setGroups(0);
        if (one.conclusion().awaitsStoring() && publisher.mayStore(pending, one.roll(), now)) {
            builder.store(pending, one.conclusion().shown().answer().rows(), one.roll());
        }
        return Optional.empty();
    }

    /** Has the final answer merged on disk if all that it takes has come. Returns, by site, the asks for the rest. */
    Map<String, Ask> pursueMerge(PendingAnswer pending, Now now) {
        List<FleetSite> leftOut = changed.sitesToLeaveOut(pending);
        changed.syncNotes();
        WindowTotals windowTotals = rollCall.totalsToMerge(pending);
        Roll roll = rollCall.call(pending, pending.mergedWindowId(), windowTotals, leftOut, now);
        if (publisher.mayBeFinal(pending, roll)
                && windowTotals != null
                && LargeFinalBuilder.hasAllTotals(roll)
                && publisher.mayStore(pending, roll, now)) {
            builder.consider(pending, windowTotals, roll);
        }
        pending.merge().setGroups(rollCall.totalsOf(pending) instanceof WindowTotals own ? own.mostGroups() : 0);
        return MergeAsks.of(pending.mergedWindowId(), roll);
    }

    /** A window that has waited for a merge, if there is room for one now. The caller pursues it anew. */
    Optional<PendingAnswer> nextToMerge() {
        return builder.nextToMerge();
    }
}
