package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.Endpoint;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage.Orders;

/**
 * Each seed has the faults of that {@link Scenario}, and a flood at every site that fills the hubs' windows. One record at each site would
 * reach the floors, so the finals rest on filters of the withheld keys. {@code -Dfloors.from=100 -Dfloors.to=200} runs other seeds.
 */
class LowFloorsTest implements TestHooks {
    private static final HubCapacity FEW_GROUPS = new HubCapacity(2_500, 2_000_000);

    private static final List<StandingQuery> QUERIES = List.of(
            StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS).havingAtLeast(2), 20),
            StandingQuery.of(
                    QueryModel.by("domain path", SelectedValue.HITS, SelectedValue.TOTAL_BYTES)
                            .havingAtLeast(3),
                    30));

    private final AtomicInteger askedFilters = new AtomicInteger();

    @Test
    @Slow
    void everyPromiseHoldsThroughRandomFaults() {
        Stream<Outcome> outcomes = LongStream.rangeClosed(Long.getLong("floors.from", 1), Long.getLong("floors.to", 4))
                .parallel()
                .mapToObj(seed -> Simulation.run(scenario(seed), this, (_, _, _) -> {}));
        assertThat(outcomes.flatMap(outcome -> outcome.report().stream()).toList())
                .isEmpty();
        assertThat(askedFilters).hasPositiveValue();
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        return Tampering.replace(parts, HubCapacity.class, FEW_GROUPS);
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
            if (MessageCodec.decode((byte[]) arguments[1]) instanceof Orders orders) {
                orders.asks()
                        .forEach(ask -> askedFilters.addAndGet(ask.filters().size()));
            }
            return deliver.get();
        });
    }

    private static Scenario scenario(long seed) {
        Scenario usual = Scenario.of(seed);
        var scenario = new Scenario(
                seed,
                usual.sites(),
                new TrafficSettings(25, 2_000, 0.9, false, 8),
                usual.memoryBytes(),
                QUERIES,
                List.of(),
                usual.faults());
        for (int site = 0; site < usual.sites(); site++) {
            scenario = scenario.with(Fault.Kind.FLOOD, site, 20, 60, 150);
        }
        return scenario;
    }
}
