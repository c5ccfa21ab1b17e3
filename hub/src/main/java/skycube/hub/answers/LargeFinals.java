package skycube.hub.answers;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.hub.links.TailRoutes;
import skycube.hub.tails.TailFetcher;
import skycube.hub.tails.TailId;
import skycube.sql.Rows;
import skycube.wire.FleetSite;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.Declined;

/** Decides which final answers go to the {@link LargeFinalBuilder}, and has the tails fetched that they need. */
final class LargeFinals {
    /** A tail is kept for the longer windows that end within this time after it. */
    private static final long REUSE_MILLIS = 3_600_000;

    private final WindowStore windowStore;
    private final SharedPlans plans;
    private final WindowSitesFinder rollCall;
    private final FinalPublisher publisher;
    private final ChangedWindowPolicy changed;
    private final TailFetcher tails;
    private final LargeFinalBuilder builder;

    LargeFinals(
            WindowStore windowStore,
            SharedPlans plans,
            WindowSitesFinder rollCall,
            FinalPublisher publisher,
            ChangedWindowPolicy changed,
            TailFetcher tails,
            LargeFinalBuilder builder) {
        this.windowStore = windowStore;
        this.plans = plans;
        this.rollCall = rollCall;
        this.publisher = publisher;
        this.changed = changed;
        this.tails = tails;
        this.builder = builder;
    }

    void onMessage(TailRoutes.Way way, TailMessage message) {
        if (message instanceof Declined declined) {
            plans.ofView(declined.view()).forEach(plan -> plan.onPaneUnattainable(declined.window()));
            pendingOf(new WindowId(declined.view(), declined.window()))
                    .filter(pending -> !pending.merge().isNeeded() && reliesOn(pending, way.site(), declined))
                    .forEach(PendingAnswer::onDeclined);
        } else {
            tails.onMessage(way, message);
        }
    }

    void poll(Now now) {
        tails.poll(tail -> awaiting(tail).forEach(PendingAnswer::touch), now);
        builder.poll();
    }

    /** The site cannot give that tail. It may still have the whole of a longer window, as in its roll-up. */
    void onRefused(TailId tail) {
        for (PendingAnswer pending : awaiting(tail).toList()) {
            pending.merge().chooseTails(tail.site(), List.of(tail.over(pending.window())));
            pending.touch();
        }
    }

