package skycube.hub.answers.evaluating;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import skycube.cube.Now;
import skycube.hub.answers.finals.FinalPublisher;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.asks.OpenWindowSteering.Haste;
import skycube.hub.asks.SiteOrders;
import skycube.hub.evidence.BundleSlice;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.model.WorkerPool;
import skycube.wire.FleetSite;
import skycube.wire.OrderMessage.Ask;

/** Has the worker pool evaluate pending answers, and acts on each result: shows it, steers the sites by it, or makes it final. */
public final class Evaluator {
    /** Each holds memory until its result is taken. */
    private static final int COSTLY_AT_ONCE = 256;

    /** A window counts as live until this long after its end. The others have a smaller share of each turn. */
    private static final long LIVE_MILLIS = 15_000;

    private static final long LIVE_WORK_MILLIS = 300;
    private static final long OLD_WORK_MILLIS = 100;
    private static final int LIVE_AT_ONCE = 1_024;
    private static final int OLD_AT_ONCE = 256;

    /**
     * This many windows go through all steps together. What they hold for each site is then still in the cache, and is
     * collected young.
     */
    private static final int WINDOWS_IN_LOT = 512;

    private record Gathering(PendingAnswer pending, List<FleetSite> leftOut) {}

    /** @param mergeAsks by site; present if only a merge on disk can make the answer final */
    private record Unfinished(EvaluationResult on, Optional<Map<String, Ask>> mergeAsks) {}

    /** Windows are evaluated while their totals are being synced. {@link #begin} awaits that before it lets go of any result. */
    private final SyncedWindows ledger;

    private final WorkerPool workerPool;
    private final FinalPublisher publisher;
    private final EvaluationBudget budget;
    private final WindowSitesFinder sitesFinder;
    private final SiteSteeringPlanner planner;
    private final PaneEvaluator paneEvaluator;
    private final LargeFinals largeFinals;
    private final CountedLossNotes lossNotes;
    private final List<EvaluationResult> concluded = new ArrayList<>();

    private final EvaluationQueue live = new EvaluationQueue(LIVE_AT_ONCE, LIVE_WORK_MILLIS);
    private final EvaluationQueue old = new EvaluationQueue(OLD_AT_ONCE, OLD_WORK_MILLIS);

    /** Thousands of these become final in the same second, and no reader should wait behind them. */
    private final EvaluationQueue unwatched = new EvaluationQueue(OLD_AT_ONCE, LIVE_WORK_MILLIS);

    private int inBackground;

    public Evaluator(
            WindowSitesFinder sitesFinder,
            SyncedWindows ledger,
            SiteOrders orders,
            WorkerPool workerPool,
            LargeFinals largeFinals,
            FinalPublisher publisher,
            CountedLossNotes lossNotes,
            EvaluationBudget budget) {

        this.budget = budget;
        this.ledger = ledger.aheadOfSync();
        this.sitesFinder = sitesFinder.over(this.ledger);
        planner = new SiteSteeringPlanner(ledger, orders, workerPool);

        this.workerPool = workerPool;
        this.publisher = publisher;
        this.largeFinals = largeFinals;
        this.lossNotes = lossNotes;
        paneEvaluator = new PaneEvaluator(sitesFinder, ledger, orders, workerPool, publisher, largeFinals, budget);
    }

    /** @param time that which the sites' frames have come up to */
    public void enqueue(PendingAnswer pending, long time, Now now) {
        pending.schedule().onQueued();
        (pending.window().end() <= time - LIVE_MILLIS ? old : pending.isWatched(now) ? live : unwatched).add(pending);
    }

    /** Begins on as many of the queued windows as one turn has time for. */
    public void evaluate(HubKnowledge hub) {
        var chosen = new ArrayList<PendingAnswer>();
        live.takeInto(chosen, inBackground < COSTLY_AT_ONCE, hub.now());
        unwatched.takeInto(chosen, inBackground < COSTLY_AT_ONCE, hub.now());
        old.takeInto(chosen, inBackground < COSTLY_AT_ONCE, hub.now());
        if (!chosen.isEmpty()) {
            budget.reclaim();
            var whole = new ArrayList<PendingAnswer>();
            chosen.stream().filter(PendingAnswer::isOpen).forEach(pending -> {
                if (pending.takeTurnForPanes()) {
                    beginByPanes(pending, hub);
                } else {
                    whole.add(pending);
                }
            });
            // The costliest begin first, so that no thread is left alone with one at the end.
            whole.sort(Comparator.comparingLong(pending -> -pending.schedule().workMillis()));
            whole.stream().gather(Gatherers.windowFixed(WINDOWS_IN_LOT)).forEach(lot -> {
                begin(lot, hub);
                takeResults(hub);
            });
            act(hub);
        }
    }

