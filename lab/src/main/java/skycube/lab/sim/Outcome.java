package skycube.lab.sim;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.VirtualTimeScheduler;

/**
 * How a simulation went.
 *
 * @param violation the first broken promise, which ended it at {@code endedAt}
 * @param digest equal for two runs in which the same messages were sent and the same answers read, at the same times
 * @param timesParked how often either hub has parked a window
 * @param backfillMillis from the mending of the last fault until every window that had ended by then was final at both
 *     hubs
 * @param uplinkBytes by site
 * @param diary what the operator did and was told, each line with its time
 */
public record Outcome(
        Scenario scenario,
        Optional<Violation> violation,
        long endedAt,
        long digest,
        long answers,
        long degradedAnswers,
        long timesParked,
        long backfillMillis,
        List<Long> uplinkBytes,
        List<String> diary) {
    /** The broken promise, with all that it takes to understand the run. */
    public Optional<String> report() {
        return violation.map(broken -> "%s at %s: %s\n  %s%s"
                .formatted(
                        broken.promise(),
                        VirtualTimeScheduler.format(endedAt),
                        broken.getMessage(),
                        scenario,
                        diary.stream().map(line -> "\n    " + line).collect(Collectors.joining())));
    }
}
