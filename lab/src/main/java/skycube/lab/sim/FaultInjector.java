package skycube.lab.sim;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.lab.sim.world.Bottleneck;
import skycube.lab.sim.world.Network;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;

/** Begins faults, and ends them on time. */
final class FaultInjector {
    private static final long BETWEEN_LONG_TURNS_MILLIS = 100;

    private final World world;
    private final Network network;
    private final List<Producer> producers;
    private final Runnable onDiskLost;
    private final Predicate<SimulatedHub> sparesDisk;

    FaultInjector(World world, List<Producer> producers, Runnable onDiskLost, Predicate<SimulatedHub> sparesDisk) {
        this.sparesDisk = sparesDisk;
        this.world = world;
        this.network = world.network();
        this.producers = producers;
        this.onDiskLost = onDiskLost;
    }

    void schedule(Fault fault) {
        VirtualTimeScheduler timeline = world.timeline();
        if (fault.kind() == Fault.Kind.ROLL_BACK_HUB) {
            timeline.at(fault.from() - fault.amount(), () -> {
                SimulatedHubStore old = hub(fault).copyOfDisk();
                timeline.at(fault.from(), () -> timeline.at(fault.to(), loseDisk(hub(fault), old)));
            });
        } else {
            timeline.at(fault.from(), () -> timeline.at(fault.to(), begin(fault)));
        }
    }

    /** Returns what mends it. */
    private Runnable begin(Fault fault) {
        List<String> hubs = world.hubs().stream().map(SimulatedHub::name).toList();
        long tenth = Bottleneck.USUAL_BYTES_PER_SECOND / 10;
        return switch (fault.kind()) {
            case SQUEEZE -> slow(name(fault), hubs.getFirst(), tenth);
            case STARVE -> slow(name(fault), hubs.getFirst(), fault.amount());
            case FLOOD -> flood(producers.get(fault.target()), fault.amount());
            case OUTAGE -> cut(name(fault), hubs);
            case CUT_FROM_HOME -> cut(name(fault), List.of(site(fault).layout().home()));
            case CUT_FROM_HUB -> cut(name(fault), List.of(hubs.get(fault.amount())));
            case CUT_WAY_HOME -> cutOneWay(name(fault), site(fault).layout().home());
            case CUT_WAY_BACK -> cutOneWay(site(fault).layout().home(), name(fault));
            case RESET -> reset(name(fault));
            case KILL_LEADER -> kill(List.of(leader(fault)));
            case PAUSE_LEADER -> pause(leader(fault).machine());
            case ISOLATE_LEADER -> isolate(leader(fault));
            case KILL_FOLLOWER ->
                kill(site(fault).nodes().stream()
                        .filter(node -> node != leader(fault))
                        .limit(1)
                        .toList());
            case SLOW_LOADS -> setAtEachNode(fault, SimulatedNode::setCostOfARead, fault.amount(), 0);
            case REHEARSALS -> setAtEachNode(fault, SimulatedNode::setRehearsing, true, false);
            case KILL_SITE -> kill(site(fault).nodes());
            // Always the same node, since a site is only promised to withstand one wrong clock.
            case NODE_CLOCK -> skew(site(fault).nodes().getFirst().machine(), fault.amount());
            case KILL_HUB -> kill(hub(fault));
            case REBOOT_HUB -> reboot(hub(fault));
            case PAUSE_HUB -> pause(hub(fault).machine());
            case BUSY_HUB -> occupy(fault);
            case WIPE_HUB, ROLL_BACK_HUB -> loseDisk(hub(fault), new SimulatedHubStore());
            case HUB_CLOCK -> skew(hub(fault).machine(), fault.amount());
            case SQUEEZE_HUB_LINK -> slow(hubs.getFirst(), hubs.getLast(), tenth);
            case STARVE_HUB_LINK -> slow(hubs.getFirst(), hubs.getLast(), fault.amount());
            case CUT_HUB_LINK_ONE_WAY -> cutOneWay(hubs.get(fault.target()), hubs.get(1 - fault.target()));
            case CUT_HUB_LINK -> cut(hubs.getFirst(), List.of(hubs.getLast()));
            case CUT_LEADER_FROM_HUBS -> cutMachines(List.of(leader(fault).machine()), hubMachines());
            case CUT_LEADERS_WAY_TO_HUBS ->
                cutMachinesOneWay(List.of(leader(fault).machine()), hubMachines());
            case CUT_HUBS_WAY_TO_LEADER ->
                cutMachinesOneWay(hubMachines(), List.of(leader(fault).machine()));
            case CUT_TWO_NODES_FROM_HUBS -> cutMachines(leaderAndOneFollower(fault), hubMachines());
            case CUT_LEADER_FROM_ONE_HUB ->
                cutMachines(
                        List.of(leader(fault).machine()), List.of(hubMachines().get(fault.amount())));
        };
    }

