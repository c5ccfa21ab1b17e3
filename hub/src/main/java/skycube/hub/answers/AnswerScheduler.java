package skycube.hub.answers;

import java.util.BitSet;
import java.util.List;
import skycube.cube.Now;
import skycube.hub.answers.copying.FinalsRecovery;
import skycube.hub.answers.evaluating.EvaluationBudget;
import skycube.hub.answers.evaluating.EvaluationPolicy;
import skycube.hub.answers.evaluating.Evaluator;
import skycube.hub.answers.evaluating.RefinementScheduler;
import skycube.hub.answers.evaluating.SiteChangeDetector;
import skycube.hub.answers.policy.AnswerClock;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.HubKnowledgeTracker;
import skycube.hub.answers.policy.SiteReach;
import skycube.hub.answers.reading.WindowExpiry;
import skycube.hub.answers.windows.DueQueue;
import skycube.hub.answers.windows.EvaluationSchedule.Urgency;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.answers.windows.WindowBacklog;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.links.LinkState;

/**
 * Schedules all work on pending answers. It visits a plan only when the {@link DueQueue} says so, and each visit
 * schedules the next.
 */
final class AnswerScheduler {
    /** What happens within this time is dealt with in one round. */
    private static final long ROUND_MILLIS = 40;

    /** The windows that one round looks at only because they wait. Each takes a few microseconds. */
    private static final long POLLED_WINDOWS = 1_000;

    /** A plan to which nothing happens is still visited this often, to forget followers that have gone and answers that are old. */
    private static final long IDLE_MILLIS = 10_000;

    /** All plans are scheduled anew once the cluster's time has drifted this far against elapsed time. */
    private static final long DRIFT_MILLIS = 250;

    private final SharedPlans sharedPlans;
    private final SyncedWindows ledger;
    private final LinkState links;
    private final AnswerClock clock;
    private final WindowExpiry expiry;
    private final FinalsRecovery recovery;
    private final HubKnowledgeTracker knowledge;
    private final RefinementScheduler refinementScheduler;
    private final EvaluationBudget budget;
    private final Evaluator evaluator;
    private final SiteChangeDetector siteChanges;
    private final EvaluationPolicy policy;
    private final BacklogScheduler backlogs;
    private final DueQueue<SharedPlan> dueQueue;

    private long roundAt = Now.LONG_AGO;

    /** These two hold their values from the last time that all plans were visited. */
    private long clockOffset;

    private boolean wasPeerUp;

    AnswerScheduler(
            SharedPlans sharedPlans,
            SyncedWindows ledger,
            LinkState links,
            AnswerClock clock,
            WindowExpiry expiry,
            FinalsRecovery recovery,
            HubKnowledgeTracker knowledge,
            RefinementScheduler refinementScheduler,
            EvaluationBudget budget,
            Evaluator evaluator) {
        this.sharedPlans = sharedPlans;
        this.ledger = ledger;
        this.links = links;
        this.clock = clock;
        this.expiry = expiry;
        this.recovery = recovery;
        this.knowledge = knowledge;

        this.refinementScheduler = refinementScheduler;
        this.budget = budget;
        this.evaluator = evaluator;
        siteChanges = new SiteChangeDetector(ledger.siteNumbers());
        policy = new EvaluationPolicy(ledger, siteChanges);
        backlogs = new BacklogScheduler(ledger.siteNumbers());
        dueQueue = sharedPlans.dueQueue();
    }

    long timesParked() {
        return backlogs.timesParked();
    }

    void poll(Now now) {
        if (now.since(roundAt) < ROUND_MILLIS) {
            return;
        }
        roundAt = now.elapsed();
        links.sites().time().noteSeals(now);
        policy.onRoundBegun(links.sites().usualWaitMillis(now));
        var reach = new SiteReach(knowledge.current().sites(), ledger.siteNumbers());
        noticeGeneralChanges(knowledge.current(), reach);
        List<SharedPlan> plans = dueQueue
                .take(POLLED_WINDOWS, plan -> 1 + plan.pendingAnswers().size(), now)
                .stream()
                .filter(plan -> !plan.queries().isEmpty())
                .toList();
        long confirmedTime = links.sites().time().confirmed(now);
        plans.forEach(plan -> visitQueries(plan, confirmedTime, now));
        clock.reviewDoubt(knowledge.current().sites());
        expiry.giveUpLost(plans, knowledge.current(), recovery::onFinalsMissing);
        HubKnowledge hub = knowledge.beginRound(sharedPlans.pendingAnswers());
        for (SharedPlan plan : plans) {
            visit(plan, hub);
            backlogs.visit(plan, confirmedTime, reach, hub);
        }
        backlogs.wake(reach, recovery.isAskingForAll(), now);
        if (budget.isTrimDue(now)) {
            budget.trim(sharedPlans.all(), ledger, now);
            hub.sites()
                    .active()
                    .forEach(site -> links.sites().ordersTo(site.name()).forgetIfOver(budget.orderBytes()));
        }
        evaluator.evaluate(hub);
    }

