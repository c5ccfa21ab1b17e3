package skycube.hub.answers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Shape;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteReceiver;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/** Finds out which sites a window is about, and what each has delivered. Workers may call it while the hub's thread waits for them. */
final class RollCall {
    /** A site that has restarted gives receipts before its first frame comes, and the 15 s run from those. */
    private static final long FIRST_FRAME_MILLIS = 2_000;

    private final WindowStore windowStore;
    private final LinkState links;
    private Fleet fleet;
    private List<Fleet> alternatives = List.of();

    RollCall(Fleet fleet, WindowStore windowStore, LinkState links) {
        this.fleet = fleet;
        this.windowStore = windowStore;
        this.links = links;
    }

    Fleet fleet() {
        return fleet;
    }

    void onFleet(Fleet next) {
        fleet = next;
    }

    /** Returns whether that is news. */
    boolean setAlternatives(List<Fleet> next) {
        boolean isNews = !next.equals(alternatives);
        alternatives = next;
        return isNews;
    }

    @Nullable
    WindowTotals totalsOf(PendingAnswer pending) {
        return totalsOf(pending.windowId(), pending.sharedPlan().shape());
    }

    /** The totals from which the window's final answer is merged on disk. */
    @Nullable
    WindowTotals totalsToMerge(PendingAnswer pending) {
        return totalsOf(pending.mergedWindowId(), pending.sharedPlan().mergedShape());
    }

    /** @param leftOut see {@link ChangedWindows#sitesToLeaveOut} */
    Roll call(
            PendingAnswer pending, WindowId id, @Nullable WindowTotals windowTotals, List<FleetSite> leftOut, Now now) {
        var roll = new Roll(
                fleet.version(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>());
        Set<String> inDoubt = alternatives.stream()
                .flatMap(other -> new RegionDoubt(fleet, other)
                        .sitesIn(pending.window(), pending.sharedPlan().plan()).stream())
                .collect(Collectors.toSet());
        // They count as out of reach, so the answer names them as missing and does not wait for them.
        inDoubt.stream().sorted().forEach(roll.unreachable()::add);
        for (FleetSite site : pending.sharedPlan().sitesIn(pending.window())) {
            if (!site.existsIn(pending.window()) || inDoubt.contains(site.name())) {
                continue;
            }
            if (site.isWrittenOffIn(pending.window())) {
                roll.writtenOff().add(site.name());
                continue;
            }
            Optional<SiteContribution> contribution = leftOut.contains(site)
                    ? Optional.of(SiteContribution.atStartOfLog(
                            site.placeAt(pending.window().start())))
                    : contributionOf(site, pending, id, windowTotals);
            contribution.ifPresentOrElse(
                    roll.contributions()::add, () -> roll.unheard().add(site.name()));
            SiteReceiver receiver = links.sites().get(site.name());
            if (receiver.progress().silentProducers() > 0) {
                roll.silentProducers().put(site.name(), receiver.progress().silentProducers());
            }
            if (contribution.filter(SiteContribution::isComplete).isEmpty() && !receiver.isReachable(now)) {
                roll.unreachable().add(site.name());
                continue;
            }
            long knownPosition = windowStore.knownLog(site.name()).position();
            contribution
                    .filter(one -> canBeOverdue(one, receiver, id))
                    .ifPresent(one ->
                            roll.cutAt().put(site.name(), receiver.recency().cutTimeOf(one, knownPosition)));
            if (receiver.recency().returnedAt() != Now.LONG_AGO
                    && !pending.sharedPlan().plan().listsAll()) {
                // A ranking is narrow after a round of replies. A listing may need more than a starved link will bring.
                roll.returns().put(site.name(), receiver.recency().returnedAt() - FIRST_FRAME_MILLIS);
            }
        }
        return roll;
    }

    /** A part that starts over at position 0 bears its own mark, and the backlog of an outage is under no limit of 15 s. */
    private boolean canBeOverdue(SiteContribution contribution, SiteReceiver receiver, WindowId id) {
        return !contribution.isComplete()
                && contribution.through() > 0
                && (!receiver.recency().isBacklog(id.window())
                        || windowStore.isFollowed(contribution.site(), receiver.chain(), id));
    }

    /** A site that starts over after a loss stays in the answer, so that its entry can carry the mark. */
    private Optional<SiteContribution> contributionOf(
            FleetSite site, PendingAnswer pending, WindowId id, @Nullable WindowTotals windowTotals) {
        return windowStore
                .contribution(site.placeAt(pending.window().start()), id, windowTotals)
                .or(() -> pending.sharedPlan().startsOver(site.name(), pending.window())
                        ? Optional.of(SiteContribution.atStartOfLog(
                                site.placeAt(pending.window().start())))
                        : Optional.empty());
    }

    private @Nullable WindowTotals totalsOf(WindowId id, Shape shape) {
        WindowTotals windowTotals = windowStore.totalsOf(id);
        return windowTotals != null && windowTotals.shape().equals(shape) ? windowTotals : null;
    }
}
