package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;

/**
 * Each seed has the faults of that {@link Scenario}, under percentiles whose histograms cross in bands. Some of the queries
 * share a view. {@code -Dbands.from=100 -Dbands.to=200} runs other seeds.
 */
class PercentileBandsTest {
    private static final List<StandingQuery> QUERIES = List.of(
            StandingQuery.of(QueryModel.by("section", SelectedValue.P50), 30),
            StandingQuery.of(QueryModel.by("site section", SelectedValue.P99), 10),
            StandingQuery.of(QueryModel.by("region status_class", SelectedValue.P50, SelectedValue.P99), 20),
            StandingQuery.of(QueryModel.by("parent_domain", SelectedValue.P50), 5),
            StandingQuery.of(QueryModel.by("domain", SelectedValue.P50), 15),
            StandingQuery.of(
                    QueryModel.by("path", SelectedValue.P99, SelectedValue.P50).first(5, QueryModel.Order.DESC), 20),
            StandingQuery.of(
                    QueryModel.by("domain section", SelectedValue.P99, SelectedValue.P50)
                            .havingAtLeast(40_000),
                    15));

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
        var load = new TrafficSettings(50, 40, 1.1, false, usual.load().floodNameBytes());
        return new Scenario(seed, usual.sites(), load, usual.memoryBytes(), QUERIES, List.of(), usual.faults());
    }
}
