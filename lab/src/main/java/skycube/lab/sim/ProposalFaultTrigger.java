package skycube.lab.sim;

import java.util.List;
import java.util.function.Predicate;
import skycube.lab.sim.world.Network;
import skycube.lab.sim.world.SimulatedHub;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;

/** Makes a fault strike a hub or the hubs' link within a round trip of the next proposal between them. */
final class ProposalFaultTrigger implements Network.Tap {
    private static final List<Fault.Kind> KINDS = List.of(
            Fault.Kind.KILL_HUB,
            Fault.Kind.KILL_HUB,
            Fault.Kind.WIPE_HUB,
            Fault.Kind.CUT_HUB_LINK,
            Fault.Kind.CUT_HUB_LINK_ONE_WAY);

    private final ProcedureContext tools;
    private final FaultInjector saboteur;
    private boolean hasStruck;

    ProposalFaultTrigger(ProcedureContext tools, Predicate<SimulatedHub> sparesDisk) {
        this.tools = tools;
        saboteur = new FaultInjector(tools.world, List.of(), tools.simulation::onDiskLost, sparesDisk);
    }

    void arm() {
        tools.world.network().addTap(this);
    }

    @Override
    public void onSend(String from, String to, byte[] message, long now) {
        if (hasStruck
                || !isHub(from)
                || !isHub(to)
                || !(MessageCodec.decode(message) instanceof FleetMessage.Proposal)) {
            return;
        }
        hasStruck = true;
        long at = now + tools.random.nextInt(120);
        int millis = tools.random.nextInt(500, 25_000);
        var fault =
                new Fault(KINDS.get(tools.random.nextInt(KINDS.size())), tools.random.nextInt(2), at, at + millis, 0);
        tools.steps.note("%s proposes, and then comes %s", from, fault);
        saboteur.schedule(fault);
        tools.simulation.excuses().add(fault);
        tools.steps.after(fault.to() - now, () -> {});
    }

    private boolean isHub(String name) {
        return tools.world.hubs().stream().map(SimulatedHub::name).anyMatch(name::equals);
    }
}