    private <T> Runnable setAtEachNode(Fault fault, BiConsumer<SimulatedNode, T> setter, T during, T after) {
        List<SimulatedNode> nodes = site(fault).nodes();
        nodes.forEach(node -> setter.accept(node, during));
        return () -> nodes.forEach(node -> setter.accept(node, after));
    }

    private List<SimulatedProcess> hubMachines() {
        return world.hubs().stream().map(SimulatedHub::machine).toList();
    }

    private List<SimulatedProcess> leaderAndOneFollower(Fault fault) {
        return Stream.concat(Stream.of(leader(fault)), site(fault).nodes().stream())
                .distinct()
                .limit(2)
                .map(SimulatedNode::machine)
                .toList();
    }

    private Runnable cutMachines(List<SimulatedProcess> some, List<SimulatedProcess> others) {
        List<Runnable> mends = List.of(cutMachinesOneWay(some, others), cutMachinesOneWay(others, some));
        return () -> mends.forEach(Runnable::run);
    }

    private Runnable cutMachinesOneWay(List<SimulatedProcess> senders, List<SimulatedProcess> receivers) {
        senders.forEach(from -> receivers.forEach(to -> network.cut(from, to)));
        return () -> senders.forEach(from -> receivers.forEach(to -> network.mend(from, to)));
    }

    private Runnable slow(String one, String other, long bytesPerSecond) {
        network.setRate(one, other, bytesPerSecond);
        return () -> network.setRate(one, other, Bottleneck.USUAL_BYTES_PER_SECOND);
    }

    private Runnable cut(String one, List<String> others) {
        List<Runnable> mends = others.stream()
                .flatMap(other -> Stream.of(cutOneWay(one, other), cutOneWay(other, one)))
                .toList();
        return () -> mends.forEach(Runnable::run);
    }

    private Runnable cutOneWay(String from, String to) {
        network.cut(from, to);
        return () -> network.mend(from, to);
    }

    private Runnable reset(String site) {
        network.reset(site);
        return () -> {};
    }

    private Runnable loseDisk(SimulatedHub hub, SimulatedHubStore replacement) {
        boolean isSpared = sparesDisk.test(hub);
        Runnable restart = kill(hub);
        if (!isSpared) {
            hub.replaceDisk(replacement);
            onDiskLost.run();
        }
        return restart;
    }

    private static Runnable flood(Producer producer, int recordsPerSecond) {
        producer.setFlood(recordsPerSecond);
        return () -> producer.setFlood(0);
    }

    private static Runnable kill(SimulatedHub hub) {
        hub.kill();
        return hub::start;
    }

    private static Runnable reboot(SimulatedHub hub) {
        Runnable restart = kill(hub);
        hub.reboot();
        return restart;
    }

    private static Runnable kill(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::kill);
        return () -> nodes.forEach(SimulatedNode::start);
    }

    private static Runnable isolate(SimulatedNode node) {
        node.setIsolated(true);
        return () -> node.setIsolated(false);
    }

    /** One long turn follows another. Between them the hub takes what has come. */
    private Runnable occupy(Fault fault) {
        for (long from = fault.from(); from < fault.to(); from += fault.amount() + BETWEEN_LONG_TURNS_MILLIS) {
            long millis = Math.min(fault.amount(), fault.to() - from);
            world.timeline().at(from, () -> network.occupy(hub(fault).machine(), millis));
        }
        return () -> {};
    }

    private static Runnable pause(SimulatedProcess machine) {
        machine.pause();
        return machine::resume;
    }

    private static Runnable skew(SimulatedProcess machine, long millis) {
        machine.setClockOff(millis);
        return () -> machine.setClockOff(0);
    }

    private SimulatedNode leader(Fault fault) {
        return site(fault).leader().orElse(site(fault).nodes().getFirst());
    }

    private String name(Fault fault) {
        return site(fault).layout().name();
    }

    private SimulatedSite site(Fault fault) {
        return world.sites().get(fault.target());
    }

    private SimulatedHub hub(Fault fault) {
        return world.hubs().get(fault.target());
    }
}
