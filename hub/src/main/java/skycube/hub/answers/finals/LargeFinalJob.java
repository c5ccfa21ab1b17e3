package skycube.hub.answers.finals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.stored.DrainedSiteEntries;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.hub.tails.StoredPageRun;
import skycube.hub.tails.TailStore;
import skycube.wire.pages.SortedPage;

/** Makes one large final answer. Workers run its tasks, and only the hub's thread stores their outputs. */
final class LargeFinalJob {
    /** A task in its place in the order. */
    private static final class Slot {
        final LargeFinalTask task;
        boolean hasBegun;
        LargeFinalTask.@Nullable Output output;

        Slot(LargeFinalTask task) {
            this.task = task;
        }
    }

    private final PendingAnswer pending;
    private final FinalAnswerStore finals;
    private final TailStore tails;
    private final long fleetVersion;
    private final List<Coverage> sites;
    private final FinalStorageFormat.Writer writer;
    private final Deque<Slot> slots = new ArrayDeque<>();

    /** Each stores a part or a page, and gives its bytes. */
    private final Deque<LongSupplier> writes = new ArrayDeque<>();

    private final List<StoredPageRun> sortedRuns = new ArrayList<>();
    private Optional<MergeTaskPlanner> secondPass;
    private volatile boolean hasEnded;

    /** @param secondPass makes rows of the sorted runs, if the first pass leaves any */
    LargeFinalJob(
            PendingAnswer pending,
            WindowSites windowSites,
            LargeFinalTask firstPass,
            Optional<MergeTaskPlanner> secondPass,
            FinalAnswerStore finals,
            TailStore tails) {
        this.pending = pending;
        this.secondPass = secondPass;
        this.finals = finals;
        this.tails = tails;
        fleetVersion = windowSites.fleetVersion();
        sites = DrainedSiteEntries.addTo(
                windowSites.contributions().stream()
                        .map(site -> coverageOf(site, windowSites))
                        .toList(),
                windowSites.drained());
        writer = new FinalStorageFormat.Writer(pending.sharedPlan().plan(), pending.window());
        slots.add(new Slot(firstPass));
    }

    /**
     * Has the first so many tasks run. A task lets other work go first every few milliseconds.
     *
     * @param onFailure hears on the hub's thread of a task that has failed
     */
    void run(int tasksAtOnce, WorkerPool workerPool, BiConsumer<RuntimeException, Now> onFailure) {
        for (Slot slot :
                slots.stream().limit(tasksAtOnce).filter(one -> !one.hasBegun).toList()) {
            slot.hasBegun = true;
            workerPool.inSteps(slot.task::advance, () -> hasEnded, output -> slot.output = output, onFailure);
        }
    }

    /** Stores up to about that many bytes of the outputs whose turn it is. Returns whether the answer is now whole. */
    boolean store(long maxBytes) {
        for (long bytes = 0; bytes < maxBytes && hasWrites(); ) {
            bytes += writes.remove().getAsLong();
        }
        if (!writes.isEmpty() || !slots.isEmpty()) {
            return false;
        }
        if (!sortedRuns.isEmpty() && secondPass.isPresent()) {
            slots.add(new Slot(secondPass.get().secondPass(List.copyOf(sortedRuns))));
            secondPass = Optional.empty();
            return false;
        }
        finals.put(pending.window(), List.of(writer.heading(fleetVersion, sites)));
        return true;
    }

    /** Stops the tasks, and deletes the sorted runs. */
    void end() {
        hasEnded = true;
        sortedRuns.forEach(run -> run.store().write(List.of(run.deletion())));
    }

    private boolean hasWrites() {
        while (writes.isEmpty() && !slots.isEmpty() && slots.element().output instanceof LargeFinalTask.Output output) {
            slots.remove();
            output.next().reversed().forEach(task -> slots.addFirst(new Slot(task)));
            output.parts().forEach(part -> writes.add(() -> storePart(part)));
            output.sortedRun().forEach(page -> writes.add(() -> storePage(page)));
            if (!output.sortedRun().isEmpty()) {
                sortedRuns.add(tails.newScratchRun());
            }
        }
        return !writes.isEmpty();
    }

    private long storePart(FinalStorageFormat.Part part) {
        finals.put(pending.window(), List.of(writer.next(part)));
        return part.bytes().length;
    }

    private long storePage(SortedPage page) {
        var changes = new ArrayList<Store.Change>();
        sortedRuns.add(sortedRuns.removeLast().with(page, changes::add));
        sortedRuns.getLast().store().write(changes);
        return page.size();
    }

    private Coverage coverageOf(SiteContribution site, WindowSites windowSites) {

        boolean hasLoss = pending.sharedPlan().hasLoss(site.site(), pending.window());
        return new Coverage(
                site.site(),
                site.through(),
                true,
                site.late(),
                Set.of(),
                hasLoss,
                site.silentProducers(),
                windowSites.keptFrom(site.site()));
    }
}
