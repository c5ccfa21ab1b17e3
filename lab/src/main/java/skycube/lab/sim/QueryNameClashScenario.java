package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import skycube.hub.Hub;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.StandingQuery;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;
import skycube.wire.QueryDefinition;

/**
 * Two operators give one name to two queries at the same moment, one at each hub. One of them then deletes a query and
 * repeats the request, as if every reply were lost. The other query must never be deleted.
 */
final class QueryNameClashScenario {
    private static final String NAME = "clash";
    private static final List<String> TEXTS =
            List.of("SELECT count(*) AS n FROM requests", "SELECT max(status) AS n FROM requests");
    private static final int REPEATS = 4;

    private final World world;
    private final SplittableRandom random;
    private final List<QueryDefinition> queries = new ArrayList<>();

    QueryNameClashScenario(World world, long seed) {
        this.world = world;
        this.random = new SplittableRandom(seed ^ NAME.hashCode());
    }

    void start() {
        world.timeline().after(random.nextInt(10_000, 60_000), this::put);
    }

    private void put() {
        if (world.hubs().stream().anyMatch(hub -> hub.serving().isEmpty())) {
            return;
        }
        for (int i = 0; i < TEXTS.size(); i++) {
            SimulatedHub at = world.hubs().get(i);
            Hub hub = at.serving().orElseThrow();
            var request = new QueryRequest(
                    NAME, TEXTS.get(i), 30_000, 30_000, 10_000, false, OptionalLong.empty(), "simulator");
            var _ = hub.register(request, at.machine().now());
            hub.query(NAME).ifPresent(query -> queries.add(query.definition()));
        }
        // At once, each hub knows only its own query. Later they may have met.
        world.timeline().after(random.nextBoolean() ? 0 : random.nextInt(15_000), this::delete);
    }

    private void delete() {
        SimulatedHub at = world.hubs().get(random.nextInt(2));
        at.serving()
                .flatMap(hub -> hub.query(NAME))
                .map(StandingQuery::definition)
                .ifPresent(target -> {
                    int disksLost = at.disksLost();
                    var _ = at.serving()
                            .orElseThrow()
                            .delete(NAME, OptionalLong.empty(), at.machine().now());
                    for (int i = 0; i < REPEATS; i++) {
                        world.timeline().after(random.nextInt(20_000), () -> repeat(target, at, disksLost));
                    }
                    world.timeline().every(1_000, () -> requireOthersKept(target));
                });
    }

    /** The name is enough at the hub that took the first request, while it has that disk. Elsewhere the id is needed. */
    private void repeat(QueryDefinition target, SimulatedHub first, int disksLost) {
        SimulatedHub at = world.hubs().get(random.nextInt(2));
        var id = at == first && at.disksLost() == disksLost ? OptionalLong.empty() : OptionalLong.of(target.id());
        at.serving().ifPresent(hub -> {
            var _ = hub.delete(NAME, id, at.machine().now());
        });
    }

    private void requireOthersKept(QueryDefinition target) {
        for (QueryDefinition other : queries) {
            QueryDefinition anyTombstone = other.tombstone(NAME, QueryDefinition.NEVER - 1);
            Promise.QUERIES_ARE_KEPT.require(
                    other.id() == target.id()
                            || world.sites().stream()
                                    .noneMatch(site -> site.catalog().has(anyTombstone)),
                    "a repeated DELETE of %s has deleted %s",
                    target.idText(),
                    other.idText());
        }
    }
}
