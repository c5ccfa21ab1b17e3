package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.sql.Rows;

/**
 * Makes and stores the final answers that are too large to make in one go: a few at a time, in small steps in the
 * background. Only the hub's thread writes, so a job that was overtaken cannot spoil the answer that took its place.
 */
final class LargeFinalBuilder {
    /** Between two steps a job waits for the hub's thread, which is busiest in just the floods that need merges. */
    private static final int LOTS_IN_STEP = 4;

    /** The slot of the job that only stores rows, which is quick and so waits for no merge. Merges have those from 0 on. */
    private static final int STORING_SLOT = -1;

    /** What one merge gets through on a busy machine, with the sort for ORDER BY. */
    private static final long GROUPS_PER_MILLISECOND = 400;

    private record Job(
            int slot,
            PendingAnswer pending,
            Roll roll,
            List<Coverage> sites,
            FinalRows rows,
            FinalParts.Writer writer) {}

    /** @param stores for the hub's thread to run, in order */
    private record Step(List<Runnable> stores, boolean isLast) {}

    private final WindowStore windowStore;
    private final WorkerPool workerPool;
    private final Finals finals;
    private final int mergesAtOnce;
    private final Predicate<PendingAnswer> isBlocked;
    private final Consumer<PendingAnswer> onFinal;
    /** By slot. */
    private final Map<Integer, Job> jobs = new TreeMap<>();

    private final Set<Integer> abandonedSlots = new HashSet<>();
    private final Set<PendingAnswer> waitingToMerge = new LinkedHashSet<>();
    private final Set<PendingAnswer> waitingToStore = new LinkedHashSet<>();

    /** @param isBlocked whether the window must not become final for now, which can begin during a merge */
    LargeFinalBuilder(
            WindowStore windowStore,
            WorkerPool workerPool,
            Finals finals,
            int mergesAtOnce,
            Predicate<PendingAnswer> isBlocked,
            Consumer<PendingAnswer> onFinal) {
        this.mergesAtOnce = mergesAtOnce;
        this.isBlocked = isBlocked;
        this.windowStore = windowStore;
        this.workerPool = workerPool;
        this.finals = finals;
        this.onFinal = onFinal;
    }

    /**
     * Merges the answer from the window's totals and tails, if all of them have come. If there is no room for another merge,
     * the answer comes back by {@link #nextToMerge}.
     *
     * @param windowTotals those of {@link PendingAnswer#mergedWindowId}
     */
    void consider(PendingAnswer pending, WindowTotals windowTotals, Roll roll) {
        List<SiteContribution> contributions = roll.contributions();
        if (hasAllTotals(roll) && mayBegin(pending)) {
            freeMergeSlot()
                    .ifPresentOrElse(
                            slot -> begin(
                                    slot,
                                    pending,
                                    roll,
                                    new MergedRows(
                                            pending.sharedPlan(), windowStore, windowTotals, contributions, slot)),
                            () -> waitingToMerge.add(pending));
        }
    }

    static boolean hasAllTotals(Roll roll) {
        return !roll.contributions().isEmpty()
                && roll.unheard().isEmpty()
                && roll.contributions().stream().allMatch(SiteContribution::hasSentAll);
    }

    /** Stores exact rows over complete sites as the final answer. If it must wait, the window is evaluated again later. */
    void store(PendingAnswer pending, Rows rows, Roll roll) {
        if (!mayBegin(pending)) {
            return;
        }
        if (jobs.containsKey(STORING_SLOT)) {
            waitingToStore.add(pending);
        } else {
            begin(STORING_SLOT, pending, roll, FinalRows.of(rows));
        }
    }

    /** Takes the smallest of the answers that wait for a merge, if there is room for one. The caller considers it anew. */
    Optional<PendingAnswer> nextToMerge() {
        if (waitingToMerge.isEmpty() || freeMergeSlot().isEmpty()) {
            return Optional.empty();
        }
        waitingToMerge.removeIf(pending -> !pending.isOpen());
        Optional<PendingAnswer> next = waitingToMerge.stream()
                .min(Comparator.comparingLong(pending -> pending.merge().groups()));
        next.ifPresent(waitingToMerge::remove);
        return next;
    }

