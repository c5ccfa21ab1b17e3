package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.answers.finals.FinalPublisher;
import skycube.hub.answers.finals.LargeFinalBuilder;
import skycube.hub.answers.finals.MergeInput;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.answers.windows.SiteAsks;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.links.TailRoutes;
import skycube.hub.tails.TailFetcher;
import skycube.hub.tails.TailId;
import skycube.sql.Rows;
import skycube.wire.FleetSite;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.Declined;

/** Decides which final answers go to the {@link LargeFinalBuilder}, and has the tails fetched that they need. */
public final class LargeFinals {
    private final SyncedWindows ledger;
    private final SharedPlans plans;
    private final WindowSitesFinder sitesFinder;
    private final FinalPublisher publisher;
    private final CountedLossNotes lossNotes;
    private final TailFetcher tails;
    private final LargeFinalBuilder builder;

    public LargeFinals(
            SyncedWindows ledger,
            SharedPlans plans,
            WindowSitesFinder sitesFinder,
            FinalPublisher publisher,
            CountedLossNotes lossNotes,
            TailFetcher tails,
            LargeFinalBuilder builder) {
        this.ledger = ledger;
        this.plans = plans;
        this.sitesFinder = sitesFinder;
        this.publisher = publisher;
        this.lossNotes = lossNotes;
        this.tails = tails;
        this.builder = builder;
    }

    public void onMessage(TailRoutes.Way way, TailMessage message) {
        if (message instanceof Declined declined) {
            plans.ofView(declined.view()).forEach(plan -> plan.onPaneUnattainable(declined.window()));
            pendingOf(new WindowId(declined.view(), declined.window()))
                    // A bundle is declined only while its site is short of memory, and is asked for again.
                    .filter(pending -> !pending.isBundled())
                    .filter(pending -> !pending.merge().isNeeded() && reliesOn(pending, way.site(), declined))
                    .forEach(PendingAnswer::onDeclined);
        } else {
            tails.onMessage(way, message);
        }
    }

    public void poll(Now now) {
        tails.poll(
                tail -> pendingOf(tail.window())
                        .filter(pending -> pending.merge().isNeeded())
                        .forEach(PendingAnswer::touch),
                now);
        builder.poll();
    }

    public void tidy(Now now) {
        tails.tidy(
                tail -> pendingOf(tail.window())
                        .anyMatch(pending -> pending.merge().awaitsTailOf(tail.site())),
                plans::needs,
                now);
    }

    /** Gives up the answers in hand whose windows end after that time. */
    public void abandonAfter(long time) {
        builder.abandonAfter(time);
    }

    /** About how long the merges on disk take that those answers need. */
    public long millisToMerge(Stream<PendingAnswer> pendingAnswers) {
        return builder.millisToMerge(pendingAnswers);
    }

    /** Calls on the builder if the answer needs it. Returns, by site, the asks for a merge if it needs one. */
    Optional<Map<String, Ask>> pursueFinal(EvaluationResult one, HubKnowledge hub) {
        PendingAnswer pending = one.pending();
        boolean isFull = ledger.full().contains(pending.windowId());
        if (!one.conclusion().result().exact()
                && (pending.merge().isNeeded()
                        || one.evaluation().cannotSearchRanks(one.conclusion())
                        || (isFull && one.evaluation().needsManyPercentiles(one.conclusion())))) {
            return Optional.of(pursueMerge(pending, hub));
        }
        pending.merge().setGroups(0);
        pending.merge().setCanUseFilters(one.evaluation().canUseFilters(one.conclusion()));
        if (one.conclusion().awaitsStoring()) {
            store(pending, one.conclusion().shown().answer().rows(), one.windowSites(), hub);
        }
        return Optional.empty();
    }

    /** Stores exact rows over complete sites as the final answer, once that is allowed. */
    void store(PendingAnswer pending, Rows rows, WindowSites windowSites, HubKnowledge hub) {
        if (publisher.mayStore(pending, windowSites, hub)) {
            builder.store(pending, rows, windowSites);
        }
    }

    /** Has the final answer merged on disk if all that it takes has come. Returns an ask for each site that it waits for. */
    Map<String, Ask> pursueMerge(PendingAnswer pending, HubKnowledge hub) {
        List<FleetSite> leftOut = lossNotes.sitesToLeaveOut(pending, hub);
        lossNotes.sync();
        WindowSnapshot totals = sitesFinder.snapshotOf(pending);
        WindowSites windowSites = sitesFinder.find(pending, totals, leftOut, hub);
        var asks = new TreeMap<String, Ask>();
        windowSites.unheard().forEach(site -> asks.put(site, askFor(pending, true)));
        for (SiteContribution site : windowSites.contributions()) {
            if (!site.isComplete() || lacksTail(pending, site)) {
                asks.put(site.site(), askFor(pending, !site.isComplete()));
            }
        }
        pending.merge().setGroups(1 + totals.mostGroups());
        pending.merge().setAwaited(asks.keySet());
        Optional<Hold> hold = publisher.holdOn(pending, windowSites, hub);
        pending.onJudged(hold);
        if (hold.isEmpty() && totals.hasTotals() && asks.isEmpty() && publisher.mayStore(pending, windowSites, hub)) {
            builder.merge(pending, totals, windowSites);
        }
        return asks;
    }

    /** A window that has waited for a merge, if there is room for one now. The caller pursues it anew. */
    Optional<PendingAnswer> nextToMerge() {
        return builder.nextToMerge();
    }

    /** Returns whether the answer needs a tail of that complete site which is not whole yet, and if so has it fetched. */
    private boolean lacksTail(PendingAnswer pending, SiteContribution site) {
        var id = new TailId(site.site(), pending.mergedWindowId());
        if (tails.store()
                .find(id)
                .filter(tail -> tail.sealedAt() != site.through())
                .isPresent()) {
            tails.discard(id);
        }
        boolean isLacking = !MergeInput.hasAllOf(pending, site, tails.store());
        if (isLacking) {
            tails.want(id, OpenWindowSteering.totalOf(site, 0));
        }
        return isLacking;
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
