package skycube.lab.sim.world;

import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import skycube.hub.Hub;
import skycube.wire.FrameCodec;

/** The real {@link Hub} on a simulated machine and disk. */
public final class SimulatedHub {
    private final World world;
    private final SplittableRandom random;
    private final Machine machine;
    private final long memoryBytes;
    private Disk disk = new Disk();
    private int disksLost;
    private @Nullable Hub hub;

    SimulatedHub(World world, String name, long memoryBytes) {
        this.world = world;
        this.random = world.random();
        this.machine = new Machine(name, world.timeline(), random);
        this.memoryBytes = memoryBytes;
        world.network().listen(machine);
    }

    public String name() {
        return machine.name();
    }

    public Machine machine() {
        return machine;
    }

    public void start() {
        var parts = new Hub.Parts(
                world.layout(),
                name(),
                disk,
                world.network().dialer(machine),
                FrameCodec.STANDARD,
                machine.executor(),
                random.split(),
                memoryBytes,
                Hub.Capacity.USUAL,
                Duration.ofDays(30).toMillis());
        machine.boot(() -> hub = new Hub(world.seams().hub(parts), machine.now()));
        world.network().wake();
    }

    public void kill() {
        world.network().kill(machine, random.nextBoolean());
        hub = null;
        disk = copyOfDisk();
    }

    public Disk copyOfDisk() {
        return disk.afterCrash(random);
    }

    /** For a hub that is down. */
    public void replaceDisk(Disk other) {
        disk = other;
        disksLost++;
    }

    public int disksLost() {
        return disksLost;
    }

    /** The hub, if a client would get an answer from it now. */
    public Optional<Hub> serving() {
        return Optional.ofNullable(hub)
                .filter(it -> machine.isRunning() && it.waitingFor().isEmpty());
    }
}