    /** About how long the merges take that those answers need. */
    long millisToMerge(Stream<PendingAnswer> pendingAnswers) {
        LongSummaryStatistics groups =
                pendingAnswers.mapToLong(pending -> pending.merge().groups()).summaryStatistics();
        return Math.ceilDiv(Math.max(groups.getMax(), groups.getSum() / mergesAtOnce), GROUPS_PER_MILLISECOND);
    }

    /** Gives up the answers in hand whose windows end after that time, since they may no longer be about the right sites. */
    void abandonAfter(long time) {
        jobs.values().stream()
                .filter(job -> job.pending.window().end() > time)
                .forEach(job -> abandonedSlots.add(job.slot));
    }

    private boolean mayBegin(PendingAnswer pending) {
        return !pending.merge().isPaused() && jobs.values().stream().noneMatch(job -> job.pending == pending);
    }

    private OptionalInt freeMergeSlot() {
        return IntStream.range(0, mergesAtOnce)
                .filter(slot -> !jobs.containsKey(slot))
                .findFirst();
    }

    private void begin(int slot, PendingAnswer pending, Roll roll, FinalRows rows) {
        Job job = jobOf(slot, pending, roll, rows);
        jobs.put(slot, job);
        pending.merge().setUnderWay(true);
        goOn(job);
    }

    private void goOn(Job job) {
        PendingAnswer pending = job.pending;
        workerPool.later(
                () -> workerPool.attempt(
                        pending.window(), () -> nextStep(job), pending.merge().failures()::noteCause),
                (attempt, now) -> attempt.ifPresentOrElse(step -> onStep(job, step), () -> {
                    pending.merge().onFailed(now);
                    end(job);
                }));
    }

    private void onStep(Job job, Optional<Step> step) {
        if (step.isEmpty()
                || abandonedSlots.contains(job.slot)
                || !job.pending.isOpen()
                || isBlocked.test(job.pending)) {
            job.pending.touch();
            end(job);
            return;
        }
        step.get().stores.forEach(Runnable::run);
        if (step.get().isLast) {
            finals.sync();
            onFinal.accept(job.pending);
            end(job);
        } else {
            goOn(job);
        }
    }

    /** Empty if the window's totals have been thrown away. */
    private Optional<Step> nextStep(Job job) {
        var stores = new ArrayList<Runnable>();
        boolean isLast = false;
        try {
            for (int lot = 0; lot < LOTS_IN_STEP && !isLast; lot++) {
                Optional<Runnable> prepared = job.rows.prepareSome();
                if (prepared.isEmpty() && !stores.isEmpty()) {
                    break; // The rows are read from what these store.
                }
                prepared.ifPresent(stores::add);
                isLast = prepared.isEmpty() && !job.rows.writeSome(job.writer);
            }
        } catch (NoSuchElementException windowIsGone) {
            return Optional.empty();
        }
        if (isLast) {
            job.writer.finish(job.roll.fleetVersion(), job.sites);
        }
        List<Store.Change> parts = job.writer.take();
        stores.add(() -> finals.put(job.pending.window(), parts));
        return Optional.of(new Step(stores, isLast));
    }

    private void end(Job ended) {
        ended.pending.merge().setUnderWay(false);
        jobs.remove(ended.slot);
        abandonedSlots.remove(ended.slot);
        if (ended.slot == STORING_SLOT) {
            waitingToStore.forEach(PendingAnswer::touch);
            waitingToStore.clear();
        }
    }

    private static Job jobOf(int slot, PendingAnswer pending, Roll roll, FinalRows rows) {
        List<Coverage> sites = roll.contributions().stream()
                .map(contribution -> new Coverage(
                        contribution.site(),
                        contribution.through(),
                        true,
                        requireNonNull(contribution.siteTotals()).late(),
                        Set.of(),
                        pending.sharedPlan().hasLoss(contribution.site(), pending.window()),
                        contribution.siteTotals().silentProducers()))
                .toList();
        return new Job(
                slot,
                pending,
                roll,
                sites,
                rows,
                new FinalParts.Writer(pending.sharedPlan().plan(), pending.window()));
    }
}
