package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Violation;
import skycube.testing.Slow;

/** Equal reports must give equal finals, in a hub's ledger and in the reference. */
class ReferenceLedgerTest {
    @Test
    @Slow
    void finalsAreWhatTheReferenceAddsUpThroughRandomFaults() {
        long compared = LongStream.rangeClosed(201, 216)
                .parallel()
                .mapToObj(seed -> seed % 5 == 0 ? SlidingQueryScenarios.in(Scenario.of(seed)) : Scenario.of(seed))
                .mapToLong(ReferenceLedgerTest::valuesComparedIn)
                .sum();

        assertThat(compared).isGreaterThan(5_000);
    }

    /** No other judge runs here, so the reference finds it from the reports alone. */
    @Test
    void theReferenceCatchesAHubThatAddsSomeBlocksTwice() {
        QueryModel question = QueryModel.by("domain", SelectedValue.HITS);
        var load = new TrafficSettings(10, 30, 1.1, false, 45);
        var check = new ReferenceLedgerCheck(Scenario.calm(load, StandingQuery.of(question, 5))) {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return Bug.A_BLOCK_IS_APPLIED_TWICE.hub(parts);
            }
        };
        var hubs = new TwoHubs(check, 3, load);
        hubs.put(EAST, "q0", question.sql());
        hubs.runUntil(220);

        assertThatThrownBy(() -> {
                    for (int second = 20; second < 200; second += 5) {
                        check.onAnswer("q0", hubs.answer(EAST, "q0", second), 0);
                    }
                })
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.promise()).isEqualTo(Promise.FINALS_ARE_THE_REPORTED_TOTALS));
    }

    /** Runs the scenario under all judges and the reference. */
    static long valuesComparedIn(Scenario scenario) {
        var check = new ReferenceLedgerCheck(scenario);
        Outcome outcome = Simulation.run(scenario, check, check);
        assertThat(outcome.report()).isEmpty();
        return check.valuesCompared();
    }
}
