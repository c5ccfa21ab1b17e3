package skycube.hub.answers;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.evaluating.EvaluationBudget;
import skycube.hub.answers.windows.PaneCache;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteStanding;
import skycube.wire.QueryDefinition;

/** Keeps the window store's totals within bounds. It marks as full the windows whose answers would be too large, and discards those that no query needs. */
final class WindowTotalsUpkeep {
    private static final long WEIGH_MILLIS = 250;

    /** A window with no more keys is not worth weighing. */
    private static final int FEW_KEYS = 64;

    /** No record is booked further ahead of the time, or of a seal, than this. */
    private static final long MAX_AHEAD_MILLIS = 7_200_000;

    private final WindowStore windowStore;
    private final SharedPlans sharedPlans;
    private final LinkState links;
    private final EvaluationBudget budget;
    private final long memoryBytes;
    /** The windows that have had news since they were last weighed. */
    private final Set<WindowId> grown = new LinkedHashSet<>();

    private long weighedAt = Now.LONG_AGO;

    WindowTotalsUpkeep(
            WindowStore windowStore,
            SharedPlans sharedPlans,
            LinkState links,
            EvaluationBudget budget,
            long memoryBytes) {
        this.windowStore = windowStore;
        this.sharedPlans = sharedPlans;
        this.links = links;
        this.budget = budget;
        this.memoryBytes = memoryBytes;
    }

    void onNews(WindowStore.News news) {
        if (news.mostKeys() > FEW_KEYS) {
            news.named().forEach(window -> grown.add(new WindowId(news.view(), window)));
        }
    }

    void markFullIfDue(Now now) {
        if (now.since(weighedAt) >= WEIGH_MILLIS) {
            weighedAt = now.elapsed();
            grown.stream().filter(this::isNearlyTooLarge).forEach(windowStore.synced()::markFull);
            grown.clear();
        }
    }

    void discardUnneeded(long time, Now now) {
        trimPanes(now);
        windowStore.release(sharedPlans::isOpen);
        long horizon = links.sites().latestTime(now) + MAX_AHEAD_MILLIS;
        Set<String> absent = links.standings(now).active().stream()
                .filter(site -> !site.isReachable() && site.site().isInServiceAt(time))
                .map(SiteStanding::name)
                .collect(Collectors.toSet());
        windowStore.shelve(
                id -> id.window().end() <= time && !sharedPlans.isOpen(id) && sharedPlans.needs(id),
                sharedPlans::unfinished,
                absent::contains);
        windowStore.tidy(
                windowId -> isWorthKeeping(windowId, time, horizon),
                sharedPlans::unfinished,
                links.sites()::hasLeftBy,
                memoryBytes,
                now);
    }

    /** What an evaluation takes depends on the plan, which the window store does not know. Not every open window is evaluated. */
    private boolean isNearlyTooLarge(WindowId id) {
        return windowStore.synced().ifInMemory(id).orElse(null) instanceof WindowSnapshot snapshot
                && sharedPlans
                        .ofWindow(id)
                        .map(sharedPlan -> sharedPlan.pendingAnswers().get(id.window()))
                        .anyMatch(pending -> pending != null
                                && budget.isNearlyTooLarge(EvaluationBudget.bytesOf(pending, snapshot)));
    }

    /**
     * A site may know a query that this hub does not, so a window is kept until it has ended. That is not so for one that
     * begins after the horizon, which is a lie or a wrong clock's, or for a one-time question's that ends far beyond it.
     */
    private boolean isWorthKeeping(WindowId windowId, long time, long horizon) {
        Span window = windowId.window();
        boolean isCurrent = window.end() > time - WindowStore.LINGER_MILLIS
                && window.end() <= horizon + QueryDefinition.MAX_WINDOW_MILLIS;
        return window.start() <= horizon && (isCurrent || sharedPlans.needs(windowId));
    }

    /** The merged panes of all plans together may take as much as one evaluation. */
    private void trimPanes(Now now) {
        long bytes = 0;
        for (SharedPlan plan : sharedPlans.all()) {
            if (plan.panes().orElse(null) instanceof PaneCache cache) {
                cache.retain(plan::needsPane);
                if (budget.isTooLarge(bytes + cache.memoryBytes())) {
                    cache.onOverflow(now);
                }
                bytes += cache.memoryBytes();
            }
        }
    }
}
