package skycube.lab.sim;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.World;

/** The operator who looks after the fleet. It begins each of a scenario's actions on time, side by side. */
final class FleetActionRunner {
    private final Simulation simulation;
    private final World world;
    private final ProcedureRunner steps;
    private final HubTopologyEditor files;
    private final SiteChangeProcedures sites;
    private final SiteWriteOffProcedure writeOffs;
    private final RegionAndLevelEdits rules;
    private final HubChangeProcedures hubs;
    private final SiteRestoreProcedure restores;

    FleetActionRunner(Simulation simulation, Scenario scenario) {
        this.simulation = simulation;
        world = simulation.world();
        steps = new ProcedureRunner(world.timeline());
        // It has a source of its own, so that a scenario without actions draws nothing for it.
        var random = new SplittableRandom(scenario.seed() ^ "administrator".hashCode());
        files = new HubTopologyEditor(simulation, steps, random);
        var tools = new ProcedureContext(simulation, steps, files, random);
        writeOffs = new SiteWriteOffProcedure(tools);
        sites = new SiteChangeProcedures(tools, writeOffs);
        rules = new RegionAndLevelEdits(tools);
        restores = new SiteRestoreProcedure(tools);
        hubs = new HubChangeProcedures(tools);
        for (OperatorAction action : scenario.actions()) {
            steps.after(
                    action.at() - world.timeline().now(),
                    () -> steps.when(
                            "the fleet to be founded",
                            () -> simulation.judge().newest().isPresent(),
                            () -> begin(action, tools)));
        }
    }

    /**
     * Whether losing that disk now would go beyond what the documents promise: the sites are too few to witness a loss of
     * records that no other hub could tell, or no site is left that could give a hub the fleet and the queries.
     */
    boolean needsDiskOf(SimulatedHub hub) {
        int otherHub = 1 - world.hubs().indexOf(hub);
        return writeOffs.areAllLost()
                || (restores.isUnderWay()
                        && !simulation
                                .excuses()
                                .staysInTouch(otherHub, world.timeline().now()));
    }

    long busyUntil() {
        return steps.busyUntil();
    }

    List<String> diary() {
        return steps.diary();
    }

    Optional<Violation> unfinished() {
        return steps.unfinished()
                .map(violation -> violation.in(world.hubs().stream()
                        .map(HubTopologyEditor::warning)
                        .toList()
                        .toString()));
    }

    private void setClocksBack(Producer site, ProcedureContext tools) {
        long millis = tools.random.nextInt(8_000, 3_600_000) >> tools.random.nextInt(8);
        List<SimulatedNode> nodes = site.history().site().nodes();
        Runnable endExcuse = tools.begin(Fault.Kind.NODE_CLOCK, site);
        nodes.forEach(node -> node.machine().setClockOff(-millis));
        steps.after(tools.random.nextInt(10_000, 60_000), () -> {
            nodes.forEach(node -> node.machine().setClockOff(0));
            endExcuse.run();
        });
    }

    private void begin(OperatorAction action, ProcedureContext tools) {
        files.attendToRefusals();
        SimulatedHub hub = world.hubs().get(action.hub());
        Producer site = simulation.producers().get(action.site());
        Runnable procedure = switch (action.kind()) {
            case ADD_SITE -> () -> sites.add(hub);
            case ADD_SITE_TOO_LATE -> () -> sites.addTooLate(hub);
            case RETIRE_SITE -> tools.alone(site, () -> sites.retire(site, hub));
            case RETIRE_SITE_TOO_LATE -> tools.alone(site, () -> sites.retireTooLate(site, hub));
            case RENAME_SITE -> tools.alone(site, () -> sites.rename(site, hub));
            case RENAME_SITE_IN_PLACE -> () -> sites.renameInPlace(site, hub);
            case REUSE_NAME -> () -> sites.reuseName(site, hub);
            case WRITE_OFF -> tools.alone(site, () -> writeOffs.loseAndWriteOff(site, hub));
            case WRITE_OFF_AT_BOTH_HUBS -> tools.alone(site, () -> writeOffs.askBothHubs(site));
            case WRITE_OFF_AND_INTERRUPT ->
                tools.alone(site, () -> {
                    new ProposalFaultTrigger(tools, this::needsDiskOf).arm();
                    writeOffs.loseAndWriteOff(site, hub);
                });
            case EDIT_REGION_AT_HUB -> () -> rules.editRegionAt(hub, site);
            case EDIT_REGION_AT_SITE -> () -> rules.editRegionAt(site);
            case EDIT_RULE_AT_HUB -> () -> rules.editRuleAt(hub);
            case EDIT_RULE_AT_SITE -> () -> rules.editRuleAt(site);
            case EDIT_RULE_EVERYWHERE -> rules::editRuleEverywhere;
            case RESTART_WITH_STALE_FILE -> () -> files.restartWithStaleFile(hub);
            case REMOVE_AND_ADD_HUB -> () -> tools.withHubsInPlace(done -> hubs.removeAndAdd(hub, done));
            case REPLACE_HUB -> () -> tools.withHubsInPlace(done -> hubs.replace(hub, done));
            case RESTORE_SITE, RESTORE_SITE_AND_DECLARE, REBUILD_SITE, START_ON_WRONG_FOLDERS ->
                tools.alone(site, () -> tools.withHubsInPlace(done -> restores.run(action.kind(), site, done)));
            case LOSE_SEVERAL_SITES ->
                () -> writeOffs.loseTogether(
                        other -> other > 0 && (other == action.site() || tools.random.nextInt(3) > 0), hub);
            case LOSE_ALL_SITES -> () -> writeOffs.loseTogether(_ -> true, hub);
            case HIDE_HUB_AND_SITE ->
                tools.alone(site, () -> tools.withHubsInPlace(done -> hubs.hideAndGiveUp(hub, site, writeOffs, done)));
            case RESTORE_SITE_UNNOTICED ->
                tools.alone(
                        site, () -> tools.withHubsInPlace(done -> restores.goBackUnnoticed(site, hub, false, done)));
            case RESTORE_SITE_AS_IF_REBOOTED ->
                tools.alone(site, () -> tools.withHubsInPlace(done -> restores.goBackUnnoticed(site, hub, true, done)));
            case REBOOT_SITE_WITHOUT_HUB ->
                tools.alone(site, () -> tools.withHubsInPlace(done -> restores.rebootWithout(hub, site, done)));
            case SET_SITE_CLOCKS_BACK -> () -> setClocksBack(site, tools);
            case DRAIN_SITE -> () -> new SiteDrainProcedure(tools, site).drain(hub);
            case WRONG_CERTIFICATE -> () -> new WrongCertificateFault(tools).giveToLeaderOf(site);
            case REBUILD_ALL_SITES -> restores::rebuildAllSites;
        };
        steps.note("begins %s", action.kind());
        procedure.run();
    }
}
