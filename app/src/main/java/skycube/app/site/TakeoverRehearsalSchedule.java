package skycube.app.site;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * Decides when a follower rehearses taking over, so that the JVM has compiled that code by the time the leader is lost. It does so once it
 * has many queries and some traffic, and again only for twice as many queries. One thread asks it, once a second.
 */
final class TakeoverRehearsalSchedule {
    /** With fewer, even a cold node takes over in about a second. */
    private static final int LEAST_DEMANDS = 1_000;

    /** Enough for two rehearsals. */
    private static final int SECONDS = 12;

    /** The windows must have panes to load. Each node waits up to as long again, so that nodes on one machine do not begin together. */
    private static final int LEAST_SECONDS_OF_TRAFFIC = 12;

    private static final double MOST_BUSY_SHARE = 0.7;

    private final DoubleSupplier busyShare;
    private final RandomGenerator random;
    private int rehearsedDemands;
    private int secondsToWait;
    private int secondsLeft;
    private long lastPosition;

    /** @param busyShare of the machine's cores, since it was last asked */
    TakeoverRehearsalSchedule(DoubleSupplier busyShare, RandomGenerator random) {
        this.busyShare = busyShare;
        this.random = random;
        waitAgain();
    }

    static double busyShareOfCores() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    }

    /** @param demands 0 unless another node leads */
    boolean isDue(int demands, long logPosition) {
        boolean hasTraffic = logPosition > lastPosition + 1; // A seal takes a position too.
        lastPosition = logPosition;
        if (secondsLeft > 0) {
            secondsLeft--;
        } else if (demands >= Math.max(LEAST_DEMANDS, 2 * rehearsedDemands) && hasTraffic) {
            boolean isBusy = busyShare.getAsDouble() > MOST_BUSY_SHARE;
            if (--secondsToWait == 0) {
                waitAgain();
                rehearsedDemands = isBusy ? rehearsedDemands : demands;
                secondsLeft = isBusy ? 0 : SECONDS;
            }
        }
        return secondsLeft > 0;
    }

    private void waitAgain() {
        secondsToWait = LEAST_SECONDS_OF_TRAFFIC + random.nextInt(LEAST_SECONDS_OF_TRAFFIC);
    }
}
