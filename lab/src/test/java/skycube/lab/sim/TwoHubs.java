package skycube.lab.sim;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.lab.sim.world.Seams;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;

/** A simulated cluster with light traffic, whose hubs a test calls step by step. */
final class TwoHubs {
    static final int EAST = 0;
    static final int WEST = 1;

    private final World world;
    private final List<Producer> producers;

    TwoHubs(Seams seams) {
        var load = new Load(2, 3, 0, false, 45);
        world = new World(Scenario.calm(load).layout(), 64 << 20, new SplittableRandom(1), seams);
        producers = world.sites().stream()
                .map(site -> new Producer(world, site, load))
                .toList();
        run(15);
    }

    Producer producer(int site) {
        return producers.get(site);
    }

    World world() {
        return world;
    }

    SimulatedHub machine(int hub) {
        return world.hubs().get(hub);
    }

    Hub hub(int hub) {
        return machine(hub).serving().orElseThrow();
    }

    void run(int seconds) {
        world.timeline().runFor(1_000L * seconds);
    }

    /** Runs until the call is answered, or for a minute; null means that it was not. */
    <T> T call(int hub, BiFunction<Hub, Now, CompletableFuture<T>> call) {
        CompletableFuture<T> reply = call.apply(hub(hub), machine(hub).machine().now());
        for (int tenths = 0; tenths < 600 && !reply.isDone(); tenths++) {
            world.timeline().runFor(100);
        }
        return reply.getNow(null);
    }

    Hub.Registration put(int hub, String name, String sql) {
        var request = new Hub.Request(name, sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        return call(hub, (it, now) -> it.register(request, now));
    }

    void cutOff(int hub) {
        cut(hub, othersThan(hub).toArray(String[]::new));
    }

    void cut(int hub, String... others) {
        for (String other : others) {
            world.network().cut(machine(hub).name(), other);
            world.network().cut(other, machine(hub).name());
        }
    }

    void reconnect(int hub) {
        for (String other : othersThan(hub)) {
            world.network().mend(machine(hub).name(), other);
            world.network().mend(other, machine(hub).name());
        }
        run(30);
    }

    private List<String> othersThan(int hub) {
        return List.of(machine(1 - hub).name(), "s0", "s1", "s2");
    }
}
