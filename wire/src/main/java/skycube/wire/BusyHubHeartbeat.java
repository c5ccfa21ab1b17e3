package skycube.wire;

import java.util.function.Consumer;
import java.util.function.Predicate;
import skycube.cube.Now;

/**
 * Keeps a hub's links alive while its thread is busy with one long turn. Without it, all sites would hang up together on a hub that is
 * only short of CPU, and their handshakes and resent frames would make its next turn longer still.
 *
 * <p>A thread that only waits, as for a stalled disk, gets no help, and nor does a turn that seems never to end. Such a hub counts as paused.
 */
public final class BusyHubHeartbeat {
    public static final long CHECK_GAP_MILLIS = 200;

    private static final long PULSE_MILLIS = FreshnessBudget.HUB_PAUSE_MILLIS - FreshnessBudget.HUB_SILENCE_MILLIS;

    /** By then the sites have ended their chains, unless the other hub follows them. */
    private static final long ENDLESS_MILLIS = 45_000;

    /** A thread is busy if it has computed for this long between two checks. */
    private static final long BUSY_NANOS = 2_000_000;

    /** The hub's connections. */
    public interface Links {
        void pulseThoseWith(Predicate<ArrivalReceipts> receipts);
    }

    private final Links links;
    private final Consumer<Now> onStillBusy;
    private long lastCpuNanos;
    private long pulsedAt = Now.LONG_AGO;

    /** @param onStillBusy see {@link Endpoint#onStillBusy} */
    public BusyHubHeartbeat(Links links, Consumer<Now> onStillBusy) {
        this.links = links;
        this.onStillBusy = onStillBusy;
    }

    /** @param cpuNanos how long the hub's thread has computed in all */
    public void check(long turnBeganAt, long cpuNanos, Now now) {
        boolean isBusy = cpuNanos - lastCpuNanos >= BUSY_NANOS;
        lastCpuNanos = cpuNanos;
        long turnMillis = now.since(turnBeganAt);
        if (isBusy && turnMillis < ENDLESS_MILLIS && now.since(Math.max(turnBeganAt, pulsedAt)) >= PULSE_MILLIS) {
            pulsedAt = now.elapsed();
            onStillBusy.accept(now);
            // A site that gets no receipts cannot see its frames wait, so only silence makes it turn to the other hub.
            links.pulseThoseWith(receipts -> receipts.isOn() || turnMillis < 2 * PULSE_MILLIS);
        }
    }
}
