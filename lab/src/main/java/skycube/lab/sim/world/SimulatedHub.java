package skycube.lab.sim.world;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.CatalogSigner;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Refounding;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.TopologyRefusedException;

/** The real {@link Hub} on a simulated machine and disk. */
public final class SimulatedHub {
    /** Nodes that are connected speak more often. */
    private static final long SILENCE_MILLIS = 2_000;

    private final World world;
    private final SplittableRandom random;
    private final SimulatedProcess machine;
    private final long memoryBytes;
    private SimulatedHubStore disk = new SimulatedHubStore();
    private HubCapacity capacity = HubCapacity.USUAL;
    private Duration finals = Duration.ofDays(30);
    private int disksLost;
    private long timesParkedInEarlierLives;
    private @Nullable Hub hub;
    private ClusterLayout file;
    private CatalogSigner signer = SimulatedCatalogSigner.FIRST;
    private Refounding refounding = Refounding.NONE;
    private Optional<String> lostHub = Optional.empty();
    /** A fault and an operator may both have stopped it. It runs again once each has started it. */
    private int stops;

    private Consumer<TopologyRefusedException> onRefusal = refusal -> {
        throw refusal;
    };

    private BiConsumer<Span, RuntimeException> onWindowFailure = (_, failure) -> {
        throw failure;
    };

    SimulatedHub(World world, String name, long memoryBytes) {
        this.world = world;
        this.random = world.random();
        this.machine = new SimulatedProcess(name, world.timeline(), random);
        this.memoryBytes = memoryBytes;
        this.file = world.layout();
        world.network().listen(machine);
    }

    public String name() {
        return machine.name();
    }

    public SimulatedProcess machine() {
        return machine;
    }

    public ClusterLayout file() {
        return file;
    }

    /** It reads the file at its next start. */
    public void setFile(ClusterLayout next) {
        file = next;
    }

    /** It has those secrets from its next start on. */
    public void setKeys(CatalogSigner next) {
        signer = next;
    }

    /** From its next start on, its secrets say that those sites and hubs were given up. */
    public void setRefounding(Refounding next) {
        refounding = next;
    }

    /** From its next start on, it runs with that {@code --lost}, or without. */
    public void setLostHub(Optional<String> other) {
        lostHub = other;
    }

    /** The listener hears when the hub has exited over its topology file, and must start it again. */
    public void onRefusal(Consumer<TopologyRefusedException> listener) {
        onRefusal = listener;
    }

    /** A real hub survives a failure on one window. Without a listener, the simulator shows it as the bug that it is. */
    public void onWindowFailure(BiConsumer<Span, RuntimeException> listener) {
        onWindowFailure = listener;
    }

    public void start() {
        start(_ -> {});
    }

    /** @param options does what options on the command line would, for this start only */
    public void start(Consumer<Hub> options) {
        stops = Math.max(0, stops - 1);
        if (stops > 0) {
            return;
        }
        var parts = new HubDependencies(
                        file,
                        name(),
                        disk,
                        signer,
                        world.network().dialer(machine),
                        world.seams().codec(),
                        machine.executor(),
                        random.split(),
                        memoryBytes,
                        capacity,
                        finals.toMillis())
                .with(refounding);
        try {
            machine.boot(() -> world.seams()
                    .endpoint(new Process(hub = new Hub(world.seams().hub(parts), machine.now()), options)));
        } catch (TopologyRefusedException refusal) {
            exit(refusal);
        }
        world.network().wake();
    }

    public void kill() {
        stops++;
        world.network().kill(machine, random.nextBoolean());
        timesParkedInEarlierLives = timesParked();
        hub = null;
        boolean wasCurrent = disk.isKnownCurrent();
        disk = copyOfDisk();
        if (wasCurrent) {
            disk.markCurrent();
        }
    }

    /** Call it before the hub first starts. */
    public void keepFinalsFor(Duration retention) {
        finals = retention;
    }

    /** It holds from the hub's next start on. */
    public void archiveEvery(Duration period) {
        capacity = capacity.archivingEvery(period.toMillis());
    }

    public SimulatedHubStore disk() {
        return disk;
    }

    public SimulatedHubStore copyOfDisk() {
        return disk.afterCrash(random);
    }

    /** For a hub that is down. */
    public void replaceDisk(SimulatedHubStore other) {
        disk = other;
        disksLost++;
    }

    /** For a hub that is down: it keeps its disk, and loses the hint that proves that disk to be current. */
    public void reboot() {
        disk = copyOfDisk();
    }

    /** For a hub that is down: one of another name takes its place, on an empty disk. */
    public void replaceBy(String name) {
        world.network().rename(machine, name);
        replaceDisk(new SimulatedHubStore());
    }

    /** A hub that was removed from the fleet owes nothing to the answers on its disk, just as if it had lost it. */
    public void onRemoved() {
        disksLost++;
    }

    /** How often it has parked a window, in all its lives. */
    public long timesParked() {
        return timesParkedInEarlierLives + (hub == null ? 0 : hub.windowCounts().timesParked());
    }

    public int disksLost() {
        return disksLost;
    }

    /** The hub, if a client would get an answer from it now. */
    public Optional<Hub> serving() {
        return Optional.ofNullable(hub)
                .filter(it -> machine.isRunning()
                        && !machine.isBusy()
                        && it.waitingFor().isEmpty());
    }

    /** All that the running hub keeps reachable, without its disk. Its windows are the instances of their classes. */
    public HeapSizeEstimator heap() {
        return HeapSizeEstimator.of(List.of(requireNonNull(hub)));
    }

    public boolean hearsOtherHub() {
        SimulatedHub other = world.hubs().get(1 - world.hubs().indexOf(this));
        return world.network().deliveredAt(other.name(), name())
                > world.timeline().now() - SILENCE_MILLIS;
    }

    /** What its health check would say that it waits for. */
    public Optional<String> waitingFor() {
        return Optional.ofNullable(hub).flatMap(Hub::waitingFor);
    }

    /** The version of the fleet that it goes by, if it is up and has one. */
    public Optional<Fleet> fleet() {
        return Optional.ofNullable(hub).map(Hub::fleet).filter(fleet -> !fleet.isDraft());
    }

    private void exit(TopologyRefusedException refusal) {
        kill();
        onRefusal.accept(refusal);
    }

    /** Ends when the hub refuses its topology, as the real process does with exit code 2. */
    private final class Process implements Endpoint {
        private final Hub running;

        Process(Hub running, Consumer<Hub> options) {
            this.running = running;
            lostHub.ifPresent(running::declareLost);
            options.accept(running);
            running.onWindowFailure((window, failure) -> onWindowFailure.accept(window, failure));
            running.failures().listen(failure -> {
                throw new AssertionError(failure.kind() + " " + failure.subject(), failure.cause());
            });
        }

        @Override
        public void onMessage(Connection from, byte[] message, Now now) {
            running.onMessage(from, message, now);
        }

        @Override
        public void onClose(Connection connection, Now now) {
            running.onClose(connection, now);
        }

        @Override
        public void poll(Now now) {
            try {
                running.poll(now);
            } catch (TopologyRefusedException refusal) {
                exit(refusal);
            }
        }

        @Override
        public void onStillBusy(Now now) {
            running.onStillBusy(now);
        }

        @Override
        public boolean hasWork() {
            return hub != null && running.hasWork();
        }
    }
}