    void tidy(Now now) {
        tails.tidy(
                tail -> awaiting(tail).findAny().isPresent(),
                id -> plans.needs(id)
                        || enclosing(id).anyMatch(pending -> pending.merge().isNeeded()),
                id -> enclosing(id)
                        .anyMatch(
                                pending -> pending.window().end() - id.window().end() <= REUSE_MILLIS),
                now);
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
    Optional<Map<String, Ask>> pursueFinal(EvaluationResult one, Now now) {
        PendingAnswer pending = one.pending();
        boolean isFull = windowStore.full().contains(pending.windowId());
        if (!one.conclusion().result().exact()
                && (pending.merge().isNeeded()
                        || (isFull && one.evaluation().needsManyPercentiles(one.conclusion())))) {
            return Optional.of(pursueMerge(pending, now));
        }
        pending.merge().setGroups(0);
        pending.merge().setCanUseFilters(one.evaluation().canUseFilters(one.conclusion()));
        if (one.conclusion().awaitsStoring()) {
            store(pending, one.conclusion().shown().answer().rows(), one.roll(), now);
        }
        return Optional.empty();
    }

    /** Stores exact rows over complete sites as the final answer, once that is allowed. */
    void store(PendingAnswer pending, Rows rows, WindowSites roll, Now now) {
        if (publisher.mayStore(pending, roll, now)) {
            builder.store(pending, rows, roll);
        }
    }

    /** Has the final answer merged on disk if all that it takes has come. Returns an ask for each site that it waits for. */
    Map<String, Ask> pursueMerge(PendingAnswer pending, Now now) {
        List<FleetSite> leftOut = changed.sitesToLeaveOut(pending);
        changed.syncNotes();
        WindowTotals totals = rollCall.totalsOf(pending);
        WindowSites roll = rollCall.call(pending, pending.windowId(), totals, leftOut, now);
        var asks = new TreeMap<String, Ask>();
        roll.unheard().forEach(site -> asks.put(site, askFor(pending, true)));
        for (SiteContribution site : roll.contributions()) {
            if (!site.isComplete() || lacksTails(pending, site, roll)) {
                asks.put(site.site(), askFor(pending, !site.isComplete()));
            }
        }
        pending.merge().setGroups(1 + (totals == null ? 0 : totals.mostGroups()));
        pending.merge().setAwaited(asks.keySet());
        if (publisher.mayBeFinal(pending, roll)
                && totals != null
                && asks.isEmpty()
                && publisher.mayStore(pending, roll, now)) {
            builder.merge(pending, totals, roll);
        }
        return asks;
    }

    /** A window that has waited for a merge, if there is room for one now. The caller pursues it anew. */
    Optional<PendingAnswer> nextToMerge() {
        return builder.nextToMerge();
    }

    /** Returns whether the answer needs tails of that complete site which are not whole yet, and if so has them fetched. */
    private boolean lacksTails(PendingAnswer pending, SiteContribution site, WindowSites roll) {
        if (!MergeInput.needsTail(pending, site)) {
            return false;
        }
        if (pending.merge().tailsOf(site.site()).isEmpty()) {
            var whole = new TailId(site.site(), pending.mergedWindowId());
            int mostTails = builder.mostTailsOfEach(
                    roll.contributions().size() + roll.unheard().size());
            pending.merge().chooseTails(site.site(), tails.tile(whole, slideOf(pending), mostTails));
        }
        List<TailId> chosen = pending.merge().tailsOf(site.site());
        chosen.stream().filter(id -> hasOtherSeal(id, pending.window(), site)).forEach(tails::discard);
        List<TailId> lacking =
                chosen.stream().filter(id -> !tails.store().isWhole(id)).toList();
        lacking.forEach(id -> tails.want(id, OpenWindowSteering.totalOf(site, 0)));
        return !lacking.isEmpty();
    }

    /** Whether the tail names a seal that does not fit the one which the site has reported for the window. */
    private boolean hasOtherSeal(TailId id, Span window, SiteContribution site) {
        return tails.store()
                .find(id)
                .filter(tail -> id.span().end() == window.end()
                        ? tail.sealedAt() != site.through()
                        : tail.sealedAt() > site.through())
                .isPresent();
    }

    private static long slideOf(PendingAnswer pending) {
        return pending.sharedPlan().queries().stream()
                .map(LiveQueryState::windows)
                .filter(windows -> windows.has(pending.window()))
                .mapToLong(WindowSeries::slide)
                .reduce(pending.window().length(), Math::min);
    }

    private Stream<PendingAnswer> awaiting(TailId tail) {
        return enclosing(tail.window()).filter(pending -> pending.merge().awaits(tail));
    }

    /** The answers into which a tail of that view and span could be merged. */
    private Stream<PendingAnswer> enclosing(WindowId id) {
        return plans.ofView(id.view()).stream()
                .flatMap(plan -> plan.pendingAnswers().values().stream())
                .filter(pending -> pending.window().encloses(id.window())
                        && pending.mergedWindowId().view() == id.view());
    }

    /** A listing relies on every threshold, also at a hub that has left the asking to the other. */
    private static boolean reliesOn(PendingAnswer pending, String site, Declined declined) {
        return pending.sharedPlan().restsOn(site, pending.window())
                && (pending.sharedPlan().plan().listsAll()
                        || (pending.asks().bySite().get(site) instanceof SiteAsks.TimedAsk asked
                                && asked.ask.sieves().stream().anyMatch(declined::covers)));
    }

    private Stream<PendingAnswer> pendingOf(WindowId id) {
        return plans.ofWindow(id)
                .flatMap(plan -> Stream.ofNullable(plan.pendingAnswers().get(id.window())));
    }

    /** An ask for no groups. Unless it is for the window's seal it is never sent, and only counts the window as owed. */
    private static Ask askFor(PendingAnswer pending, boolean isForSeal) {
        return new Ask(pending.windowId().view(), pending.window(), isForSeal, List.of(), List.of(), List.of());
    }
}
