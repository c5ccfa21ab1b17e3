package skycube.lab.sim;

import java.util.List;
import java.util.function.BooleanSupplier;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.TopologyValue;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedSite;
import skycube.wire.Fleet;

/** Starts a whole site on old or empty folders, and then accepts the loss or goes back to the right folders. */
final class SiteRestoreProcedure {
    /** A hub may stay down for 15 s, and then has twice the promised 15 s to hear a site. */
    private static final long REASON_MILLIS = 45_000;

    private final ProcedureContext tools;
    private boolean isUnderWay;
    /** A site counts as down from its restore until the loss is accepted, or the right folders are back. */
    private Runnable endOutage = () -> {};

    SiteRestoreProcedure(ProcedureContext tools) {
        this.tools = tools;
    }

    /** Whether only the hubs' disks can tell that a site has lost records. */
    boolean isUnderWay() {
        return isUnderWay;
    }

    void run(OperatorAction.Kind kind, Producer producer, Runnable done) {
        SimulatedSite site = producer.history().site();
        boolean isEmpty = kind == OperatorAction.Kind.REBUILD_SITE
                || (kind == OperatorAction.Kind.START_ON_WRONG_FOLDERS && tools.random.nextBoolean());
        SimulatedLog copy = isEmpty ? new SimulatedLog() : site.log().copy();
        Runnable end = () -> {
            endOutage.run();
            isUnderWay = false;
            tools.release(producer);
            done.run();
        };
        tools.steps.after(tools.random.nextInt(1_000, 25_000), () -> {
            int losses = lossesOf(producer);
            if (kind == OperatorAction.Kind.RESTORE_SITE_AND_DECLARE) {
                copy.acceptDataLoss();
                tools.judge.onAsked(List.of(TopologyValue.loss(site.layout().name())));
                restore(
                        producer,
                        copy,
                        true,
                        () -> tools.steps.when("the loss to be agreed", () -> lossesOf(producer) > losses, end));
                return;
            }
            tools.steps.when("the hubs to hear more than the copy has", () -> areHubsBeyond(copy, producer), () -> {
                isUnderWay = true;
                SimulatedLog right = site.log();
                restore(
                        producer,
                        copy,
                        true,
                        () -> whenRefused(producer, () -> {
                            if (kind == OperatorAction.Kind.START_ON_WRONG_FOLDERS) {
                                startOn(right, producer, end);
                            } else {
                                acceptLoss(producer, losses, end);
                            }
                        }));
            });
        });
    }

    /** The hubs are away in turn, so that only the other sites know of the history that the site loses. */
    void goBackUnnoticed(Producer site, SimulatedHub away, boolean looksLikeReboot, Runnable done) {
        SimulatedHub other = tools.world.hubs().get(1 - tools.world.hubs().indexOf(away));
        Runnable startAway = stop(away);
        SimulatedLog copy = site.history().site().log().copy();
        int losses = lossesOf(site);
        tools.steps.after(tools.random.nextInt(10_000, 30_000), () -> {
            Runnable startOther = stop(other);
            restore(site, looksLikeReboot ? copy.onCopiedFolders() : copy, false, () -> {
                startAway.run();
                tools.steps.after(tools.random.nextInt(15_000, 40_000), () -> {
                    startOther.run();
                    acceptLossIfRefused(site, losses, () -> {
                        endOutage.run();
                        tools.release(site);
                        done.run();
                    });
                });
            });
        });
    }

    /** Windows that end meanwhile may be 503 until the witnesses or that hub have checked the log, so the other hub is excused too. */
    void rebootWithout(SimulatedHub away, Producer site, Runnable done) {
        Runnable startAway = stop(away);
        tools.steps.after(tools.random.nextInt(20_000), () -> {
            Runnable endExcuse = tools.files.beginOutage(
                    tools.world.hubs().get(1 - tools.world.hubs().indexOf(away)));
            tools.stop(site);
            site.history().site().log().onCopiedFolders();
            tools.steps.after(tools.random.nextInt(1_000, 15_000), () -> {
                tools.start(site);
                tools.steps.after(tools.random.nextInt(30_000, 70_000), () -> {
                    startAway.run();
                    endExcuse.run();
                    tools.release(site);
                    done.run();
                });
            });
        });
    }

    /** Nobody need notice a loss of which no final, witness or hub has kept a trace. That is sure only once a final has counted the new log. */
    private void acceptLossIfRefused(Producer site, int lossesBefore, Runnable then) {
        long patientUntil = Math.max(tools.now(), tools.simulation.excuses().healedAt()) + REASON_MILLIS;
        BooleanSupplier isRefused = () -> tools.world.hubs().stream().anyMatch(hub -> isRefusedAt(hub, site));
        long since = tools.now();
        BooleanSupplier isForgotten = () -> tools.now() > patientUntil
                && !isRefused.getAsBoolean()
                && tools.simulation.excuses().haveBothHubsLostDisks(since);
        tools.steps.when(
                site.history().name() + " to be refused",
                () -> isRefused.getAsBoolean()
                        || (tools.now() > patientUntil
                                && tools.judge.hasFinalAfter(site.history().name(), since)),
                () -> {
                    if (isRefused.getAsBoolean()) {
                        acceptLoss(site, lossesBefore, isForgotten, then);
                    } else {
                        then.run();
                    }
                });
    }

