package skycube.lab.sim.world;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.BusyHubHeartbeat;
import skycube.wire.Endpoint;
import skycube.wire.Moment;

/** A process and its clocks. Work that is posted to it waits while it is paused, and is lost when it dies. */
public final class SimulatedProcess {
    private final VirtualTimeScheduler timeline;
    private final SplittableRandom random;
    private final ArrayDeque<Runnable> overdue = new ArrayDeque<>();

    /** The turns that wait for the endpoint's thread, which is busy. */
    private final ArrayDeque<Runnable> heldUp = new ArrayDeque<>();

    private Executor turns = Runnable::run;
    private Executor tasks = Runnable::run;
    private String name;
    private @Nullable Endpoint endpoint;
    private long pollMillis = 50;
    private int life;
    private long bornAt;
    private long skewMillis;
    private boolean paused;
    private long pausedAt;
    private long resumedAt = Now.LONG_AGO;
    private boolean busy;
    private boolean dark;
    private boolean pollsAfterEachMessage = true;

    /** @param name as its certificate has it: the hub's, or the site's */
    SimulatedProcess(String name, VirtualTimeScheduler timeline, SplittableRandom random) {
        this.name = name;
        this.timeline = timeline;
        this.random = random;
    }

    public String name() {
        return name;
    }

    public Now now() {
        return new Now(timeline.now() - bornAt, timeline.now() + skewMillis);
    }

    /** Changes whenever the process dies. */
    public int life() {
        return life;
    }

    public boolean isUp() {
        return endpoint != null;
    }

    public boolean isRunning() {
        return isUp() && !paused;
    }

    /** Whether its endpoint's thread is in a long turn. */
    boolean isBusy() {
        return busy;
    }

    /** Whether it is without power, so that it does not even refuse connections. */
    boolean isDark() {
        return dark;
    }

    public void setClockOff(long millis) {
        skewMillis = millis;
    }

    /** Each turn of the endpoint is given to the meter, which must run it at once. */
    public void meterTurns(Executor meter) {
        turns = meter;
    }

    /** The same for each task that the process leaves to its other threads. */
    public void meterTasks(Executor meter) {
        tasks = meter;
    }

    /** From now on one poll takes all the messages of 50 ms, as in a busy process. More peers then make no more turns. */
    public void pollAtFixedRate() {
        pollsAfterEachMessage = false;
    }

    /** Idle polls are most of a simulation's work. Fewer make it faster, and the process's timers that much less exact. */
    public void pollEvery(long millis) {
        pollMillis = millis;
    }

    public void pause() {
        pausedAt = paused ? pausedAt : timeline.now();
        paused = true;
    }

    /** Resumes as a machine does that was suspended for that long: its elapsed time has stood still. */
    public void resumeUnaware(long suspendedMillis) {
        bornAt += suspendedMillis;
        resume();
    }

    public void resume() {
        resumedAt = paused ? timeline.now() : resumedAt;
        paused = false;
        while (!paused && !overdue.isEmpty()) {
            overdue.remove().run();
        }
    }

    /** A process that has just been resumed cannot tell when a message reached it. */
    Moment arrivalOfWhatIsRead() {
        return Moment.exactly(now().elapsed()).minus(0, timeline.now() == resumedAt ? resumedAt - pausedAt : 0);
    }

    /** The endpoint's thread computes for so long, and takes no turn. The process's other threads go on. */
    void occupy(long millis, BusyHubHeartbeat.Links links) {
        if (busy || !(endpoint instanceof Endpoint running)) {
            return;
        }
        busy = true;
        long beganAt = now().elapsed();
        var heartbeat = new BusyHubHeartbeat(links, running::onStillBusy);
        for (long at = BusyHubHeartbeat.CHECK_GAP_MILLIS; at < millis; at += BusyHubHeartbeat.CHECK_GAP_MILLIS) {
            post(at, () -> heartbeat.check(beganAt, 1_000_000 * now().since(beganAt), now()));
        }
        post(millis, () -> {
            busy = false;
            while (!busy && !heldUp.isEmpty()) {
                heldUp.remove().run();
            }
        });
    }

    void rename(String newName) {
        name = newName;
    }

    void boot(Supplier<Endpoint> program) {
        bornAt = timeline.now();
        dark = false;
        endpoint = program.get();
        tick();
    }

    void kill(boolean byPowerLoss) {
        life++;
        endpoint = null;
        paused = false;
        dark = byPowerLoss;
        overdue.clear();
        busy = false;
        heldUp.clear();
    }

    /** Stands for other threads: most tasks start soon, a few much later, and so not in order. */
    Executor executor() {
        return task -> post(random.nextInt(random.nextInt(50) == 0 ? 300 : 10), () -> tasks.execute(task));
    }

    /** One turn of the endpoint's loop: the call, then a poll. */
    void turn(long delayMillis, Consumer<Endpoint> call) {
        turn(delayMillis, call, pollsAfterEachMessage);
    }

    void turnAtOnce(Consumer<Endpoint> call) {
        takeTurn(call, pollsAfterEachMessage);
    }

    private void turn(long delayMillis, Consumer<Endpoint> call, boolean polls) {
        post(delayMillis, () -> takeTurn(call, polls));
    }

    private void takeTurn(Consumer<Endpoint> call, boolean polls) {
        if (busy) {
            heldUp.add(() -> takeTurn(call, polls));
        } else if (endpoint instanceof Endpoint running) {
            turns.execute(() -> {
                call.accept(running);
                for (boolean isDue = polls; isDue; isDue = !paused && !busy && running.hasWork()) {
                    running.poll(now());
                }
            });
        }
    }

    void post(long delayMillis, Runnable task) {
        int postedIn = life;
        timeline.after(delayMillis, () -> {
            if (life == postedIn && paused) {
                overdue.add(task);
            } else if (life == postedIn) {
                task.run();
            }
        });
    }

    private void tick() {
        turn(pollMillis, _ -> tick(), true);
    }
}
