package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import skycube.lab.sim.world.Network;
import skycube.lab.sim.world.SimulatedHub;

/** A partition that puts one hub and one site on a side of their own. Both go on running. */
final class HubAndSitePartition {
    private final Network network;
    private final List<Runnable> mends = new ArrayList<>();

    HubAndSitePartition(ProcedureContext tools, SimulatedHub hub, SimulatedHub other, Producer site) {
        network = tools.world.network();
        tools.steps.note("loses sight of %s and %s", hub.name(), site.history().name());
        mends.add(tools.files.beginOutage(hub));
        mends.add(tools.begin(Fault.Kind.KILL_SITE, site));
        separate(hub.name(), other.name());
        separate(site.history().name(), other.name());
        tools.simulation.producers().stream()
                .filter(one -> one != site)
                .forEach(one -> separate(one.history().name(), hub.name()));
    }

    void reveal() {
        mends.forEach(Runnable::run);
    }

    private void separate(String one, String other) {
        network.cut(one, other);
        network.cut(other, one);
        mends.add(() -> {
            network.mend(one, other);
            network.mend(other, one);
        });
    }
}
