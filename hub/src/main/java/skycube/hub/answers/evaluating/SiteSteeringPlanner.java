package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.cube.Now;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.asks.OpenWindowSteering.Haste;
import skycube.hub.asks.PercentileBandPlanner;
import skycube.hub.asks.SiteOrders;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.links.SiteStanding;
import skycube.hub.links.SiteStandings;
import skycube.hub.model.WorkerPool;
import skycube.wire.FreshnessBudget;
import skycube.wire.OrderMessage.Ask;

/** Decides from an open answer what the sites should send, and whether that is worth waiting for before it is shown. */
final class SiteSteeringPlanner {
    private static final long NEW_CHAIN_MILLIS = 10_000;

    /** A chain's first groups spell all their names, which takes several round trips under its first credit. */
    private static final long FIRST_NAMES_MILLIS = 5_000;

    /** Narrow bounds are promised from this far into a window. */
    private static final long PROMISED_FROM_MILLIS = 15_000;

    /** An answer from this far into a window may still be on show by then, since refreshes are up to 7.5 s apart. */
    private static final long YOUNG_MILLIS = 7_000;

    /** The maps are by site. */
    record Advice(
            EvaluationResult on,
            AnswerVersion result,
            Haste haste,
            Map<String, OpenWindowSteering.Wish> wishes,
            Map<String, Ask> asks) {}

    private final SyncedWindows ledger;
    private final SiteOrders orders;
    private final WorkerPool workerPool;
    /** When a site that takes this hub's orders was last found to have none, as in a new chain. */
    private long newestChainAt = Now.LONG_AGO;

    private List<String> withBacklog = List.of();
    private long allHeardSince = Now.LONG_AGO;

    SiteSteeringPlanner(SyncedWindows ledger, SiteOrders orders, WorkerPool workerPool) {
        this.ledger = ledger;
        this.orders = orders;
        this.workerPool = workerPool;
    }

    /** Comes before each round of advice. */
    void noteSites(HubKnowledge hub) {
        Now now = hub.now();
        withBacklog = hub.sites().all().stream()
                .filter(site -> site.progress().backlogKilobytes() > 0)
                .map(SiteStanding::name)
                .toList();
        allHeardSince = hub.sites().active().stream()
                .filter(SiteStanding::isReachable)
                .mapToLong(site -> now.since(site.chain().reroutedAt()) < FreshnessBudget.LIMIT_MILLIS
                        ? Now.LONG_AGO
                        : now.elapsed() - site.contact().silentMillis())
                .reduce(now.elapsed(), Math::min);
        for (SiteStanding site : hub.sites().active()) {
            newestChainAt = site.leads() && orders.to(site.name()).takeIsNew() ? now.elapsed() : newestChainAt;
        }
    }

    /**
     * Workers may call it while the hub's thread waits for them.
     *
     * @param mergeAsks by site; present if only a merge on disk can make the answer final
     */
    Advice advise(EvaluationResult one, Optional<Map<String, Ask>> mergeAsks, HubKnowledge hub) {
        PendingAnswer pending = one.pending();
        boolean overflows = pending.sharedPlan().plan().listsAll() && mergeAsks.isPresent();
        Now now = hub.now();
        Haste haste = hasteOf(one, hub);
        return new Advice(
                one,
                pending.answer().inSuccession(one.conclusion().shown()),
                haste,
                one.evaluation()
                        .wishes(
                                one.conclusion(),
                                haste,
                                (wishes, withholding) ->
                                        pending.steering().passes(wishes, withholding, newestChainAt, now)),
                one.evaluation().asks(one.conclusion(), pending.missedFrames().isSharpened(now), overflows, mergeAsks));
    }

    /** Passes the wishes on to the sites that take this hub's orders. */
    void steer(List<Advice> advice, HubKnowledge hub) {
        Now now = hub.now();
        advice.forEach(one ->
                one.on.evaluation().bands(hub.time(), newestChainAt, now).forEach(order -> tell(order, hub.sites())));
        List<Advice> news = advice.stream().filter(one -> !one.wishes.isEmpty()).toList();
        workerPool.forEach(
                hub.sites().active().stream().filter(SiteStanding::leads).toList(), site -> {
                    for (Advice one : news) {
                        if (one.wishes.get(site.name()) instanceof OpenWindowSteering.Wish wish) {
                            orders.to(site.name()).steer(wish, now);
                        }
                    }
                });
    }

