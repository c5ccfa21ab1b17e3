package skycube.hub.answers.evaluating;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.SiteLocation;
import skycube.hub.answers.finals.FinalPublisher;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.windows.PaneCache;
import skycube.hub.answers.windows.PaneSnapshot;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.asks.SiteOrders;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.links.SiteStanding;
import skycube.hub.links.SiteStandings;
import skycube.hub.model.WorkerPool;
import skycube.wire.FleetSite;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.SendThreshold;

/**
 * Evaluates the windows that are made of panes, and has the sites asked for the panes that are lacking. A window that has ended, and
 * whose panes cannot make it final, is also asked for whole, in every other evaluation.
 */
final class PaneEvaluator {
    private static final long CELLS_PER_MILLISECOND = 100_000;

    private final WindowSitesFinder sitesFinder;
    private final SyncedWindows ledger;
    private final SiteOrders orders;
    private final WorkerPool workerPool;
    private final FinalPublisher publisher;
    private final LargeFinals largeFinals;
    private final EvaluationBudget budget;
    private final List<Consumer<HubKnowledge>> concluded = new ArrayList<>();

    PaneEvaluator(
            WindowSitesFinder sitesFinder,
            SyncedWindows ledger,
            SiteOrders orders,
            WorkerPool workerPool,
            FinalPublisher publisher,
            LargeFinals largeFinals,
            EvaluationBudget budget) {
        this.sitesFinder = sitesFinder;
        this.ledger = ledger;
        this.orders = orders;
        this.workerPool = workerPool;
        this.publisher = publisher;
        this.largeFinals = largeFinals;

        this.budget = budget;
    }

    /** @param leftOut see {@link CountedLossNotes#sitesToLeaveOut} */
    void begin(PendingAnswer pending, List<FleetSite> leftOut, HubKnowledge hub) {
        PaneCache cache = pending.sharedPlan().panes().orElseThrow();
        pending.schedule().onBegun();
        if (budget.isTooLarge(Math.max(cache.memoryBytes(), bytesOf(pending, cache)))) {
            cache.onOverflow(hub.now());
        }
        if (cache.hasOverflowed(hub.now())) {
            withhold(pending, hub);
            return;
        }
        cache.panesIn(pending.window(), sitesFinder.placesIn(pending, leftOut), ledger, hub.now())
                .ifPresentOrElse(panes -> begin(pending, leftOut, panes, cache, hub), pending::postpone);
    }

    private void begin(
            PendingAnswer pending,
            List<FleetSite> leftOut,
            List<PaneSnapshot> panes,
            PaneCache cache,
            HubKnowledge hub) {
        var sites = new ArrayList<SitePaneCoverage>();
        WindowSites windowSites = sitesFinder.findInPanes(pending, panes, leftOut, sites::add, hub);
        pending.want(asksFor(windowSites, panes, cache, hub.sites()), OpenWindowSteering.Haste.NONE, hub.now());
        pending.expectSitesOf(windowSites);
        if (budget.isNearlyTooLarge(bytesOf(pending, cache))) {
            panes.stream().filter(PaneSnapshot::isGrowing).map(PaneSnapshot::id).forEach(ledger::markFull);
        }
        if (hub.mayHaveEnded(pending.window()) && panes.stream().anyMatch(pane -> isUnattainable(pane, cache))) {
            pending.evaluateWholeNext();
        }
        if (panes.stream().anyMatch(pane -> ledger.hasLostTotals(pane.id()))) {
            withhold(pending, hub);
        } else if (sites.stream().anyMatch(SitePaneCoverage::hasGap)) {
            pending.onHeld(new Hold(Hold.Reason.PANES_MISSING), 0, hub.now());
        } else if (!isNeeded(pending, hub) && sites.stream().allMatch(SitePaneCoverage::isWhole)) {
            pending.onLeftUnmade(hub.now());
        } else {
            // A site that lacks some pane is not in the answer, so its other panes must not be either.
            Set<String> names = sites.stream()
                    .filter(SitePaneCoverage::isHeard)
                    .map(SitePaneCoverage::site)
                    .collect(Collectors.toSet());
            List<SiteLocation> heard = sitesFinder.placesIn(pending, leftOut).stream()
                    .filter(place -> names.contains(place.site()))
                    .toList();
            cache.panesIn(pending.window(), heard, ledger, hub.now())
                    .filter(_ -> budget.reserveBytes(pending, bytesOf(pending, cache)))
                    .ifPresentOrElse(
                            ofHeard -> conclude(pending, windowSites, sites, ofHeard, cache, hub), pending::postpone);
        }
    }

