package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.testing.Slow;

/**
 * Each seed has the faults of that {@link Scenario}, under queries that make the sites withhold in proportion. The groups are so
 * small that many hover at a threshold, or lie exactly on it. {@code -Dcaps.from=100 -Dcaps.to=200} runs other seeds.
 */
class RelativeCapsTest {
    /** Here a site is asked for a lower cap while its link has room for only some of the groups. */
    private static final long STARVED_SEED = 147;

    private static final List<QueryModel> QUESTIONS = List.of(
            QueryModel.by("domain", SelectedValue.ERROR_RATE, SelectedValue.HITS)
                    .havingAtLeast(0.5),
            QueryModel.by("domain", SelectedValue.ERROR_RATE, SelectedValue.HITS)
                    .havingAtLeast(0.4),
            QueryModel.by("domain", SelectedValue.MEAN).havingAtLeast(12_000),
            QueryModel.by("region parent_domain", SelectedValue.MEAN).first(5, QueryModel.Order.DESC),
            QueryModel.by("domain", SelectedValue.P50).havingAtLeast(9_000),
            QueryModel.by("site", SelectedValue.P99).havingAtLeast(45_000),
            QueryModel.by("domain path", SelectedValue.TOTAL_BYTES, SelectedValue.HITS)
                    .havingAtLeast(4_000));

    @Test
    @Slow
    void everyPromiseHoldsThroughRandomFaults() {
        Stream<Outcome> outcomes = LongStream.concat(
                        LongStream.rangeClosed(Long.getLong("caps.from", 1), Long.getLong("caps.to", 8)),
                        LongStream.of(STARVED_SEED))
                .parallel()
                .mapToObj(seed -> Simulation.run(scenario(seed)));

        assertThat(outcomes.flatMap(outcome -> outcome.report().stream()).toList())
                .isEmpty();
    }

    private static Scenario scenario(long seed) {
        Scenario usual = Scenario.of(seed);
        return new Scenario(
                seed,
                usual.sites(),
                new TrafficSettings(25, 300, 0.9, false, usual.load().floodNameBytes()),
                usual.memoryBytes(),
                QUESTIONS.stream()
                        .map(question -> StandingQuery.of(question, 30))
                        .toList(),
                List.of(),
                usual.faults());
    }
}
