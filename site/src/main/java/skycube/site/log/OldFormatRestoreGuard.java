package skycube.site.log;

import java.util.Optional;
import java.util.function.LongUnaryOperator;
import skycube.cube.Batch;
import skycube.site.SiteLog.Refusal;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.RestoredLogVerdict;

/**
 * Has the leader put off old records after a start on disks that may be old, while the log's fleet has a format in which the log itself
 * does not. Such disks may be from before a newer format was confirmed. The wait ends when the log gets a fleet with that format, or
 * when a hub follows the log and has no newer fleet. Safe for any thread.
 */
final class OldFormatRestoreGuard {
    private final LongUnaryOperator putsOffBefore;
    private volatile long followedStart;

    /** The time before which records were put off at the last refusal. */
    private volatile long refusedBefore;

    /** @param putsOffBefore is {@link HubCheckResults#wouldPutOffBefore} for what the node has applied */
    OldFormatRestoreGuard(LongUnaryOperator putsOffBefore) {
        this.putsOffBefore = putsOffBefore;
    }

    /** A hub has followed the log since the epoch with that id began, and the log has that hub's fleet. */
    void onStartFollowed(long epoch) {
        followedStart = epoch;
    }

    Optional<Refusal> refusalOf(Batch batch) {
        long before = putsOffBefore.applyAsLong(followedStart);
        Optional<Refusal> refusal = RestoredLogVerdict.NONE.refusalOf(batch, before);
        if (refusal.isPresent()) {
            refusedBefore = before;
        }
        return refusal;
    }

    /** Whether a batch has been refused that must still wait. The leader seals nothing then, or the batch would be late. */
    boolean isPuttingOffRecords() {
        return refusedBefore > 0 && refusedBefore <= putsOffBefore.applyAsLong(followedStart);
    }
}