    /** Wakes the plans for what concerns them all. These events are rare. */
    private void noticeGeneralChanges(HubKnowledge hub, SiteReach reach) {
        BitSet changed = siteChanges.take(hub);
        if (!changed.isEmpty()) {
            sharedPlans.pendingAnswers().forEach(pending -> pending.onChangeOf(changed));
            sharedPlans.all().stream()
                    .filter(plan -> !plan.followedQueries().isEmpty())
                    .forEach(plan -> plan.backlogs().forEach(backlog -> backlog.onChangeOf(changed, reach)));
        }
        sharedPlans.onFinalsExpired(links.sites().time().expiredBy());
        long offset = hub.time() - hub.now().elapsed();
        if (Math.abs(offset - clockOffset) > DRIFT_MILLIS || hub.isOtherHubUp() != wasPeerUp) {
            clockOffset = offset;
            wasPeerUp = hub.isOtherHubUp();
            sharedPlans.wakeAll();
        }
    }

    /** Hundreds of queries may share the plan, and most have only a window to open now and then. */
    private void visitQueries(SharedPlan plan, long confirmedTime, Now now) {
        if (plan.nextOpening() <= clock.time()) {
            plan.queries().forEach(query -> query.openWindows(clock.time(), confirmedTime, expiry.keptFrom(query)));
            plan.onWindowsOpened();
        }
        plan.backlogs().forEach(WindowBacklog::keepOldestOpen);
        boolean isUnfinished = plan.nextStart() <= clock.time();
        for (LiveQueryState query : plan.followedQueries()) {
            if (clock.wasInDoubt()) {
                query.extendReplays(clock.time());
            }
            isUnfinished |= query.serveFollowers(now);
        }
        if (isUnfinished) {
            dueQueue.poll(plan);
        } else {
            wakeAtTime(plan, plan.nextStart(), now);
        }
    }

    private void visit(SharedPlan plan, HubKnowledge hub) {
        sharedPlans.noteProgress(plan);
        dueQueue.wakeAt(plan, hub.now().elapsed() + IDLE_MILLIS);
        List.copyOf(plan.pendingAnswers().values()).forEach(pending -> visit(pending, hub));
        RefinementScheduler.NextVisit next = refinementScheduler.chase(plan, hub);
        dueQueue.wakeAt(plan, next.copyDueAt());
        if (next.isUnfinished()) {
            dueQueue.poll(plan);
        }
    }

    private void visit(PendingAnswer pending, HubKnowledge hub) {
        Now now = hub.now();
        SharedPlan plan = pending.sharedPlan();
        pending.review(hub);
        scheduleEvaluation(pending, hub);
        dueQueue.wakeAt(plan, pending.answer().changesAt(now));
        if (pending.window().end() > clock.time()) {
            pending.onSeenRunning();
            wakeAtTime(plan, pending.window().end(), now);
        } else if (policy.sealsDueBy(pending) > clock.time()) {
            wakeAtTime(plan, policy.sealsDueBy(pending), now);
        }
        if (pending.awaitsKnowledge()
                || pending.merge().isPaused()
                || pending.merge().isUnderWay()) {
            dueQueue.poll(plan);
        }
    }

    private void scheduleEvaluation(PendingAnswer pending, HubKnowledge hub) {
        Now now = hub.now();
        Urgency urgency = pending.schedule().hasNews() ? policy.urgencyOf(pending, hub) : Urgency.ANSWER;
        pending.setDormant(urgency == Urgency.NONE);
        long dueAt = policy.dueAt(pending, urgency, hub);
        if (dueAt <= now.elapsed()) {
            evaluator.enqueue(pending, clock.time() - policy.frameWaitMillis(), now);
        } else {
            dueQueue.wakeAt(pending.sharedPlan(), dueAt);
        }
    }

    private void wakeAtTime(SharedPlan plan, long time, Now now) {
        dueQueue.wakeAt(plan, now.elapsed() + time - clock.time());
    }
}