    private void beginByPanes(PendingAnswer pending, HubKnowledge hub) {
        List<FleetSite> leftOut = lossNotes.sitesToLeaveOut(pending, hub);
        lossNotes.sync();
        attempt(pending, () -> paneEvaluator.begin(pending, leftOut, hub), hub);
    }

    private void begin(List<PendingAnswer> pendingAnswers, HubKnowledge hub) {
        var gatherings = new ArrayList<Gathering>();
        for (PendingAnswer pending : admit(pendingAnswers, hub)) {
            gatherings.add(new Gathering(pending, lossNotes.sitesToLeaveOut(pending, hub)));
        }
        lossNotes.sync();
        var summaries = new SiteSummaries(sitesFinder, hub);
        List<Evaluation> evaluations =
                attemptEach(gatherings, Gathering::pending, one -> gather(one, summaries, hub), hub);
        ledger.awaitSync();
        for (Evaluation evaluation : evaluations) {
            evaluation.pending().onJudged(evaluation.holdOnFinal());
            if (evaluation.isCheap()) {
                concluded.add(conclude(evaluation));
            } else {
                concludeLater(evaluation);
            }
        }
    }

    /**
     * Returns those that there is memory to evaluate now. A window can be too large ever to be evaluated, if it grew far
     * before the sites heard that it was full, or under a larger heap. Its final answer is then merged on disk.
     */
    private List<PendingAnswer> admit(List<PendingAnswer> pendingAnswers, HubKnowledge hub) {
        workerPool.forEach(
                pendingAnswers.stream()
                        .map(PendingAnswer::windowId)
                        .filter(id -> !ledger.isInMemory(id))
                        .toList(),
                ledger::snapshotOf);
        var admitted = new ArrayList<PendingAnswer>();
        for (PendingAnswer pending : pendingAnswers) {
            WindowSnapshot snapshot = sitesFinder.snapshotOf(pending);
            if (snapshot.hasTotals() && budget.isTooLarge(EvaluationBudget.bytesOf(pending, snapshot))) {
                pending.schedule().onBegun();
                ledger.markFull(pending.windowId());
                attempt(pending, () -> mergeUnevaluated(pending, hub), hub);
            } else if (budget.reserve(pending, snapshot)) {
                pending.schedule().onBegun();
                admitted.add(pending);
            } else {
                pending.postpone();
            }
        }
        return admitted;
    }

    private void mergeUnevaluated(PendingAnswer pending, HubKnowledge hub) {
        pending.want(largeFinals.pursueMerge(pending, hub), Haste.NONE, hub.now());
        pending.onHeld(Hold.Reason.TOO_LARGE, hub.now());
    }

    private Evaluation gather(Gathering gathering, SiteSummaries summaries, HubKnowledge hub) {
        PendingAnswer pending = gathering.pending;
        WindowSnapshot snapshot = sitesFinder.snapshotOf(pending);
        Optional<BundleSlice> slice = sitesFinder.sliceOf(pending, snapshot);
        SiteSummary summary = summaries.of(pending, snapshot, slice, gathering.leftOut);
        var evaluation = Evaluation.gather(
                pending,
                hub.fleet().present().schema(),
                snapshot,
                slice,
                summary,
                publisher.holdOn(pending, summary.sites(), hub));
        if (evaluation.isCheap()) {
            // In the background it would wait for the turn after the next, behind its frames.
            var _ = evaluation.conclude();
        }
        return evaluation;
    }

    /** Returns the results of the work that succeeds. The work only reads the window store, so a failure concerns one answer. */
    private <T, R> List<R> attemptEach(
            List<T> items, Function<T, PendingAnswer> pendingOf, Function<T, R> work, HubKnowledge hub) {
        List<Optional<R>> results =
                workerPool.map(items, item -> resultOf(pendingOf.apply(item), () -> work.apply(item)));
        for (int i = 0; i < items.size(); i++) {
            if (results.get(i).isEmpty()) {
                pendingOf.apply(items.get(i)).onEvaluationFailed(hub.now());
            }
        }
        return results.stream().flatMap(Optional::stream).toList();
    }

