package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.hub.answers.PublishDelay.LinkConditions;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteReceiver;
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
    private static final String NO_OPEN_ANSWER =
            "that window's panes have more groups than this hub's heap can hold, or a failure has cost"
                    + " it one of them, so it has no answer before the final one";

    private final WindowSitesFinder rollCall;
    private final SyncedWindows ledger;
    private final LinkState links;
    private final WorkerPool workerPool;
    private final FinalPublisher publisher;
    private final LargeFinals largeFinals;
    private final CatchUpAnswerGate gate;
    private final EvaluationBudget budget;
    private final List<Runnable> concluded = new ArrayList<>();

    PaneEvaluator(
            WindowSitesFinder rollCall,
            SyncedWindows ledger,
            LinkState links,
            WorkerPool workerPool,
            FinalPublisher publisher,
            LargeFinals largeFinals,
            CatchUpAnswerGate gate,
            EvaluationBudget budget) {
        this.rollCall = rollCall;
        this.ledger = ledger;
        this.links = links;
        this.workerPool = workerPool;
        this.publisher = publisher;
        this.largeFinals = largeFinals;
        this.gate = gate;
        this.budget = budget;
    }

    /** @param leftOut see {@link ChangedWindowPolicy#sitesToLeaveOut} */
    void begin(PendingAnswer pending, List<FleetSite> leftOut, Now now) {
        PaneCache cache = pending.sharedPlan().panes().orElseThrow();
        pending.schedule().onBegun();
        if (budget.isTooLarge(Math.max(cache.memoryBytes(), bytesOf(pending, cache)))) {
            cache.onOverflow(now);
        }
        if (cache.hasOverflowed(now)) {
            withhold(pending, now);
            return;
        }
        cache.panesIn(pending.window(), rollCall.placesIn(pending, leftOut), ledger, now)
                .ifPresentOrElse(panes -> begin(pending, leftOut, panes, cache, now), pending::postpone);
    }

    private void begin(
            PendingAnswer pending, List<FleetSite> leftOut, List<PaneSnapshot> panes, PaneCache cache, Now now) {
        var sites = new ArrayList<SitePaneCoverage>();
        WindowSites roll = rollCall.callPanes(pending, panes, leftOut, sites::add, now);
        pending.want(asksFor(roll, panes, cache), OpenWindowSteering.Haste.NONE, now);
        pending.expectSitesOf(roll);
        if (budget.isNearlyTooLarge(bytesOf(pending, cache))) {
            panes.stream().filter(PaneSnapshot::isGrowing).map(PaneSnapshot::id).forEach(ledger::markFull);
        }
        if (publisher.hasEnded(pending.window()) && panes.stream().anyMatch(pane -> isUnattainable(pane, cache))) {
            pending.evaluateWholeNext();
        }
        if (panes.stream().anyMatch(pane -> ledger.hasLostTotals(pane.id()))) {
            withhold(pending, now);
        } else if (sites.stream().anyMatch(SitePaneCoverage::hasGap)) {
            pending.onAwaitingPanes(now);
        } else if (!isNeeded(pending, now) && sites.stream().allMatch(SitePaneCoverage::isWhole)) {
            pending.onLeftUnmade(now);
        } else {
            // A site that lacks some pane is not in the answer, so its other panes must not be either.
            Set<String> names = sites.stream()
                    .filter(SitePaneCoverage::isHeard)
                    .map(SitePaneCoverage::site)
                    .collect(Collectors.toSet());
            List<SiteLocation> heard = rollCall.placesIn(pending, leftOut).stream()
                    .filter(place -> names.contains(place.site()))
                    .toList();
            cache.panesIn(pending.window(), heard, ledger, now)
                    .filter(_ -> budget.reserveBytes(pending, bytesOf(pending, cache)))
                    .ifPresentOrElse(ofHeard -> conclude(pending, roll, sites, ofHeard, cache), pending::postpone);
        }
    }

    private boolean isNeeded(PendingAnswer pending, Now now) {
        return publisher.hasEnded(pending.window())
                || pending.isFollowed()
                || pending.answer().isRead(now)
                || gate.awaitsReports(pending);
    }

    private static long bytesOf(PendingAnswer pending, PaneCache cache) {
        return EvaluationBudget.bytesOfRows(pending, cache.keys().size());
    }

    private void withhold(PendingAnswer pending, Now now) {
        if (publisher.hasEnded(pending.window())) {
            pending.evaluateWholeNext();
        }
        pending.onAnswerWithheld(NO_OPEN_ANSWER, now);
    }

    private void conclude(
            PendingAnswer pending,
            WindowSites roll,
            List<SitePaneCoverage> sites,
            List<PaneSnapshot> panes,
            PaneCache cache) {
        var evaluation = new PaneEvaluation(pending, roll, sites, panes, cache.keys());
        boolean mayBeFinal = publisher.mayBeFinal(pending, roll);
        long workMillis =
                panes.stream().mapToLong(pane -> pane.groups().rows().length).sum() / CELLS_PER_MILLISECOND;
        workerPool.later(
                () -> workerPool.attempt(
                        pending.window(),
                        () -> evaluation.conclude(mayBeFinal),
                        pending.schedule().failures()::noteCause),
                (result, now) -> concluded.add(() -> result.ifPresentOrElse(
                        outcome -> act(pending, roll, outcome, workMillis, now),
                        () -> pending.onEvaluationFailed(now))));
    }

    /** Acts on the results that the worker pool has handed back in this turn. */
    void act() {
        concluded.forEach(Runnable::run);
        concluded.clear();
    }

    private void act(
            PendingAnswer pending, WindowSites roll, PaneEvaluation.Outcome outcome, long workMillis, Now now) {

        if (!pending.isOpen()
                || pending.schedule().isOutdated()
                || roll.fleetVersion() != rollCall.fleet().version()) {
            pending.postpone();
        } else if (outcome.isLast()) {
            if (outcome.encoded().isEmpty()) {
                largeFinals.store(pending, outcome.open().answer().rows(), roll, now);
            } else {
                publisher.offer(pending, roll, outcome.encoded(), now);
            }
            pending.onAwaitingStore(workMillis, now);
        } else {
            outcome.steering().order(links.sites(), now);
            gate.onEvaluated(pending, outcome.open(), now);
            gate.objectionTo(pending)
                    .ifPresentOrElse(
                            objection -> pending.onKeptBack(objection, workMillis, now),
                            () -> pending.onEvaluated(
                                    pending.answer().inSuccession(outcome.open()),
                                    roll,
                                    outcome.steering().blur(),
                                    LinkConditions.UNKNOWN,
                                    workMillis,
                                    now));
        }
    }

    /** Each window asks each site for its oldest pane that is not settled. So together they ask for all, the newest first. */
    private Map<String, Ask> asksFor(WindowSites roll, List<PaneSnapshot> panes, PaneCache cache) {
        var asks = new TreeMap<String, Ask>();
        Stream.concat(roll.unheard().stream(), roll.contributions().stream().map(SiteContribution::site))
                .map(links.sites()::get)
                .forEach(site -> panes.stream()
                        .takeWhile(pane ->
                                pane.id().window().end() <= site.progress().sealedBefore())
                        .flatMap(pane -> askFor(site, pane, cache).stream())
                        .findFirst()
                        .ifPresent(ask -> asks.put(site.site().name(), ask)));
        return asks;
    }

    private Optional<Ask> askFor(SiteReceiver site, PaneSnapshot pane, PaneCache cache) {
        PaneSnapshot.Part part = pane.parts().get(site.site().name());
        boolean isLacking = part == null || !part.isComplete();
        boolean isWanted = isLacking
                ? !ledger.isFollowed(site.site().name(), site.chain(), pane.id())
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
