package skycube.hub.history;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.FleetSite;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;

/**
 * The prefix of a site's log that the window store's totals come from. Totals of two histories must never be merged, so a new
 * chain is followed only if its log holds this prefix.
 *
 * @param history empty until the site has been heard
 * @param position the furthest that the site has reported, in the newest epoch of that history
 * @param lossEpoch names the newest {@link FleetSite.DataLoss} that the window store has acted on, or is 0
 */
public record CountedLogPrefix(LogHistory history, long position, long lossEpoch) {
    public static final CountedLogPrefix NONE = new CountedLogPrefix(LogHistory.EMPTY, 0, 0);

    /**
     * A log that may lack records which a hub has counted.
     *
     * @param from the records that were booked before this time are the same in both histories; 0 if
     *     they have nothing in common
     * @param isDeclared whether an operator has accepted the loss at the site
     */
    public record Fork(long from, LogHistory log, boolean isDeclared) {
        public FleetSite.DataLoss asLoss(long agreedBy) {
            return new FleetSite.DataLoss(from, agreedBy, log.tail(1));
        }
    }

    static CountedLogPrefix after(FleetSite.DataLoss loss) {
        return new CountedLogPrefix(loss.log(), loss.log().newest().afterPosition(), loss.epoch());
    }

    /**
     * Empty if a chain from that log, at that position, can be followed. A loss that the site declares counts even if
     * this hub saw none of the lost records, because the other hub may have.
     */
    public Optional<Fork> forkOf(LogHistory log, long atPosition) {
        List<Epoch> declared = log.epochs().reversed().stream()
                .takeWhile(epoch -> epoch.id() != lossEpoch && !history.epochs().contains(epoch))
                .filter(epoch -> epoch.lossAccepted() && (isRecent(epoch, log) || beganLater(epoch, history)))
                .toList();
        boolean isSameLog =
                history.epochs().isEmpty() || isPrefix(history, position, log) || isPrefix(log, atPosition, history);
        return Stream.concat(
                        declared.stream().map(Epoch::sealedBefore),
                        isSameLog ? Stream.empty() : Stream.of(partedAt(log)))
                .min(Long::compare)
                .map(from -> new Fork(from, log, !declared.isEmpty()));
    }

    /** The sealed time at which two hubs' logs part, if neither is a prefix of the other. */
    public Optional<Long> partingFrom(CountedLogPrefix other) {
        return isPrefixOf(other) || other.isPrefixOf(this) ? Optional.empty() : Optional.of(partedAt(other.history));
    }

    /** Whether the other holds all that this one does. */
    public boolean isPrefixOf(CountedLogPrefix other) {
        return history.epochs().isEmpty()
                || (!other.history.epochs().isEmpty()
                        && position <= other.position
                        && isPrefix(history, position, other.history));
    }

    public CountedLogPrefix at(long newPosition) {
        return new CountedLogPrefix(history, newPosition, lossEpoch);
    }

    /** Nothing is known but the newest loss. */
    public CountedLogPrefix forgotten() {
        return new CountedLogPrefix(LogHistory.EMPTY, 0, lossEpoch);
    }

    CountedLogPrefix advancedTo(Optional<LogHistory> log, long reported) {
        return new CountedLogPrefix(log.orElse(history), Math.max(position, reported), lossEpoch);
    }

    public void write(ByteWriter out) {
        history.write(out.varint(position).fixed(lossEpoch));
    }

    public static CountedLogPrefix read(ByteReader in) {
        long position = in.varint();
        long lossEpoch = in.fixed();
        return new CountedLogPrefix(LogHistory.read(in), position, lossEpoch);
    }

    /** Not all old epochs cross the link. One that began in a gap is taken to be one of those, if it ended there too. */
    private static boolean isPrefix(LogHistory shorter, long position, LogHistory longer) {
        boolean isInGap = longer.epochs().size() >= Origin.EPOCHS
                && longer.afterPossibleGaps().stream()
                        .filter(epoch -> beganLater(epoch, shorter))
                        .limit(1)
                        .anyMatch(next -> position <= next.afterPosition());
        return shorter.logId() == longer.logId()
                && (longer.covers(shorter.newest().id(), position) || isInGap);
    }

    private static boolean beganLater(Epoch epoch, LogHistory other) {
        return other.epochs().isEmpty() || other.newest().startMillis() < epoch.startMillis();
    }

    private static boolean isRecent(Epoch epoch, LogHistory log) {
        return log.tail(Origin.EPOCHS).epochs().contains(epoch);
    }

    /** The sealed time at which the first epoch began that only one of the two histories has. */
    private long partedAt(LogHistory log) {
        if (log.tail(Origin.EPOCHS).epochs().stream().noneMatch(epoch -> isRecent(epoch, history))) {
            return 0; // Even a window from before both logs has another `through` in each.
        }
        return Stream.concat(afterCommon(history, log), afterCommon(log, history))
                .mapToLong(Epoch::sealedBefore)
                .min()
                .orElse(history.newest().sealedBefore());
    }

    private static Stream<Epoch> afterCommon(LogHistory one, LogHistory other) {
        return one.epochs().reversed().stream()
                .takeWhile(epoch -> !other.epochs().contains(epoch));
    }
}
