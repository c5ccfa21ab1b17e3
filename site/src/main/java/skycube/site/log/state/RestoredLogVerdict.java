package skycube.site.log.state;

import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import skycube.cube.Batch;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;

/**
 * What the hubs have found of a log that was started on copied folders. Such a log may have lost its newest seals with its
 * newest records, and would then book an old record into a window that is final already. So it takes no record from before
 * that start until a hub has checked it, and afterwards none from the time that the lost history had sealed.
 *
 * @param epoch the id of the newest epoch on copied folders that a hub has checked, or 0
 * @param rejectsBefore the site saves no record whose time is earlier. It is 0 unless a log has gone back
 */
public record RestoredLogVerdict(long epoch, long rejectsBefore) {
    public static final RestoredLogVerdict NONE = new RestoredLogVerdict(0, 0);

    /** A hub follows the log, so that lacks nothing which the hub knows of. */
    public static RestoredLogVerdict passed(LogHistory history) {
        return failed(history, 0);
    }

    /** The log lacks what a hub has heard. The lost history cannot have sealed any time after the start on the copies. */
    public static RestoredLogVerdict failed(LogHistory history, long lostSealedBefore) {
        return history.newestOnCopiedFolders()
                .map(start -> new RestoredLogVerdict(start.id(), Math.clamp(lostSealedBefore, 0, start.startMillis())))
                .orElse(NONE);
    }

    /** All that either of the two says. */
    public RestoredLogVerdict with(RestoredLogVerdict later) {
        return new RestoredLogVerdict(
                later.epoch == 0 ? epoch : later.epoch, Math.max(rejectsBefore, later.rejectsBefore));
    }

    /** Says why a log with that history cannot save the batch now, if it cannot. */
    Optional<Refusal> refusalOf(Batch batch, LogHistory history) {
        if (awaitedIn(history).orElse(null) instanceof Epoch start && hasRecordBefore(batch, start.startMillis())) {
            return refusal(
                    ("this site was started on copied folders, and takes no record from before %s until a hub has"
                                    + " checked its log. Send the batch again once the site can reach a hub")
                            .formatted(Instant.ofEpochMilli(start.startMillis())));
        }
        // The node that parsed the batch had yet to hear of the check. Next time it rejects just those lines.
        return rejectsBefore > 0 && hasRecordBefore(batch, rejectsBefore)
                ? refusal("this site has just learnt that its log has gone back; send the batch again")
                : Optional.empty();
    }

    /** The start on copied folders that waits for a check. An operator who has accepted a loss since has ended the wait. */
    private Optional<Epoch> awaitedIn(LogHistory history) {
        return history.newestOnCopiedFolders()
                .filter(start -> start.id() != epoch)
                .filter(start -> history.epochs().stream()
                        .dropWhile(earlier -> earlier.id() != start.id())
                        .noneMatch(Epoch::lossAccepted));
    }

    private static boolean hasRecordBefore(Batch batch, long time) {
        return Arrays.stream(batch.times(), 0, batch.size()).anyMatch(one -> one < time);
    }

    private static Optional<Refusal> refusal(String detail) {
        return Optional.of(new Refusal(Trouble.UNAVAILABLE, detail));
    }
}
