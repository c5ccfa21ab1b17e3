package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.TestHooks;
import skycube.site.LeaseRequest;
import skycube.site.log.state.Command;
import skycube.testing.Slow;

/** {@code skycube simulate --leases} runs more seeds. */
class LeasesTest {
    private static final int SEEDS = 12;

    @Test
    @Slow
    void everyPromiseHoldsWhileProducersWithLeasesAreDownAmidRandomFaults() {
        var markedFinals = new LongAdder();
        var markedOpen = new LongAdder();
        Simulation.Audience counter = (_, answer, _) -> (answer.isFinal() ? markedFinals : markedOpen)
                .add(answer.sites().stream()
                        .filter(site -> site.silentProducers() > 0)
                        .count());

        List<String> reports = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> Simulation.runWithLeases(Scenario.of(seed), TestHooks.UNTOUCHED, counter))
                .flatMap(outcome -> outcome.report().stream())
                .toList();

        assertThat(reports).isEmpty();
        assertThat(markedFinals.sum()).isGreaterThan(100);
        assertThat(markedOpen.sum()).isGreaterThan(100);
    }

    @Test
    @Slow
    void aSiteThatForgetsALeaseIsCaught() {
        assertCaught(
                new TestHooks() {
                    @Override
                    public Command command(Command command) {
                        return command instanceof Command.NoteServing
                                ? new Command.ChangeLease(new LeaseRequest.End("shipper"))
                                : command;
                    }
                },
                Promise.LEASES_HOLD_FINALS,
                Promise.SILENCE_IS_SHOWN);
    }

    @Test
    @Slow
    void aWaitThatNeverRunsOutIsCaught() {
        assertCaught(
                new TestHooks() {
                    @Override
                    public Command command(Command command) {
                        return command instanceof Command.Configure(var settings)
                                ? new Command.Configure(settings.withProducerWait(3_600_000))
                                : command;
                    }
                },
                Promise.LEASES_HOLD_FINALS);
    }

    private static void assertCaught(TestHooks bug, Promise... promises) {
        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .mapToObj(seed -> Simulation.runWithLeases(Scenario.of(seed), bug, (_, _, _) -> {}))
                        .flatMap(outcome -> outcome.violation().stream())
                        .map(Violation::promise)
                        .findFirst())
                .hasValueSatisfying(broken -> assertThat(broken).isIn((Object[]) promises));
    }
}
