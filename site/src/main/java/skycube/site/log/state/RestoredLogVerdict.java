package skycube.site.log.state;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skycube.cube.Batch;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;
import skycube.wire.FrameMessage.StartWitnessed;
import skycube.wire.LogHistory.Epoch;

/**
 * What the hubs have found of a log that was started on disks that may be old. Such a log may have lost its newest seals with its
 * newest records, and would then book an old record into a window that is final already. So it takes no record from before
 * that start until every hub has checked it, and afterwards none from the time that the lost history had sealed. Meanwhile the
 * log's witnesses can narrow that wait to the records of windows that may be final.
 *
 * @param epoch the id of the newest such start that has been checked, or 0
 * @param rejectsBefore the site saves no record whose time is earlier. It is 0 unless a log has gone back
 */
public record RestoredLogVerdict(long epoch, long rejectsBefore, StartWitnessed witnessed) {
    public static final RestoredLogVerdict NONE = new RestoredLogVerdict(0, 0);

    public RestoredLogVerdict(long epoch, long rejectsBefore) {
        this(epoch, rejectsBefore, StartWitnessed.NONE);
    }

    /** All that either of the two says. */
    public RestoredLogVerdict with(RestoredLogVerdict later) {
        return new RestoredLogVerdict(
                later.epoch == 0 ? epoch : later.epoch,
                Math.max(rejectsBefore, later.rejectsBefore),
                isNarrowedBy(later.witnessed) ? later.witnessed : witnessed);
    }

    private boolean isNarrowedBy(StartWitnessed later) {
        return later.epoch() == witnessed.epoch() ? later.finalsEndBy() < witnessed.finalsEndBy() : later.epoch() != 0;
    }

    /** Says why the log cannot save the batch now, if it cannot. */
    public Optional<Refusal> refusalOf(Batch batch, long putOffBefore) {
        if (putOffBefore > 0 && hasRecordBefore(batch, putOffBefore)) {
            return refusal(
                    ("this site was started on disks that may be old, and takes no record from before %s until both hubs have"
                                    + " checked its log. Send the batch again once it can reach them. If a hub is lost, remove it")
                            .formatted(Instant.ofEpochMilli(putOffBefore)));
        }
        // The node that parsed the batch had yet to hear of the check. Next time it rejects just those lines.
        return rejectsBefore > 0 && hasRecordBefore(batch, rejectsBefore)
                ? Optional.of(Refusal.OUTDATED)
                : Optional.empty();
    }

    /**
     * Earlier records must wait. It is 0 if each record of a final window would be rejected or booked late.
     *
     * @param unchecked see {@link HubCheckResults#uncheckedStarts}
     */
    long putsOffBefore(List<Epoch> unchecked) {
        if (unchecked.isEmpty()) {
            return 0;
        }
        Epoch start = unchecked.getLast();
        long finalsEndBy = witnessed.epoch() == start.id() ? witnessed.finalsEndBy() : Long.MAX_VALUE;
        return finalsEndBy <= Math.max(rejectsBefore, unchecked.getFirst().sealedBefore())
                ? 0
                : Math.min(finalsEndBy, start.startMillis());
    }

    private static boolean hasRecordBefore(Batch batch, long time) {
        return Arrays.stream(batch.times(), 0, batch.size()).anyMatch(one -> one < time);
    }

    private static Optional<Refusal> refusal(String detail) {
        return Optional.of(new Refusal(Trouble.UNAVAILABLE, detail));
    }
}
