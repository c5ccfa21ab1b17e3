package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import skycube.hub.model.Answer;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** A run that broke no promise, and the answers that were read in it. */
record Recording(Outcome outcome, List<Seen> seen) {
    record Seen(String query, Answer answer, long second) {
        boolean isDegradedBy(String site, Answer.Degradation degradation) {
            return answer.sites().stream()
                    .anyMatch(one -> one.site().equals(site) && one.degradedBy().contains(degradation));
        }
    }

    static Recording of(Scenario scenario) {
        return of(scenario, TestHooks.UNTOUCHED);
    }

    static Recording of(Scenario scenario, TestHooks seams) {
        var seen = new ArrayList<Seen>();
        Outcome outcome = Simulation.run(
                scenario,
                seams,
                (query, answer, now) -> seen.add(new Seen(query, answer, (now - VirtualTimeScheduler.EPOCH) / 1_000)));
        assertThat(outcome.report()).isEmpty();
        return new Recording(outcome, seen);
    }

    /** The answers for the windows that were open, from one second until another. */
    List<Seen> live(String query, int fromSecond, int toSecond) {
        return seen.stream()
                .filter(one -> one.query().equals(query) && fromSecond <= one.second() && one.second() < toSecond)
                .filter(one -> one.answer().window().contains(VirtualTimeScheduler.EPOCH + 1_000 * one.second()))
                .toList();
    }
}
