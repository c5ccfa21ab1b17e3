package skycube.lab.audit;

import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import skycube.lab.client.Fault;

/** For each kill of a run, the longest that a batch which was saved around that time went uncovered. */
final class StalestAnswersByKill {
    private record Stalest(long ageMillis, String answer) {}

    /** By the time of the kill, in milliseconds of the run. */
    private final TreeMap<Long, Stalest> byKill = new TreeMap<>();

    StalestAnswersByKill(List<Fault> faults) {
        faults.stream()
                .filter(fault -> fault.kind() == Fault.Kind.KILL)
                .forEach(kill -> byKill.put(kill.atMillis(), new Stalest(0, "none")));
    }

    /**
     * A batch counts for the last kill that came before it, or within the 15 s after it.
     *
     * @param savedMillis of the run
     */
    void record(long savedMillis, long ageMillis, Supplier<String> answer) {
        Map.Entry<Long, Stalest> kill = byKill.floorEntry(savedMillis + FreshnessAudit.PROMISE_MILLIS);
        if (kill != null && ageMillis > kill.getValue().ageMillis) {
            byKill.put(kill.getKey(), new Stalest(ageMillis, answer.get()));
        }
    }

    void print(PrintStream out) {
        byKill.forEach((millis, stalest) -> out.printf(
                "%-44s %,14d  %s%n",
                "stalest answer, kill at %.1f s, ms".formatted(millis / 1e3), stalest.ageMillis, stalest.answer));
        byKill.values().stream()
                .max(Comparator.comparingLong(Stalest::ageMillis))
                .ifPresent(worst -> out.printf("%-44s %,14d%n", "stalest answer of all kills, ms", worst.ageMillis));
    }
}