    /** Returns what starts it again. */
    private Runnable stop(SimulatedHub hub) {
        Runnable endExcuse = tools.files.beginOutage(hub);
        hub.kill();
        return () -> {
            hub.start();
            endExcuse.run();
        };
    }

    /** Every site must then be refused with a reason, and count again once its loss is accepted. */
    void rebuildAllSites() {
        List<Producer> sites = tools.simulation.producers();
        var empty = new SimulatedLog();
        tools.steps.when(
                "the hubs to hear every site",
                () -> sites.stream().allMatch(site -> areHubsBeyond(empty, site)),
                () -> {
                    isUnderWay = true;
                    tools.world.hubs().forEach(this::restartOnItsDisk);
                    sites.forEach(this::rebuild);
                    tools.steps.when(
                            "every loss to be accepted",
                            () -> sites.stream().allMatch(site -> lossesOf(site) > 0),
                            () -> isUnderWay = false);
                });
    }

    private void restartOnItsDisk(SimulatedHub hub) {
        Runnable start = stop(hub);
        tools.steps.after(tools.random.nextInt(500, 15_000), start);
    }

    /** Half of the new logs get no records at first, so they stay behind the old position as a real one would. */
    private void rebuild(Producer site) {
        var empty = new SimulatedLog();
        Runnable endExcuse = tools.begin(Fault.Kind.KILL_SITE, site);
        site.setQuiet(tools.random.nextBoolean());
        site.history().onRestore(empty);
        startOn(empty, site, () -> {
            requireReasonSoon(site);
            whenRefused(
                    site,
                    () -> acceptLoss(site, 0, () -> {
                        site.setQuiet(false);
                        endExcuse.run();
                    }));
        });
    }

    private void requireReasonSoon(Producer site) {
        long untilHealed = Math.max(0, tools.simulation.excuses().healedAt() - tools.now());
        tools.steps.after(
                untilHealed + REASON_MILLIS,
                () -> Promise.PROCEDURES_END.require(
                        lossesOf(site) > 0 || tools.world.hubs().stream().anyMatch(hub -> isRefusedAt(hub, site)),
                        "%s runs on a new log, and no hub says why it does not count",
                        site.history().name()));
    }

    /** The documents admit that only a hub that had heard more than the site now has can notice the loss. */
    private boolean areHubsBeyond(SimulatedLog copy, Producer site) {
        return tools.world.hubs().stream()
                .allMatch(hub -> tools.status(hub, site)
                        .filter(status -> status.position() > copy.position())
                        .isPresent());
    }

    private void restore(Producer site, SimulatedLog copy, boolean isNoticed, Runnable then) {
        tools.steps.note(
                "takes %s back from position %d to %d",
                site.history().name(), site.history().site().log().position(), copy.position());
        endOutage = tools.begin(Fault.Kind.KILL_SITE, site);
        if (isNoticed) {
            site.history().onRestore(copy);
        } else {
            site.history()
                    .onHiddenRestore(
                            copy, tools.judge.hasFinalBeyond(site.history().name(), copy.position()));
        }
        startOn(copy, site, then);
    }

    private void startOn(SimulatedLog log, Producer site, Runnable then) {
        tools.stop(site);
        site.onLogReplaced();
        site.history().site().replaceLog(log);
        tools.simulation.onDiskLost();
        tools.steps.after(tools.random.nextInt(500, 15_000), () -> {
            tools.start(site);
            then.run();
        });
    }

    private void whenRefused(Producer site, Runnable then) {
        tools.steps.when(
                site.history().name() + " to be refused",
                () -> tools.world.hubs().stream().anyMatch(hub -> isRefusedAt(hub, site)),
                () -> tools.steps.after(tools.random.nextInt(20_000), then));
    }

    private void acceptLoss(Producer site, int lossesBefore, Runnable then) {
        acceptLoss(site, lossesBefore, () -> false, then);
    }

    private void acceptLoss(Producer site, int lossesBefore, BooleanSupplier isForgotten, Runnable then) {
        if (lossesOf(site) > lossesBefore || isForgotten.getAsBoolean()) {
            then.run();
            return;
        }
        SimulatedHub hub = tools.anyHub();
        if (isRefusedAt(hub, site)) {
            String name = site.history().name();
            tools.judge.onAsked(List.of(TopologyValue.loss(name)));
            tools.simulation.whenDone(
                    hub.serving().orElseThrow().acceptLoss(name, hub.machine().now()),
                    outcome -> tools.steps.note("accept-loss %s at %s: %s", name, hub.name(), outcome));
        }
        tools.steps.after(tools.random.nextInt(1_000, 10_000), () -> acceptLoss(site, lossesBefore, isForgotten, then));
    }

    private boolean isRefusedAt(SimulatedHub hub, Producer site) {
        return tools.status(hub, site).flatMap(SiteStatus::refusal).isPresent();
    }

    private int lossesOf(Producer site) {
        Fleet fleet = tools.judge.newest().orElseThrow();
        return fleet.site(site.history().name()).orElseThrow().losses().size();
    }
}
