package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.testing.Slow;

/** {@code skycube simulate --operators --seeds A..B} runs more, and explains one with {@code --trace}. */
class RandomOperatorsTest {
    /** Later seeds that have caught a bug; journal/decisions/simulator.md says which. */
    private static final long[] PAST_FINDS = {
        118, 145, 175, 232, 357, 528, 665, 892, 989, 2629, 6451, 7793, 20251, 30399, 100029, 100234, 200054, 200083,
        200106, 200200, 200272
    };

    /** The same for {@code --slips}. */
    private static final long[] PAST_SLIP_FINDS = {39, 81, 554};

    @Test
    @Slow
    void everyPromiseHoldsWhateverAnOperatorDoes() {
        Stream<Scenario> operated = Stream.of(
                        LongStream.rangeClosed(1, 100),
                        LongStream.rangeClosed(5_001, 5_040),
                        LongStream.rangeClosed(20_001, 20_020),
                        LongStream.rangeClosed(100_001, 100_015),
                        LongStream.rangeClosed(200_001, 200_035),
                        LongStream.rangeClosed(300_001, 300_015),
                        LongStream.rangeClosed(400_001, 400_008),
                        LongStream.rangeClosed(500_001, 500_005),
                        LongStream.of(PAST_FINDS))
                .flatMapToLong(seeds -> seeds)
                .mapToObj(Scenario::operated);
        Stream<Scenario> slipped = LongStream.concat(LongStream.rangeClosed(1, 16), LongStream.of(PAST_SLIP_FINDS))
                .mapToObj(Scenario::slipped);
        List<Outcome> outcomes = Stream.concat(operated, slipped).toList().parallelStream()
                .map(Simulation::run)
                .toList();

        assertThat(outcomes.stream().flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
        assertThat(outcomes.stream()
                        .flatMap(outcome -> outcome.scenario().actions().stream())
                        .map(OperatorAction::kind))
                .contains(OperatorAction.Kind.values());
        assertThat(outcomes).anyMatch(outcome -> outcome.diary().toString().contains("refounds the cluster"));
    }

    @Test
    @Slow
    void aSeedReplaysExactly() {
        List<Long> first = digests();

        assertThat(digests()).isEqualTo(first).doesNotHaveDuplicates();
    }

    private static List<Long> digests() {
        return LongStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(seed -> Simulation.run(Scenario.operated(seed)).digest())
                .toList();
    }
}
