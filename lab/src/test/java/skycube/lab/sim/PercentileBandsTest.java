package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.Question;
import skycube.lab.sim.judge.Value;

/**
 * Each seed has the faults of that {@link Scenario}, under percentiles whose histograms cross in bands. Some of the queries
 * share a view. {@code -Dbands.from=100 -Dbands.to=200} runs other seeds.
 */
class PercentileBandsTest {
    private static final List<StandingQuery> QUERIES = List.of(
            StandingQuery.of(Question.by("section", Value.P50), 30),
            StandingQuery.of(Question.by("site section", Value.P99), 10),
            StandingQuery.of(Question.by("region status_class", Value.P50, Value.P99), 20),
            StandingQuery.of(Question.by("parent_domain", Value.P50), 5),
            StandingQuery.of(Question.by("domain", Value.P50), 15),
            StandingQuery.of(Question.by("path", Value.P99, Value.P50).first(5, Question.Order.DESC), 20),
            StandingQuery.of(Question.by("domain section", Value.P99, Value.P50).havingAtLeast(40_000), 15));

    @Test
    void everyPromiseHoldsThroughRandomFaults() {
        Stream<Outcome> outcomes = LongStream.rangeClosed(Long.getLong("bands.from", 1), Long.getLong("bands.to", 4))
                .parallel()
                .mapToObj(seed -> Simulation.run(scenario(seed)));
        assertThat(outcomes.flatMap(outcome -> outcome.report().stream()).toList())
                .isEmpty();
    }

    private static Scenario scenario(long seed) {
        Scenario usual = Scenario.of(seed);
        var load = new Load(50, 40, 1.1, false, usual.load().floodNameBytes());
        return new Scenario(seed, usual.sites(), load, usual.memoryBytes(), QUERIES, List.of(), usual.faults());
    }
}
