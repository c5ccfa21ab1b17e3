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
            PendingAnswer question,
            Evaluation.Roll roll,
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
     * Merges the answer from the board and its tails, if all its facts have come. If there is no room for another merge,
     * the question comes back by {@link #nextToMerge}.
     *
     * @param board the question's {@link PendingAnswer#mergedBoard}
     */
    void consider(PendingAnswer question, WindowTotals board, Evaluation.Roll roll) {
        List<SiteContribution> witnesses = roll.witnesses();
        if (hasAllFacts(roll) && mayBegin(question)) {
            freeMergeSlot()
                    .ifPresentOrElse(
                            slot -> begin(
                                    slot,
                                    question,
                                    roll,
                                    new MergedRows(question.sharedPlan(), windowStore, board, witnesses, slot)),
                            () -> waitingToMerge.add(question));
        }
    }

    static boolean hasAllFacts(Evaluation.Roll roll) {
        return !roll.witnesses().isEmpty()
                && roll.unheard().isEmpty()
                && roll.witnesses().stream().allMatch(SiteContribution::hasSentAll);
    }

    /** Stores exact rows over complete sites as the final answer. If it must wait, the question is evaluated again later. */
    void store(PendingAnswer question, Rows rows, Evaluation.Roll roll) {
        if (!mayBegin(question)) {
            return;
        }
        if (jobs.containsKey(STORING_SLOT)) {
            waitingToStore.add(question);
        } else {
            begin(STORING_SLOT, question, roll, FinalRows.of(rows));
        }
    }

    /** Takes the smallest of the questions that wait for a merge, if there is room for one. The caller considers it anew. */
    Optional<PendingAnswer> nextToMerge() {
        if (waitingToMerge.isEmpty() || freeMergeSlot().isEmpty()) {
            return Optional.empty();
        }
        waitingToMerge.removeIf(question -> !question.isOpen());
        Optional<PendingAnswer> next =
                waitingToMerge.stream().min(Comparator.comparingLong(PendingAnswer::groupsToMerge));
        next.ifPresent(waitingToMerge::remove);
        return next;
    }

    /** About how long the merges take that those questions need. */
    long millisToMerge(Stream<PendingAnswer> questions) {
        LongSummaryStatistics groups =
                questions.mapToLong(PendingAnswer::groupsToMerge).summaryStatistics();
        return Math.ceilDiv(Math.max(groups.getMax(), groups.getSum() / mergesAtOnce), GROUPS_PER_MILLISECOND);
    }

    /** Gives up the answers in hand whose windows end after that time, since they may no longer be about the right sites. */
    void abandonAfter(long time) {
        jobs.values().stream()
                .filter(job -> job.question.window().end() > time)
                .forEach(job -> abandonedSlots.add(job.slot));
    }

    private boolean mayBegin(PendingAnswer question) {
        return !question.isMergePaused() && jobs.values().stream().noneMatch(job -> job.question == question);
    }

    private OptionalInt freeMergeSlot() {
        return IntStream.range(0, mergesAtOnce)
                .filter(slot -> !jobs.containsKey(slot))
                .findFirst();
    }

    private void begin(int slot, PendingAnswer question, Evaluation.Roll roll, FinalRows rows) {
        Job job = jobOf(slot, question, roll, rows);
        jobs.put(slot, job);
        question.setBeingAssembled(true);
        goOn(job);
    }

    private void goOn(Job job) {
        PendingAnswer question = job.question;
        workerPool.later(
                () -> workerPool.attempt(question.window(), () -> nextStep(job), question.mergeFailures()::noteCause),
                (attempt, now) -> attempt.ifPresentOrElse(step -> onStep(job, step), () -> {
                    question.onMergeFailed(now);
                    end(job);
                }));
    }

    private void onStep(Job job, Optional<Step> step) {
        if (step.isEmpty()
                || abandonedSlots.contains(job.slot)
                || !job.question.isOpen()
                || isBlocked.test(job.question)) {
            job.question.touch();
            end(job);
            return;
        }
        step.get().stores.forEach(Runnable::run);
        if (step.get().isLast) {
            finals.sync();
            onFinal.accept(job.question);
            end(job);
        } else {
            goOn(job);
        }
    }

    /** Empty if the board has been thrown away. */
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
        } catch (NoSuchElementException boardIsGone) {
            return Optional.empty();
        }
        if (isLast) {
            job.writer.finish(job.roll.fleetVersion(), job.sites);
        }
        List<Store.Change> parts = job.writer.take();
        stores.add(() -> finals.put(job.question.window(), parts));
        return Optional.of(new Step(stores, isLast));
    }

    private void end(Job ended) {
        ended.question.setBeingAssembled(false);
        jobs.remove(ended.slot);
        abandonedSlots.remove(ended.slot);
        if (ended.slot == STORING_SLOT) {
            waitingToStore.forEach(PendingAnswer::touch);
            waitingToStore.clear();
        }
    }

    private static Job jobOf(int slot, PendingAnswer question, Evaluation.Roll roll, FinalRows rows) {
        List<Coverage> sites = roll.witnesses().stream()
                .map(witness -> new Coverage(
                        witness.site(),
                        witness.through(),
                        true,
                        requireNonNull(witness.sheet()).late(),
                        Set.of(),
                        question.sharedPlan().hasLoss(witness.site(), question.window()),
                        witness.sheet().silentProducers()))
                .toList();
        return new Job(
                slot,
                question,
                roll,
                sites,
                rows,
                new FinalParts.Writer(question.sharedPlan().plan(), question.window()));
    }
}