    private static boolean isNeeded(PendingAnswer pending, HubKnowledge hub) {
        return hub.mayHaveEnded(pending.window())
                || pending.isFollowed()
                || pending.answer().isRead(hub.now())
                || ShowPolicy.mayHaveMissedReports(pending, hub);
    }

    private static long bytesOf(PendingAnswer pending, PaneCache cache) {
        return EvaluationBudget.bytesOfRows(pending, cache.keys().size());
    }

    private static void withhold(PendingAnswer pending, HubKnowledge hub) {
        if (hub.mayHaveEnded(pending.window())) {
            pending.evaluateWholeNext();
        }
        pending.onHeld(Hold.Reason.PANES_UNUSABLE, hub.now());
    }

    private void conclude(
            PendingAnswer pending,
            WindowSites windowSites,
            List<SitePaneCoverage> sites,
            List<PaneSnapshot> panes,
            PaneCache cache,
            HubKnowledge hub) {
        var evaluation = new PaneEvaluation(pending, windowSites, sites, panes, cache.keys());
        Optional<Hold> holdOnFinal = publisher.holdOn(pending, windowSites, hub);
        pending.onJudged(holdOnFinal);
        long workMillis =
                panes.stream().mapToLong(pane -> pane.groups().rows().length).sum() / CELLS_PER_MILLISECOND;
        workerPool.later(
                () -> workerPool.attempt(
                        pending.window(),
                        () -> evaluation.conclude(holdOnFinal.isEmpty()),
                        pending.schedule().failures()::noteCause),
                (result, now) -> concluded.add(later -> result.ifPresentOrElse(
                        outcome -> act(pending, windowSites, outcome, workMillis, later),
                        () -> pending.onEvaluationFailed(now))));
    }

    /** Acts on the results that the worker pool has handed back in this turn. */
    void act(HubKnowledge hub) {
        concluded.forEach(result -> result.accept(hub));
        concluded.clear();
    }

    private void act(
            PendingAnswer pending,
            WindowSites windowSites,
            PaneEvaluation.Outcome outcome,
            long workMillis,
            HubKnowledge hub) {

        if (!pending.isOpen() || pending.schedule().isOutdated() || windowSites.fleetVersion() != hub.fleetVersion()) {
            pending.postpone();
        } else if (outcome.isLast()) {
            if (outcome.encoded().isEmpty()) {
                largeFinals.store(pending, outcome.open().answer().rows(), windowSites, hub);
            } else {
                publisher.offer(pending, windowSites, outcome.encoded(), hub);
            }
            pending.onAwaitingStore(workMillis, hub.now());
        } else {
            outcome.steering().order(orders, hub);
            pending.onEvaluated(
                    pending.answer().inSuccession(outcome.open()),
                    windowSites,
                    outcome.steering().blur(),
                    LinkConditions.UNKNOWN,
                    workMillis,
                    hub);
        }
    }

    /** Each window asks each site for its oldest pane that is not settled. So together they ask for all, the newest first. */
    private Map<String, Ask> asksFor(
            WindowSites windowSites, List<PaneSnapshot> panes, PaneCache cache, SiteStandings standings) {
        var asks = new TreeMap<String, Ask>();
        Stream.concat(
                        windowSites.unheard().stream(),
                        windowSites.contributions().stream().map(SiteContribution::site))
                .map(standings::get)
                .forEach(site -> panes.stream()
                        .takeWhile(pane ->
                                pane.id().window().end() <= site.progress().sealedBefore())
                        .flatMap(pane -> askFor(site, pane, cache).stream())
                        .findFirst()
                        .ifPresent(ask -> asks.put(site.name(), ask)));
        return asks;
    }

    private Optional<Ask> askFor(SiteStanding site, PaneSnapshot pane, PaneCache cache) {
        PaneSnapshot.Part part = pane.parts().get(site.name());
        boolean isLacking = part == null || !part.isComplete();
        boolean isWanted = isLacking
                ? !ledger.isFollowed(site.name(), site.chain().id(), pane.id())
                : requireNonNull(part).withholds() && !isUnattainable(pane, cache);
        return isWanted
                ? Optional.of(new Ask(
                        pane.id().view(),
                        pane.id().window(),
                        isLacking,
                        List.of(SendThreshold.OPEN),
                        List.of(),
                        List.of()))
                : Optional.empty();
    }

    private boolean isUnattainable(PaneSnapshot pane, PaneCache cache) {
        return cache.isUnattainable(pane.id().window()) || ledger.full().contains(pane.id());
    }
}
