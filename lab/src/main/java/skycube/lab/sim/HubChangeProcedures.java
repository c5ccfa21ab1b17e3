package skycube.lab.sim;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import skycube.lab.sim.judge.TopologyValue;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.wire.ClusterLayout;

/** Removes, adds and replaces hubs. The cluster always ends with two. */
final class HubChangeProcedures {
    private final ProcedureContext tools;

    HubChangeProcedures(ProcedureContext tools) {
        this.tools = tools;
    }

    /** The hub comes back on its old disk and with its old file, some time before it is added again. */
    void removeAndAdd(SimulatedHub hub, Runnable done) {
        SimulatedHub other = otherThan(hub);
        stop(
                hub,
                done,
                end -> changeHubs(other, List.of(other.name()), () -> {
                    tools.files.release(other);
                    hub.onRemoved();
                    tools.simulation.onDiskLost();
                    tools.steps.after(tools.random.nextInt(30_000), () -> {
                        tools.steps.note("starts %s on its old disk", hub.name());
                        hub.start();
                        tools.steps.after(
                                tools.random.nextInt(20_000), () -> tools.files.take(other, () -> add(hub, end)));
                    });
                }));
    }

    /** The hub and the site still run when they are given up, and for a while after. The hub is then added again. */
    void hideAndGiveUp(SimulatedHub hub, Producer site, SiteWriteOffProcedure writeOffs, Runnable done) {
        SimulatedHub other = otherThan(hub);
        takeBothFiles(hub, () -> {
            var hidden = new HubAndSitePartition(tools, hub, other, site);
            Runnable endOutage = tools.files.beginOutage(hub);
            Runnable comeBack = () -> {
                hidden.reveal();
                hub.onRemoved(); // It has gone on answering.
                tools.stop(site);
                tools.steps.after(
                        tools.random.nextInt(20_000),
                        () -> add(hub, () -> {
                            endOutage.run();
                            done.run();
                        }));
            };
            tools.steps.after(tools.random.nextInt(20_000, 40_000), () -> {
                BooleanSupplier isWrittenOff = writeOffs.writeOffUnseen(site, other);
                changeHubs(other, List.of(other.name()), () -> {
                    hub.onRemoved();
                    tools.simulation.onDiskLost();
                    tools.steps.when(
                            "the write-off",
                            isWrittenOff,
                            () -> tools.steps.after(tools.random.nextInt(30_000), comeBack));
                });
            });
        });
    }

    private void takeBothFiles(SimulatedHub hub, Runnable step) {
        tools.files.take(hub, () -> tools.files.take(otherThan(hub), step));
    }

    /** One name sorts between the first two and the other after them, since the hub with the lesser name dials. */
    void replace(SimulatedHub hub, Runnable done) {
        stop(hub, done, end -> {
            String name = (tools.random.nextBoolean() ? "north" : "yonder")
                    + hub.machine().life() + "-" + tools.world.hubs().indexOf(hub);
            hub.replaceBy(name);
            tools.simulation.onDiskLost();
            hub.setFile(TopologyEdits.withHubs(
                    tools.files.current(), List.of(name, otherThan(hub).name())));
            add(hub, () -> {
                tools.steps.note("starts %s, and restarts the sites' nodes", name);
                hub.start();
                tools.simulation.producers().forEach(this::restartInTurn);
                tools.steps.after(10_000, end);
            });
        });
    }

    /** Goes on once it has both hubs' files to itself. The hub counts as lost until the procedure has ended. */
    private void stop(SimulatedHub hub, Runnable done, Consumer<Runnable> procedure) {
        takeBothFiles(hub, () -> {
            tools.steps.note("stops %s", hub.name());
            hub.kill();
            Runnable endOutage = tools.files.beginOutage(hub);
            tools.steps.after(
                    tools.random.nextInt(10_000),
                    () -> procedure.accept(() -> {
                        endOutage.run();
                        done.run();
                    }));
        });
    }

    private void add(SimulatedHub hub, Runnable then) {
        SimulatedHub other = otherThan(hub);
        changeHubs(other, List.of(hub.name(), other.name()), () -> {
            tools.world.hubs().forEach(tools.files::release);
            then.run();
        });
    }

    /** A hub is replaced in two versions, the first of which only removes the lost one. */
    private void changeHubs(SimulatedHub at, List<String> hubs, Runnable then) {
        tools.judge.onAsked(TopologyValue.allOf(TopologyEdits.withHubs(tools.files.current(), List.of(at.name()))));
        tools.files.askAtTaken(at, file -> TopologyEdits.withHubs(file, hubs), isMade -> {
            if (isMade) {
                then.run();
            } else {
                tools.steps.when(
                        at.name() + " to serve", () -> at.serving().isPresent(), () -> changeHubs(at, hubs, then));
            }
        });
    }

    private void restartInTurn(Producer site) {
        tools.steps.after(6_300, tools.begin(Fault.Kind.KILL_LEADER, site));
        int turn = 0;
        for (SimulatedNode node : site.history().site().nodes()) {
            tools.steps.after(3_000L * turn++, () -> {
                ClusterLayout file = tools.fileFor(site.history().site().layout());
                node.restartWith(file);
            });
        }
    }

    private SimulatedHub otherThan(SimulatedHub hub) {
        return tools.world.hubs().get(1 - tools.world.hubs().indexOf(hub));
    }
}
