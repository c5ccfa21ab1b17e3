package skycube.app;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import skycube.cube.SpilledBytes;

/** Has the spill's pages checked as they are used, and stops the node if one is damaged. The spill ends with the process. */
final class SpillDamageGuard {
    /** Linux evicts the pages that have been unused for longest, so one that was checked this recently is still in memory. */
    private static final Duration ROUND = Duration.ofSeconds(1);

    private SpillDamageGuard() {}

    static void start() {
        SpilledBytes.onDamage(Halt::because);
        Thread.ofPlatform().name("spill-rounds").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(ROUND.toNanos());
                SpilledBytes.beginRound();
            }
        });
    }
}
