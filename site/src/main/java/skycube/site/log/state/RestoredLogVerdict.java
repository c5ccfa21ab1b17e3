package skycube.site.log.state;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skycube.cube.Batch;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;
import skycube.wire.LogHistory.Epoch;

/**
 * What the hubs have found of a log that was started on disks that may be old. Such a log may have lost its newest seals with its
 * newest records, and would then book an old record into a window that is final already. So it takes no record from before
 * that start until the hubs have checked it, and afterwards none from the time that the lost history had sealed.
 *
 * @param epoch the id of the newest such start that has been checked, or 0
 * @param rejectsBefore the site saves no record whose time is earlier. It is 0 unless a log has gone back
 */
public record RestoredLogVerdict(long epoch, long rejectsBefore) {
    public static final RestoredLogVerdict NONE = new RestoredLogVerdict(0, 0);

    /** All that either of the two says. */
    public RestoredLogVerdict with(RestoredLogVerdict later) {
        return new RestoredLogVerdict(
                later.epoch == 0 ? epoch : later.epoch, Math.max(rejectsBefore, later.rejectsBefore));
    }

    /** Says why the log cannot save the batch now, if it cannot. See {@link HubCheckResults#uncheckedStarts}. */
    Optional<Refusal> refusalOf(Batch batch, List<Epoch> unchecked) {
        if (!unchecked.isEmpty() && hasRecordBefore(batch, unchecked.getLast().startMillis())) {
            return refusal(
                    ("this site was started on disks that may be old, and takes no record from before %s until a hub has"
                                    + " checked its log, or both if it was restored or moved. Send the batch again once it can reach them")
                            .formatted(Instant.ofEpochMilli(unchecked.getLast().startMillis())));
        }
        // The node that parsed the batch had yet to hear of the check. Next time it rejects just those lines.
        return rejectsBefore > 0 && hasRecordBefore(batch, rejectsBefore)
                ? Optional.of(Refusal.OUTDATED)
                : Optional.empty();
    }

    private static boolean hasRecordBefore(Batch batch, long time) {
        return Arrays.stream(batch.times(), 0, batch.size()).anyMatch(one -> one < time);
    }

    private static Optional<Refusal> refusal(String detail) {
        return Optional.of(new Refusal(Trouble.UNAVAILABLE, detail));
    }
}
