package skycube.app.link;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import skycube.app.SystemClock;
import skycube.cube.Now;
import skycube.wire.FreshnessBudget;
import skycube.wire.MessageCodec;
import skycube.wire.SessionMessage;

/**
 * Sends a pulse on each of a hub's links while its thread is busy with one long turn. Without it, all sites would hang up together
 * on a hub that is only short of CPU, and their handshakes would make its next turn longer still.
 *
 * <p>A turn gets one pulse, so the sites give up when the hub itself counts as paused. A thread that only waits, as for a stalled
 * disk, gets none.
 */
public final class BusyHubHeartbeat {
    private static final long AFTER_MILLIS = FreshnessBudget.HUB_PAUSE_MILLIS - FreshnessBudget.HUB_SILENCE_MILLIS;
    private static final Duration CHECK_GAP = Duration.ofMillis(200);

    /** A thread is busy if it has computed for this long between two checks. */
    private static final long BUSY_NANOS = CHECK_GAP.toNanos() / 50;

    private final Runnable sendPulses;
    private long lastCpuNanos;
    private long pulsedTurn = Now.LONG_AGO;

    BusyHubHeartbeat(Runnable sendPulses) {
        this.sendPulses = sendPulses;
    }

    /** Starts a thread that lasts as long as the loop's, which must have been started. */
    public static void start(LinkLoop loop) {
        byte[] pulse = MessageCodec.encode(new SessionMessage.Pulse());
        var watch = new BusyHubHeartbeat(() -> loop.open().forEach(link -> link.sendBetweenTurns(pulse)));
        Thread watched = loop.thread();
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Thread.ofPlatform().name("long-turn-pulse").daemon().start(() -> {
            while (watched.isAlive()) {
                watch.check(loop.turnBeganAt(), threads.getThreadCpuTime(watched.threadId()), SystemClock.elapsed());
                LockSupport.parkNanos(CHECK_GAP.toNanos());
            }
        });
    }

    /** @param cpuNanos how long the loop's thread has computed in all */
    void check(long turnBeganAt, long cpuNanos, long elapsed) {
        boolean isBusy = cpuNanos - lastCpuNanos >= BUSY_NANOS;
        long turnMillis = elapsed - turnBeganAt;
        lastCpuNanos = cpuNanos;
        if (isBusy && turnBeganAt != pulsedTurn && turnMillis >= AFTER_MILLIS && turnMillis < 2 * AFTER_MILLIS) {
            pulsedTurn = turnBeganAt;
            sendPulses.run();
        }
    }
}
