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

    private static final QueryModel SLOWEST =
            QueryModel.by("domain", SelectedValue.MEAN, SelectedValue.P50).first(3, QueryModel.Order.DESC);
    private static final QueryModel FASTEST = SLOWEST.first(3, QueryModel.Order.ASC);

    @Test
    @Slow
    void everyPromiseHoldsThroughRandomFaults() {
        assertPromisesHold(QUERIES);
    }

    @Test
    @Slow
    void everyPromiseHoldsForTopListsThatOnlyShowTheirPercentiles() {
        assertPromisesHold(List.of(
                StandingQuery.of(SLOWEST, 20),
                StandingQuery.of(FASTEST, 20),
                StandingQuery.of(
                        QueryModel.by("region path", SelectedValue.HITS, SelectedValue.P99)
                                .first(2, QueryModel.Order.ASC),
                        15)));
    }

    private static long bytesOf(QueryModel query) {
        Scenario usual = Scenario.of(1);
        var load = new TrafficSettings(1_000, 100, 0.3, false, usual.load().floodNameBytes());
        Outcome outcome = Simulation.run(new Scenario(
                1,
                usual.sites(),
                load,
                usual.memoryBytes(),
                List.of(StandingQuery.of(query, 30)),
                List.of(),
                List.of()));
        assertThat(outcome.report()).isEmpty();

        return outcome.uplinkBytes().stream().mapToLong(bytes -> bytes).sum();
    }

    private static void assertPromisesHold(List<StandingQuery> queries) {
        Stream<Outcome> outcomes = LongStream.rangeClosed(Long.getLong("bands.from", 1), Long.getLong("bands.to", 4))
                .parallel()
                .mapToObj(seed -> Simulation.run(scenario(seed, queries)));

        assertThat(outcomes.flatMap(outcome -> outcome.report().stream()).toList())
                .isEmpty();
    }

    private static Scenario scenario(long seed, List<StandingQuery> queries) {
        Scenario usual = Scenario.of(seed);
        var load = new TrafficSettings(50, 40, 1.1, false, usual.load().floodNameBytes());
        return new Scenario(seed, usual.sites(), load, usual.memoryBytes(), queries, List.of(), usual.faults());
    }
}
