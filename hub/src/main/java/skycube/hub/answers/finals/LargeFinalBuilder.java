package skycube.hub.answers.finals;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.model.HeapShare;
import skycube.hub.model.WorkerPool;
import skycube.hub.tails.BrokenRunException;
import skycube.hub.tails.TailFetcher;
import skycube.hub.tails.TailId;
import skycube.sql.Rows;

/**
 * Makes the final answers that are too large to make in one go, a few at a time and each on several cores. It checks before each
 * write that the answer is still wanted, so a job that was overtaken cannot spoil the answer that took its place.
 */
public final class LargeFinalBuilder {
    /** A task holds its output, a few lots of groups and a page of every site, which is up to a quarter of this. */
    private static final long HEAP_BYTES_PER_TASK = 250_000_000;

    private static final int MOST_TASKS = 12;
    private static final int MOST_JOBS = 3;

    private static final long LEAST_OUTPUT_BYTES = 1 << 20;

    /** Writing this takes the hub's thread a few hundredths of a second. */
    private static final long BYTES_IN_TURN = 8 << 20;

    /** What the tasks get through together on a busy machine, with the sort for ORDER BY. */
    private static final long GROUPS_PER_MILLISECOND = 2_000;

    private final TailFetcher tails;
    private final WorkerPool workerPool;
    private final FinalAnswerStore finals;
    private final int tasksAtOnce;
    private final long outputBytes;
    private final Predicate<PendingAnswer> isBlocked;
    private final Consumer<PendingAnswer> onFinal;
    private final Map<PendingAnswer, LargeFinalJob> jobs = new LinkedHashMap<>();
    private final Map<PendingAnswer, MergeInput> inputs = new HashMap<>();
    private final Set<PendingAnswer> waitingToMerge = new LinkedHashSet<>();
    private final Set<PendingAnswer> waitingToStore = new LinkedHashSet<>();

    /** @param isBlocked whether the window must not become final for now, which can begin during a merge */
    public LargeFinalBuilder(
            TailFetcher tails,
            WorkerPool workerPool,
            FinalAnswerStore finals,
            long heapBytes,
            Predicate<PendingAnswer> isBlocked,
            Consumer<PendingAnswer> onFinal) {
        this.tails = tails;
        this.workerPool = workerPool;
        this.finals = finals;
        this.isBlocked = isBlocked;
        this.onFinal = onFinal;
        tasksAtOnce = Math.clamp(heapBytes / HEAP_BYTES_PER_TASK, 2, MOST_TASKS);
        outputBytes = Math.max(HeapShare.MERGED_ROWS.of(heapBytes), LEAST_OUTPUT_BYTES);
    }

    /**
     * Merges the answer if all that it takes has come. If there is no room for another merge, the answer comes back by
     * {@link #nextToMerge}.
     */
    public void merge(PendingAnswer pending, WindowSnapshot totals, WindowSites windowSites) {
        if (!windowSites.contributions().stream().allMatch(site -> MergeInput.hasAllOf(pending, site, tails.store()))) {
            return;
        }
        if (mayBegin(pending) && hasRoomToMerge()) {
            MergeInput input = MergeInput.of(pending, totals, windowSites.contributions(), tails.store());
            var rows = new MergeTaskPlanner(pending.sharedPlan(), input, outputBytes);
            begin(pending, windowSites, rows.firstPass(), Optional.of(rows));
            inputs.put(pending, input);
        } else if (mayBegin(pending)) {
            waitingToMerge.add(pending);
        }
    }

    /**
     * Stores exact rows over complete sites as the final answer. That is quick, and so waits for no merge. If it must wait for
     * another such answer, the window is evaluated again later.
     */
    public void store(PendingAnswer pending, Rows rows, WindowSites windowSites) {
        if (mayBegin(pending) && jobs.size() == inputs.size()) {
            begin(pending, windowSites, FinalPartsWritingTask.of(rows, outputBytes), Optional.empty());
        } else if (mayBegin(pending)) {
            waitingToStore.add(pending);
        }
    }

    /** Takes the smallest of the answers that wait for a merge, if there is room for one. The caller considers it anew. */
    public Optional<PendingAnswer> nextToMerge() {
        if (waitingToMerge.isEmpty() || !hasRoomToMerge()) {
            return Optional.empty();
        }
        waitingToMerge.removeIf(pending -> !pending.isOpen());
        Optional<PendingAnswer> next = waitingToMerge.stream()
                .min(Comparator.comparingLong(pending -> pending.merge().groups()));
        next.ifPresent(waitingToMerge::remove);
        return next;
    }

    /** Stores what the tasks have made, and gives the workers more. */
    public void poll() {
        for (PendingAnswer pending : jobs.isEmpty() ? List.<PendingAnswer>of() : List.copyOf(jobs.keySet())) {
            LargeFinalJob job = requireNonNull(jobs.get(pending));
            if (!pending.isOpen() || isBlocked.test(pending)) {
                abandon(pending);
            } else if (job.store(BYTES_IN_TURN / jobs.size())) {
                finals.sync();
                onFinal.accept(pending);
                end(pending);
            } else {
                job.run(
                        Math.ceilDiv(tasksAtOnce, jobs.size()),
                        workerPool,
                        (failure, now) -> onFailure(pending, job, failure, now));
            }
        }
    }

    /** About how long the merges take that those answers need. */
    public long millisToMerge(Stream<PendingAnswer> pendingAnswers) {
        return Math.ceilDiv(
                pendingAnswers.mapToLong(pending -> pending.merge().groups()).sum(), GROUPS_PER_MILLISECOND);
    }

    /** Gives up the answers in hand whose windows end after that time, since they may no longer be about the right sites. */
    public void abandonAfter(long time) {
        List.copyOf(jobs.keySet()).stream()
                .filter(pending -> pending.window().end() > time)
                .forEach(this::abandon);
    }

    private boolean mayBegin(PendingAnswer pending) {
        return !pending.merge().isPaused() && !jobs.containsKey(pending);
    }

    private boolean hasRoomToMerge() {
        return inputs.size() < Math.min(MOST_JOBS, tasksAtOnce);
    }

    private void begin(
            PendingAnswer pending,
            WindowSites windowSites,
            LargeFinalTask firstPass,
            Optional<MergeTaskPlanner> secondPass) {
        jobs.put(pending, new LargeFinalJob(pending, windowSites, firstPass, secondPass, finals, tails.store()));
        pending.merge().setUnderWay(true);
    }

    /** A tail that has been deleted meanwhile is no failure. One with a bad page is fetched again. */
    private void onFailure(PendingAnswer pending, LargeFinalJob job, RuntimeException failure, Now now) {
        if (jobs.get(pending) != job) {
            return;
        }
        RuntimeException cause = failure;
        if (failure instanceof BrokenRunException broken
                && requireNonNull(inputs.get(pending)).tails().get(broken.run()) instanceof TailId tail) {
            tails.discard(tail);
            cause = new CorruptException("the tail of " + tail.site() + " is damaged: " + broken.getMessage());
        }
        if (!(cause instanceof NoSuchElementException)) {
            workerPool.report(pending.window(), cause);
            pending.merge().failures().noteCause(cause);
            pending.merge().onFailed(now);
        }
        abandon(pending);
    }

    private void abandon(PendingAnswer pending) {
        pending.touch();
        end(pending);
    }

    private void end(PendingAnswer pending) {
        pending.merge().setUnderWay(false);
        requireNonNull(jobs.remove(pending)).end();
        if (inputs.remove(pending) == null) {
            waitingToStore.forEach(PendingAnswer::touch);
            waitingToStore.clear();
        }
    }
}
