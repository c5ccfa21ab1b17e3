package skycube.hub.answers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Now;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteReceiver;

/** Keeps every pending answer moving. Only what has changed and is needed gets evaluated. */
final class AnswerScheduler {
    private static final long SWEEP_MILLIS = 40;

    /** Of one plan at one site, each a microsecond or two. Thousands of plans are chased less often than each sweep. */
    private static final long CHASES_PER_MILLISECOND = 150;

    private final SharedPlans sharedPlans;
    private final WindowStore windowStore;
    private final LinkState links;
    private final AnswerClock clock;
    private final WindowExpiry expiry;
    private final FinalsRecovery recovery;
    private final AnswerGate gate;
    private final FinalPublisher publisher;
    private final RefinementScheduler refinementScheduler;
    private final EvaluationBudget budget;
    private final Evaluator evaluator;
    private final Map<String, List<Object>> siteStates = new HashMap<>();

    private long sweptAt = Now.LONG_AGO;

    private long chasedAt = Now.LONG_AGO;

    AnswerScheduler(
            SharedPlans sharedPlans,
            WindowStore windowStore,
            LinkState links,
            AnswerClock clock,
            WindowExpiry expiry,
            FinalsRecovery recovery,
            AnswerGate gate,
            FinalPublisher publisher,
            RefinementScheduler refinementScheduler,
            EvaluationBudget budget,
            Evaluator evaluator) {
        this.sharedPlans = sharedPlans;
        this.windowStore = windowStore;
        this.links = links;
        this.clock = clock;
        this.expiry = expiry;
        this.recovery = recovery;
        this.gate = gate;
        this.publisher = publisher;
        this.refinementScheduler = refinementScheduler;
        this.budget = budget;
        this.evaluator = evaluator;
    }

    void poll(Now now) {
        if (now.since(sweptAt) >= SWEEP_MILLIS) {
            sweptAt = now.elapsed();
            sweep(now);
        }
    }

    private void sweep(Now now) {
        long time = clock.time();
        for (SiteReceiver receiver : links.sites().active()) {
            List<Object> state = List.of(
                    receiver.chain(),
                    receiver.isReachable(now),
                    receiver.leads(),
                    receiver.recency().hasFreshNews(),
                    receiver.progress().silentProducers() > 0);
            if (!state.equals(siteStates.put(receiver.site().name(), state))) {
                sharedPlans
                        .all()
                        .forEach(sharedPlan ->
                                sharedPlan.onChangeOf(receiver.site().name()));
            }
        }
        links.sites().time().noteSeals(now);
        long confirmedTime = links.sites().time().confirmed(now);
        for (Query query : sharedPlans.queries()) {
            query.onFinalsExpired(links.sites().time().expiredBy());
            query.openWindows(time, confirmedTime, expiry.keptFrom(query));
            if (clock.wasInDoubt()) {
                query.extendReplays(time);
            }
            query.serveFollowers(now);
        }
        clock.reviewDoubt(now);
        if (expiry.giveUpLost()) {
            recovery.onFinalsMissing();
        }
        gate.review(sharedPlans.pendingAnswers(), now);
        var due = new ArrayList<PendingAnswer>();
        publisher.readTime(now);
        for (SharedPlan sharedPlan : sharedPlans.all()) {
            for (PendingAnswer pending : List.copyOf(sharedPlan.pendingAnswers().values())) {
                if (pending.answer().isKeptBack() && gate.objectionTo(pending).isEmpty()) {
                    pending.onObjectionEnded(now);
                }
                pending.poll(now);
                publisher.resumeIfDeferred(pending);
                if (pending.isOpen()
                        && pending.schedule().isDue(pending.answer().isHeld(), now)
                        && isNeeded(pending, now)
                        && !restsOnPeer(pending)) {
                    due.add(pending);
                }
            }
        }
        if (now.since(chasedAt)
                >= (long) sharedPlans.all().size() * links.sites().active().size() / CHASES_PER_MILLISECOND) {
            chasedAt = now.elapsed();
            sharedPlans.all().forEach(sharedPlan -> refinementScheduler.chase(sharedPlan, time, now));
        }
        budget.trim(sharedPlans.all(), windowStore, now);
        links.sites().active().forEach(receiver -> receiver.orders().forgetIfOver(budget.orderBytes()));
        evaluator.evaluate(due, time, now);
    }

    /** Nothing of that window is here or at the sites, so its readers wait for the copy or the denial. */
    private boolean restsOnPeer(PendingAnswer pending) {
        return pending.inquiry().isExpiredAtSite()
                && links.peer().isUp()
                && windowStore.totalsOf(pending.windowId()) == null;
    }

    /** An open window that nobody reads is still evaluated if the sites withhold from it or could, to steer them. */
    private boolean isNeeded(PendingAnswer pending, Now now) {
        return pending.window().end() <= clock.time()
                || pending.answer().hasReaders()
                || pending.answer().isHeld()
                || gate.awaitsReports(pending)
                || pending.missedFrames().isSharpened(now)
                || pending.sharedPlan().isFollowed(pending.window())
                || !pending.sharedPlan().plan().listsAll()
                || windowStore.withholds(pending.windowId());
    }
}