    /** As {@link #attemptEach}, for work that the hub's own thread must do. */
    private void attempt(PendingAnswer pending, Runnable work, HubKnowledge hub) {
        Supplier<PendingAnswer> asSupplier = () -> {
            work.run();
            return pending;
        };
        if (resultOf(pending, asSupplier).isEmpty()) {
            pending.onEvaluationFailed(hub.now());
        }
    }

    /** Empty if the work fails. */
    private <R> Optional<R> resultOf(PendingAnswer pending, Supplier<R> work) {
        return workerPool.attempt(
                pending.window(),
                () -> charged(pending, pending.schedule().workMillis() == 0, work),
                pending.schedule().failures()::noteCause);
    }

    private <R> R charged(PendingAnswer pending, boolean isSmall, Supplier<R> work) {
        return workerPool.cpu().charge(pending.sharedPlan().plan().fingerprint(), isSmall, work);
    }

    private void concludeLater(Evaluation evaluation) {
        inBackground++;
        PendingAnswer pending = evaluation.pending();

        workerPool.later(
                () -> charged(pending, false, () -> resultOf(pending, () -> conclude(evaluation))), (result, now) -> {
                    inBackground--;
                    result.ifPresentOrElse(concluded::add, () -> pending.onEvaluationFailed(now));
                });
    }

    private EvaluationResult conclude(Evaluation evaluation) {
        return new EvaluationResult(evaluation, evaluation.conclude());
    }

    /** Acts on the results that the worker pool has handed back. */
    public void act(HubKnowledge hub) {
        paneEvaluator.act(hub);
        takeResults(hub);
        publisher.poll(hub);
        // Their totals have not changed since they were evaluated, and are the largest that there are.
        while (largeFinals.nextToMerge().orElse(null) instanceof PendingAnswer pending) {
            attempt(pending, () -> pending.want(largeFinals.pursueMerge(pending, hub), Haste.NONE, hub.now()), hub);
        }
    }

    private void takeResults(HubKnowledge hub) {
        var open = new ArrayList<Unfinished>();
        for (EvaluationResult one : concluded) {
            PendingAnswer pending = one.pending();
            if (!pending.isOpen()) {
                continue;
            }
            if (one.conclusion().shown().answer().isFinal()) {
                publisher.offer(pending, one.windowSites(), one.conclusion().encoded(), hub);
                pending.onAwaitingStore(one.evaluation().workMillis(), hub.now());
            } else if (pending.schedule().isOutdated()) {
                pending.postpone();
            } else {
                attempt(pending, () -> open.add(new Unfinished(one, largeFinals.pursueFinal(one, hub))), hub);
            }
        }
        concluded.clear();
        if (!open.isEmpty()) {
            planner.noteSites(hub);
            List<SiteSteeringPlanner.Advice> advice =
                    attemptEach(open, one -> one.on.pending(), one -> planner.advise(one.on, one.mergeAsks, hub), hub);
            planner.steer(advice, hub);
            advice.forEach(one -> attempt(one.on().pending(), () -> show(one, hub), hub));
        }
    }

    private void show(SiteSteeringPlanner.Advice advice, HubKnowledge hub) {
        EvaluationResult one = advice.on();
        PendingAnswer pending = one.pending();
        AnswerVersion result = advice.result();
        long workMillis = one.evaluation().workMillis();
        pending.want(advice.asks(), advice.haste(), hub.now());
        pending.keep(one.evaluation().ranks());
        pending.expectSitesOf(one.windowSites());
        if (pending.sharedPlan().panes().isPresent()) {
            // What the sites have sent of the whole window may be less than its panes have shown.
            pending.onWholeEvaluated(workMillis, hub.now());
            return;
        }
        if (ledger.hasLostTotals(pending.windowId())) {
            pending.onHeld(Hold.Reason.TOTALS_LOST, hub.now());
            return;
        }
        if (one.conclusion().awaitsStoring()) {
            pending.onTooLargeToStoreAtOnce(result, workMillis, hub);
        } else {
            Blur blur = planner.blurOf(advice, hub);
            pending.onEvaluated(
                    result,
                    one.windowSites(),
                    blur,
                    blur == Blur.NONE ? LinkConditions.UNKNOWN : planner.conditionsOf(one),
                    workMillis,
                    hub);
        }
    }
}
