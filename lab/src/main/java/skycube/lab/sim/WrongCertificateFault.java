package skycube.lab.sim;

import java.util.List;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.SimulatedSite;

/**
 * Lets a site's leader connect to the hubs under another site's name for a while. Both sites may be missing meanwhile,
 * but no answer may be wrong.
 */
final class WrongCertificateFault {
    private final ProcedureContext tools;

    WrongCertificateFault(ProcedureContext tools) {
        this.tools = tools;
    }

    /** A hub follows no chain that is behind what it has heard, so the named site mostly goes quiet first. */
    void giveToLeaderOf(Producer impostor) {
        List<Producer> others = tools.simulation.producers().stream()
                .filter(site -> site != impostor)
                .toList();
        Producer named = others.get(tools.random.nextInt(others.size()));
        named.setQuiet(tools.random.nextInt(4) > 0);
        SimulatedSite site = impostor.history().site();
        tools.steps.after(
                tools.random.nextInt(30_000),
                () -> tools.steps.when(
                        impostor.history().name() + " to have a leader",
                        () -> site.leader().isPresent(),
                        () -> give(site.leader().orElseThrow().machine(), impostor, named)));
    }

    private void give(SimulatedProcess leader, Producer impostor, Producer named) {
        List<Runnable> endExcuses =
                List.of(tools.begin(Fault.Kind.KILL_SITE, impostor), tools.begin(Fault.Kind.KILL_SITE, named));
        reconnectAs(named, leader);
        tools.steps.after(tools.random.nextInt(3_000, 45_000), () -> {
            reconnectAs(impostor, leader);
            named.setQuiet(false);
            endExcuses.forEach(Runnable::run);
        });
    }

    private void reconnectAs(Producer site, SimulatedProcess node) {
        tools.steps.note(
                "gives a node of %s a certificate of %s",
                node.name(), site.history().name());
        tools.world.network().certify(node, site.history().name());
        tools.world.network().reset(node.name());
    }
}
