package skycube.lab.trials;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import skycube.lab.client.Fault;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.World;

/** Does a setup's faults to a simulated world. Floods and holds are the cubes' own business. */
final class TrialFaults {
    private final World world;
    private final long usualRate;
    private final Map<String, Long> capacities = new HashMap<>();

    TrialFaults(World world, Setup setup) {
        this.world = world;
        usualRate = setup.linkBytesPerSecond();
        List<String> hubs = setup.layout().hubs();
        setup.layout().sites().forEach(site -> squeeze(site.name(), site.home(), 1));
        squeeze(hubs.getFirst(), hubs.getLast(), 1);
        if (setup.design() == DesignVariant.BOTH_HUBS) {
            cut(hubs.getFirst(), hubs.getLast());
        }
        for (Fault fault : setup.faults()) {
            world.sites().stream()
                    .filter(site -> fault.hits(site.layout().name(), false))
                    .forEach(site -> schedule(fault, () -> begin(fault, site)));
            world.hubs().stream()
                    .filter(hub -> fault.hits(hub.name(), true))
                    .forEach(hub -> schedule(fault, () -> begin(fault, hub)));
        }
    }

    /** Of a site's link, in bytes a second. */
    long capacity(String site) {
        return capacities.getOrDefault(site, usualRate);
    }

    /** @param beginning returns what ends the fault, which comes before another that begins in the same millisecond */
    private void schedule(Fault fault, Supplier<Runnable> beginning) {
        world.timeline()
                .at(
                        Setup.START + fault.atMillis(),
                        () -> world.timeline().after(fault.forMillis() - 1, beginning.get()));
    }

    private Runnable begin(Fault fault, SimulatedSite site) {
        if (fault.kind() != Fault.Kind.KILL && fault.kind() != Fault.Kind.PAUSE) {
            return begin(fault, site.layout().name(), world.layout().hubs());
        }
        SimulatedNode leader = site.leader().orElseThrow();
        return stop(fault, leader.machine(), leader::kill, leader::start);
    }

    private Runnable begin(Fault fault, SimulatedHub hub) {
        return fault.kind() == Fault.Kind.KILL || fault.kind() == Fault.Kind.PAUSE
                ? stop(fault, hub.machine(), hub::kill, hub::start)
                : begin(
                        fault,
                        hub.name(),
                        world.layout().otherHub(hub.name()).stream().toList());
    }

    private static Runnable stop(Fault fault, SimulatedProcess machine, Runnable kill, Runnable start) {
        if (fault.kind() == Fault.Kind.KILL) {
            kill.run();
            return start;
        }
        machine.pause();
        return machine::resume;
    }

    private Runnable begin(Fault fault, String name, List<String> hubs) {
        switch (fault.kind()) {
            case SQUEEZE -> {
                squeeze(name, hubs.getFirst(), fault.amount());
                return () -> squeeze(name, hubs.getFirst(), 1);
            }
            case CUT -> {
                hubs.forEach(hub -> cut(name, hub));
                return () -> hubs.forEach(hub -> mend(name, hub));
            }
            case RESET -> world.network().reset(name);
            case FLOOD, KILL, PAUSE, HOLD -> {}
        }
        return () -> {};
    }

    private void squeeze(String name, String hub, double share) {
        capacities.put(name, Math.round(share * usualRate));
        world.network().setRate(name, hub, capacity(name));
    }

    private void cut(String one, String other) {
        world.network().cut(one, other);
        world.network().cut(other, one);
    }

    private void mend(String one, String other) {
        world.network().mend(one, other);
        world.network().mend(other, one);
    }
}
