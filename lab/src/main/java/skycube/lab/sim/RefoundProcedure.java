package skycube.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.hub.model.Refounding;
import skycube.lab.sim.judge.TopologyValue;
import skycube.lab.sim.world.SimulatedCatalogSigner;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;

/** Refounds the cluster: the survivors get new secrets and restart, in any order. The sites that are given up then run again. */
final class RefoundProcedure {
    private static final int HANDING_OUT_MILLIS = 20_000;

    private final ProcedureContext tools;
    private final TreeMap<String, Long> givenUpFrom = new TreeMap<>();
    private int refoundings;
    private boolean isUnderWay;

    RefoundProcedure(ProcedureContext tools) {
        this.tools = tools;
    }

    boolean hasGivenUp(String site) {
        return givenUpFrom.containsKey(site);
    }

    /** It does nothing while the last refounding's secrets are still being handed out, or if it would give up no further site. */
    void giveUp(Map<Producer, Long> lostFrom) {
        List<Producer> lost = tools.simulation.producers().stream()
                .filter(site ->
                        lostFrom.containsKey(site) && !hasGivenUp(site.history().name()))
                .toList();
        if (isUnderWay || lost.isEmpty()) {
            return;
        }
        isUnderWay = true;
        tools.world.network().beginCluster(++refoundings);
        for (Producer site : lost) {
            long from = lostFrom.getOrDefault(site, 0L);
            givenUpFrom.put(site.history().name(), from);
            tools.judge.onAsked(List.of(TopologyValue.writeOff(site.history().name(), from)));
            site.history().onMembershipChange();
            site.history().site().nodes().forEach(SimulatedNode::start);
        }
        tools.steps.note("refounds the cluster without %s", givenUpFrom.keySet());
        handOutSecrets();
    }

    /** No time limit holds until all survivors have them. */
    private void handOutSecrets() {
        List<Runnable> outageEnds =
                tools.world.hubs().stream().map(tools.files::beginOutage).toList();
        tools.world
                .hubs()
                .forEach(hub -> tools.steps.after(tools.random.nextInt(HANDING_OUT_MILLIS), () -> restart(hub)));
        tools.simulation.producers().stream()
                .filter(site -> !hasGivenUp(site.history().name()))
                .forEach(site -> tools.steps.after(tools.random.nextInt(HANDING_OUT_MILLIS), () -> restart(site)));
        tools.steps.after(HANDING_OUT_MILLIS + 5_000, () -> {
            outageEnds.forEach(Runnable::run);
            isUnderWay = false;
        });
    }

    private void restart(SimulatedHub hub) {
        hub.kill();
        hub.setKeys(SimulatedCatalogSigner.after(refoundings));
        hub.setRefounding(new Refounding(givenUpFrom));
        tools.world.network().giveNewestSecrets(hub.name());
        tools.steps.after(tools.random.nextInt(2_000), hub::start);
    }

    private void restart(Producer site) {
        List<SimulatedNode> nodes = site.history().site().nodes();
        nodes.forEach(SimulatedNode::kill);
        tools.world.network().giveNewestSecrets(site.history().name());
        tools.steps.after(tools.random.nextInt(2_000), () -> nodes.forEach(SimulatedNode::start));
    }
}
