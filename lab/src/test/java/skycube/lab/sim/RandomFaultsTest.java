package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.testing.Slow;

/** {@code skycube simulate --seeds A..B} runs more, and explains one with {@code --trace}. */
class RandomFaultsTest {
    /** Later seeds that have caught a bug; journal/decisions/simulator.md says which. */
    private static final long[] PAST_FINDS = {308, 600, 1054, 310_851};

    @Test
    @Slow
    void everyPromiseHoldsThroughRandomFaults() {
        List<Outcome> outcomes = LongStream.concat(LongStream.rangeClosed(1, 200), LongStream.of(PAST_FINDS))
                .parallel()
                .mapToObj(seed -> Simulation.run(Scenario.of(seed)))
                .toList();

        assertThat(outcomes.stream().flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
        assertThat(outcomes.stream().mapToLong(Outcome::degradedAnswers).sum()).isGreaterThan(5_000);
    }

    @Test
    @Slow
    void aSeedReplaysExactly() {
        List<Long> first = digests();

        assertThat(digests()).isEqualTo(first).doesNotHaveDuplicates();
    }

    private static List<Long> digests() {
        return LongStream.rangeClosed(1, 12)
                .parallel()
                .mapToObj(seed -> Simulation.run(Scenario.of(seed)).digest())
                .toList();
    }
}
