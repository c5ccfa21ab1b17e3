package skycube.app;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import skycube.cube.SpillFiles;
import skycube.cube.SpilledBytes;

/** Has the spill's pages checked as they are used, and stops the node if one is damaged. The spill ends with the process. */
final class SpillDamageGuard {
    /** Linux evicts the pages that have been unused for longest, so one that was checked this recently is still in memory. */
    private static final Duration SHORTEST_ROUND = Duration.ofSeconds(1);

    /** Checking a byte takes about 0.15 ns. So checks take 3% of a core, even if every page is used in every round. */
    private static final long ROUND_NANOS_PER_BYTE = 5;

    private SpillDamageGuard() {}

    static void start(SpillFiles spill) {
        SpilledBytes.onDamage(Halt::because);
        Thread.ofPlatform().name("spill-rounds").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(Math.max(SHORTEST_ROUND.toNanos(), ROUND_NANOS_PER_BYTE * spill.mappedBytes()));
                SpilledBytes.beginRound();
            }
        });
    }
}