    /** How much the sites' replies would sharpen the answer. */
    Blur blurOf(Advice advice, HubKnowledge hub) {
        EvaluationResult one = advice.on;
        Blur blur = advice.haste == Haste.LOWER_CAPS
                ? Blur.WIDE
                : one.conclusion().deciding().blur();
        boolean losesExactness = one.pending().answer().wasExact()
                && one.evaluation().isPressed()
                && !one.conclusion().shown().answer().exact();
        if (losesExactness && one.pending().sharedPlan().plan().listsAll() && areFirstNamesCrossing(one, hub)) {
            return Blur.WIDE;
        }
        if (blur == Blur.NONE && losesExactness) {
            // A new chain sends its windows again, which presses a link for a moment however much room it has.
            blur = hasNewChain(one.pending(), hub) ? Blur.WIDE : Blur.SLIGHT;
        }
        return blur == Blur.WIDE && !isWorthLongHold(one, hub) ? Blur.SLIGHT : blur;
    }

    /** It is not if a site cannot reply, or if the hold must end before narrow bounds are promised. */
    private static boolean isWorthLongHold(EvaluationResult one, HubKnowledge hub) {
        long millisToPromise = one.pending().window().start() + PROMISED_FROM_MILLIS - hub.time();
        return !one.windowSites().hasSilentCaps()
                && (millisToPromise <= 0
                        || one.pending().answer().canBeHeldUntil(hub.now().elapsed() + millisToPromise));
    }

    LinkConditions conditionsOf(EvaluationResult one) {
        return new LinkConditions(hasBacklog(one.pending()), one.evaluation().isPressed(), () -> allHeardSince);
    }

    private boolean hasBacklog(PendingAnswer pending) {
        return withBacklog.stream().anyMatch(site -> pending.sharedPlan().restsOn(site, pending.window()));
    }

    /** The other hub may have no reader, and then does not see that a band was missed. */
    private void tell(PercentileBandPlanner.Order order, SiteStandings standings) {
        order.panel().stream()
                .map(site -> standings.get(site.site()))
                .filter(site -> order.isMissed() || site.leads())
                .forEach(site -> orders.to(site.name()).add(order.detail()));
    }

    private Haste hasteOf(EvaluationResult one, HubKnowledge hub) {
        PendingAnswer pending = one.pending();
        boolean lacksNames = one.evaluation().lacksOnlyNames(one.conclusion());
        if (hasBacklog(pending)) {
            return lacksNames && pending.answer().isRunningOut(hub.now()) ? Haste.MAKE_WAY : Haste.NONE;
        }
        if (isOwedUse(pending, hub.time()) && one.evaluation().mayLackRows(one.conclusion())) {
            return Haste.LOWER_CAPS;
        }
        return (lacksNames || pending.haste() == Haste.SEND_AHEAD) && areLeadersChanging(pending, hub)
                ? Haste.SEND_AHEAD
                : Haste.NONE;
    }

    /** Whether its window is open, and an answer made now may still be on show when the promise of use begins. */
    private boolean isOwedUse(PendingAnswer pending, long time) {
        return pending.window().contains(time)
                && time - pending.window().start() >= YOUNG_MILLIS
                && !ledger.full().contains(pending.windowId());
    }

    private static boolean hasNewChain(PendingAnswer pending, HubKnowledge hub) {
        return pending.sharedPlan().sitesIn(pending.window()).stream()
                .anyMatch(site ->
                        hub.now().since(hub.sites().get(site.name()).chain().beganAt()) < NEW_CHAIN_MILLIS);
    }

    private static boolean areFirstNamesCrossing(EvaluationResult one, HubKnowledge hub) {
        return one.windowSites().contributions().stream()
                .filter(SiteContribution::isPressed)
                .allMatch(site ->
                        hub.now().since(hub.sites().get(site.site()).chain().firstGroupsAt()) < FIRST_NAMES_MILLIS);
    }

    /** One election is short enough to hold an answer through. */
    private static boolean areLeadersChanging(PendingAnswer pending, HubKnowledge hub) {
        return pending.sharedPlan().sitesIn(pending.window()).stream()
                        .filter(site -> hub.now()
                                        .since(hub.sites()
                                                .get(site.name())
                                                .chain()
                                                .leaderChangedAt())
                                < NEW_CHAIN_MILLIS)
                        .count()
                > 1;
    }
}
