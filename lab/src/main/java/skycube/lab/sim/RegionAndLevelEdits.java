package skycube.lab.sim;

import java.util.List;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.wire.ClusterLayout;

/** Gives nodes a file with another region or rule for a level. Only a region at a hub is accepted; the rest is put right. */
final class RegionAndLevelEdits {
    private final ProcedureContext tools;

    RegionAndLevelEdits(ProcedureContext tools) {
        this.tools = tools;
    }

    void editRegionAt(SimulatedHub hub, Producer site) {
        site.history().onOtherRules();
        tools.files.ask(
                hub, file -> TopologyEdits.withOtherRegion(file, site.history().name()), _ -> {});
    }

    void editRuleAt(SimulatedHub hub) {
        tools.simulation.histories().forEach(SiteReceiptHistory::onOtherRules);
        tools.files.ask(hub, TopologyEdits::withOtherRule, _ -> {});
    }

    void editRegionAt(Producer site) {
        restart(
                site,
                TopologyEdits.withOtherRegion(
                        rightFile(tools, site), site.history().name()));
    }

    void editRuleAt(Producer site) {
        restart(site, TopologyEdits.withOtherRule(rightFile(tools, site)));
    }

    void editRuleEverywhere() {
        tools.world.hubs().forEach(this::editRuleAt);
        List.copyOf(tools.simulation.producers()).forEach(this::editRuleAt);
    }

    /** The site's nodes have a wrong file now, and get the right one in a while. */
    static void mendLater(ProcedureContext tools, Producer site) {
        site.history().onOtherRules();
        Runnable endOutage = tools.begin(Fault.Kind.KILL_SITE, site);
        tools.steps.after(tools.random.nextInt(3_000, 40_000), () -> {
            endOutage.run();
            tools.steps.note("gives %s the right file", site.history().name());
            site.history().site().nodes().forEach(node -> node.restartWith(rightFile(tools, site)));
        });
    }

    /** One time in three, a node keeps the right file. */
    private void restart(Producer site, ClusterLayout file) {
        List<SimulatedNode> nodes = site.history().site().nodes();
        nodes.stream().skip(tools.random.nextInt(3) == 0 ? 1 : 0).forEach(node -> node.restartWith(file));
        mendLater(tools, site);
    }

    private static ClusterLayout rightFile(ProcedureContext tools, Producer site) {
        return tools.fileFor(site.history().site().layout());
    }
}
