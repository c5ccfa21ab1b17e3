package skycube.site.log;

import java.time.Duration;
import skycube.site.log.raft.RunningRatisServer;

/**
 * Decides when a node steps aside for its disk, by how its log's syncs go. Ratis commits nothing that the leader has not synced
 * itself, yet goes on leading. So any node steps aside while a sync hangs, and a leader whose syncs are slow does so for the length
 * of an election. One thread polls it, and touches no file.
 */
final class SlowDiskDetector {
    static final Duration INTERVAL = Duration.ofMillis(250);

    /** A commit can take two syncs, and a batch waits 5 s for it. */
    private static final Duration SLOW_SYNC = Duration.ofSeconds(2);

    private static final Duration HUNG_SYNC = Duration.ofSeconds(5);
    private static final long ELECTION_POLLS = Duration.ofSeconds(5).dividedBy(INTERVAL);

    /** By then, followers whose disks are as slow have said so. */
    private static final int SLOW_SYNCS_IN_A_ROW = 3;

    private final StallDetector slow = new StallDetector(SLOW_SYNC, INTERVAL);
    private final StallDetector hung = new StallDetector(HUNG_SYNC, INTERVAL);
    private long synced = -1;
    private boolean isPresentSyncSlow;
    private volatile int slowSyncs;
    private long pollsAside;

    /** Whether the present sync is slow, or the last was. Any thread may ask. */
    boolean isSlow() {
        return slowSyncs > 0;
    }

    /**
     * Returns whether the node must step aside now.
     *
     * @param canHandOver whether it leads, and both other nodes serve on disks that are not slow
     */
    boolean poll(RunningRatisServer.Progress progress, boolean canHandOver) {
        // Any sync that ends shows that the disk answers.
        long next = Math.min(progress.synced() + 1, progress.appended());
        countSlowSyncs(progress.synced(), slow.poll(progress.synced(), next));
        pollsAside = canHandOver && slowSyncs >= SLOW_SYNCS_IN_A_ROW && pollsAside == 0
                ? ELECTION_POLLS
                : Math.max(0, pollsAside - 1);
        return hung.poll(progress.synced(), next) || pollsAside > 0;
    }

    private void countSlowSyncs(long nowSynced, boolean isSlow) {
        if (nowSynced != synced && !isPresentSyncSlow) {
            slowSyncs = 0;
        } else if (isSlow && !isPresentSyncSlow) {
            slowSyncs = Math.min(slowSyncs + 1, SLOW_SYNCS_IN_A_ROW);
        }
        synced = nowSynced;
        isPresentSyncSlow = isSlow;
    }
}
