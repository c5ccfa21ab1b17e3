package skycube.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.judge.TopologyValue;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;
import skycube.wire.ClusterLayout;

/** Asks for changes by restarting a hub with an edited topology file, one edit at a time at each hub. */
final class HubTopologyEditor {
    private final World world;
    private final FleetJudge judge;
    private final DeadlineExemptions excuses;
    private final ProcedureRunner steps;
    private final SplittableRandom random;
    private final Set<SimulatedHub> taken = new HashSet<>();
    private final Map<SimulatedHub, Integer> exits = new HashMap<>();
    /** What edits have asked for whose outcome is not known yet, once for each edit. */
    private final List<TopologyValue> unsettled = new ArrayList<>();
    /** The files that were right at some time. */
    private final List<ClusterLayout> past = new ArrayList<>();

    HubTopologyEditor(Simulation simulation, ProcedureRunner steps, SplittableRandom random) {
        this.world = simulation.world();
        this.judge = simulation.judge();
        this.excuses = simulation.excuses();
        this.steps = steps;
        this.random = random;
        past.add(world.layout());
    }

    /** From now on, a hub that exits over its file is given the right one and started again. */
    void attendToRefusals() {
        world.hubs()
                .forEach(hub -> hub.onRefusal(refusal -> {
                    steps.note("%s exits: %s", hub.name(), String.valueOf(refusal.getMessage()));
                    exits.merge(hub, 1, Integer::sum);
                    Runnable endOutage = beginOutage(hub);
                    steps.after(random.nextInt(500, 8_000), () -> {
                        endOutage.run();
                        hub.setFile(rightFileFor(hub));
                        hub.start();
                    });
                }));
    }

    /** The file that says what the cluster goes by now. */
    ClusterLayout current() {
        return TopologyEdits.of(judge.newest().orElseThrow());
    }

    /** Waits until nobody else is editing that hub's file. The step must {@link #release} it. */
    void take(SimulatedHub hub, Runnable step) {
        steps.when("its turn at " + hub.name(), () -> taken.add(hub), step);
    }

    void release(SimulatedHub hub) {
        taken.remove(hub);
    }

    /** The other hub gets the new file a little later, or never. The listener hears whether the change was made. */
    void ask(SimulatedHub hub, UnaryOperator<ClusterLayout> edit, Consumer<Boolean> listener) {
        take(
                hub,
                () -> askAtTaken(hub, edit, isMade -> {
                    release(hub);
                    if (isMade && random.nextInt(3) > 0) {
                        SimulatedHub other = world.hubs().get(1 - world.hubs().indexOf(hub));
                        steps.after(random.nextInt(40_000), () -> restartWith(other, _ -> current()));
                    }
                    listener.accept(isMade);
                }));
    }

    void askAtTaken(SimulatedHub hub, UnaryOperator<ClusterLayout> edit, Consumer<Boolean> listener) {
        ClusterLayout before = rightFileFor(hub);
        ClusterLayout edited = edit.apply(before);
        Set<TopologyValue> asked = TopologyValue.allOf(edited);
        asked.removeAll(TopologyValue.allOf(before));
        int exitsBefore = exits.getOrDefault(hub, 0);
        int disksBefore = hub.disksLost();
        steps.note("asks %s for %s", hub.name(), asked);
        judge.onAsked(asked);
        unsettled.addAll(asked);
        restart(hub, edited);
        steps.when(
                hub.name() + " to settle " + asked,
                () -> exits.getOrDefault(hub, 0) > exitsBefore || hasSettled(hub),
                () -> {
                    asked.forEach(unsettled::remove);
                    boolean hasExited = exits.getOrDefault(hub, 0) > exitsBefore;
                    if (hasExited || warning(hub).contains("was refused")) {
                        judge.onRefused(asked, hub.disksLost() == disksBefore);
                        // A refusal at this hub does not withdraw the same edit at the other.
                        judge.onAsked(asked.stream().filter(unsettled::contains).toList());
                    }
                    boolean isMade = judge.areInForce(asked);
                    steps.note("%s %s", isMade ? "made" : "not made", asked);
                    declareLostIfAdvised(hub);
                    if (isMade) {
                        past.add(current());
                    } else if (!hasExited) {
                        restart(hub, rightFileFor(hub));
                    }
                    listener.accept(isMade);
                });
    }

    void restartWithStaleFile(SimulatedHub hub) {
        restartWith(hub, now -> TopologyEdits.withHubs(past.get(random.nextInt(past.size())), now.hubs()));
    }

    void restart(SimulatedHub hub, ClusterLayout file) {
        hub.kill();
        hub.setFile(file);
        Runnable endOutage = beginOutage(hub);
        steps.after(random.nextInt(2_000), () -> {
            endOutage.run();
            hub.start();
        });
    }

    Runnable beginOutage(SimulatedHub hub) {
        return excuses.begin(Fault.Kind.KILL_HUB, world.hubs().indexOf(hub));
    }

    private void restartWith(SimulatedHub hub, UnaryOperator<ClusterLayout> choice) {
        take(hub, () -> {
            ClusterLayout file = choice.apply(current());
            steps.note(
                    "restarts %s with %s",
                    hub.name(), TopologyValue.allOf(file).stream().skip(1).toList());
            restart(hub, file);
            steps.when(hub.name() + " to serve", () -> hasSettled(hub), () -> release(hub));
        });
    }

    /** A hub must be listed in its own file, also while the fleet does not list it. */
    private ClusterLayout rightFileFor(SimulatedHub hub) {
        ClusterLayout file = current();
        return file.hubs().contains(hub.name())
                ? file
                : TopologyEdits.withHubs(
                        file, world.hubs().stream().map(SimulatedHub::name).toList());
    }

    /** It holds for the hub's next try. A hub that has no reason to lack finals must let the other be removed without it. */
    private void declareLostIfAdvised(SimulatedHub hub) {
        hub.setLostHub(hub.fleet()
                .flatMap(fleet -> fleet.otherHub(hub.name()))
                .filter(_ -> judge.mayLackFinals(hub) && warning(hub).contains("--lost")));
    }

    private boolean hasSettled(SimulatedHub hub) {
        return hub.serving().isPresent()
                && hub.fleet().isPresent()
                && !warning(hub).contains("its edit waits");
    }

    static String warning(SimulatedHub hub) {
        return hub.serving()
                .flatMap(serving ->
                        serving.status(hub.machine().now()).warnings().stream().findFirst())
                .orElse("");
    }
}
