package skycube.testing.suite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Decides when each job may begin. Nodes that are short of CPU take each other for dead, so a job reserves {@linkplain Job#cores cores}, and
 * begins only if the machine has lately had them to spare. Jobs can always reserve two thirds of the cores, so the suite ends on a busy machine too.
 *
 * <p>Simulations get a quarter of the cores until the tests with processes have ended. Their low priority is not enough: a virtual machine's host
 * knows nothing of it, and withholds CPU from all when all cores are busy.
 */
final class JobQueue {
    private static final long BYTES_PER_JOB = 6L << 30;

    private final Queue<Job> simulations = new ArrayDeque<>();
    private final Queue<Job> others = new ArrayDeque<>();
    private final List<Job> running = new ArrayList<>();
    private final long mostJobs;

    /** Simulations begin in that order, and so do the other jobs. */
    JobQueue(List<Job> jobs, long memoryBytes) {
        jobs.forEach(job -> (job.isSimulation() ? simulations : others).add(job));
        mostJobs = Math.max(2, memoryBytes / BYTES_PER_JOB);
    }

    synchronized boolean isEmpty() {
        return simulations.isEmpty() && others.isEmpty();
    }

    /** Takes a job that can begin now, if there is one. */
    synchronized Optional<Job> begin(CpuUse lately) {
        for (Queue<Job> queue : List.of(others, simulations)) {
            if (!queue.isEmpty() && running.size() < mostJobs && fits(queue.element(), lately)) {
                running.add(queue.element());
                return Optional.of(queue.remove());
            }
        }
        return Optional.empty();
    }

    synchronized void onEnded(Job job) {
        running.remove(job);
    }

    private boolean fits(Job job, CpuUse lately) {
        int reserved = running.stream()
                .filter(other -> other.isSimulation() == job.isSimulation())
                .mapToInt(Job::cores)
                .sum();
        if (reserved == 0) {
            return true;
        }
        double needed = (reserved + job.cores()) / shareOf(job);
        long spare = lately.idle() + (job.isSimulation() ? 0 : lately.niced());
        return needed <= lately.cores() * 2.0 / 3
                || (needed <= Math.round(lately.cores() - lately.asCores(lately.stolen()))
                        && lately.asCores(spare) >= job.cores());
    }

    /** The part of the cores that jobs of its kind may reserve. */
    private double shareOf(Job job) {
        if (!job.isSimulation()) {
            return 0.75;
        }
        return Stream.concat(others.stream(), running.stream()).anyMatch(Job::usesProcesses) ? 0.25 : 1;
    }
}
