package skycube.wire;

import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.wire.vote.SealDigest;

/** The messages that carry a site's chain of frames, and a hub's replies to them. {@link FrameMessageFormats} has their bytes. */
public sealed interface FrameMessage extends Message {
    /** What the hub that gets a frame directly is to do. The one that leads is the one that steers and asks first. */
    enum Role {
        LEAD,
        LEAD_AND_RELAY,
        FOLLOW
    }

    /**
     * A coded frame.
     *
     * @param frame empty in a probe, which only asks whether all frames before {@code number} have come
     * @param origin present in a chain's first frame, and only there
     * @param waitedSeconds how long the site kept the frame before sending it, as it does for a hub that is away
     * @param builtSince the frame was built at this time or later, by the receiver's elapsed time. It is {@link
     *     Now#LONG_AGO} if the sender has not been told that time yet.
     */
    record EncodedFrame(
            FrameChainId chain,
            long number,
            Role role,
            Progress progress,
            Optional<Origin> origin,
            int waitedSeconds,
            long builtSince,
            byte[] frame)
            implements FrameMessage, FromSite {
        public EncodedFrame(
                FrameChainId chain, long number, Role role, Progress progress, Optional<Origin> origin, byte[] frame) {
            this(chain, number, role, progress, origin, 0, Now.LONG_AGO, frame);
        }

        /** The same frame for the other end of that session, whose elapsed time is not this end's. */
        public EncodedFrame datedFor(Session session) {
            return new EncodedFrame(
                    chain, number, role, progress, origin, waitedSeconds, session.toPeersTime(builtSince), frame);
        }
    }

    /**
     * What a chain's facts are made from, so that a hub can refuse to merge them with facts of another kind.
     *
     * @param schemaDigest the {@link SchemaFormat#digest} of the founding schema. A site has all later columns from the fleet.
     * @param log the site's log, {@linkplain LogHistory#abridged abridged} to its newest {@link #EPOCHS} epochs
     * @param checkedEpoch the id of the newest epoch that may follow a loss, and through which every hub has followed the log
     *     without missing a record; or 0. A hub that has lost its disk need not wait for the other to check it again.
     */
    record Origin(long schemaDigest, LogHistory log, long checkedEpoch, AddedFieldStartTimes keptFrom) {
        public static final int EPOCHS = 32;

        public Origin(long schemaDigest, LogHistory log, long checkedEpoch) {
            this(schemaDigest, log, checkedEpoch, AddedFieldStartTimes.NONE);
        }

        /** The starts at which the log may have gone back, and that not every hub has checked yet. The newest comes first. */
        public List<LogHistory.Epoch> uncheckedStarts() {
            return log.epochs().reversed().stream()
                    .takeWhile(epoch -> epoch.id() != checkedEpoch)
                    .filter(LogHistory.Epoch::mayFollowLoss)
                    .toList();
        }

        /** Whether one of the unchecked starts may have caused that loss. */
        public boolean awaitsCheckOf(FleetSite.DataLoss loss) {
            LogHistory.Epoch afterLoss = loss.log().newest();
            return uncheckedStarts().stream()
                    .anyMatch(epoch -> epoch.afterPosition() <= afterLoss.afterPosition()
                            && epoch.sealedBefore() <= afterLoss.sealedBefore());
        }
    }

    /**
     * How a site was doing when it built a frame.
     *
     * @param position of its latest cut; no report of a chain is older than its first frame's
     * @param cutAgeMillis at most this long before, the site had saved no batch beyond that position
     * @param clock the leader's, which crosses to the nearest second
     * @param silentProducers how many producers with a lease have fallen silent
     * @param sealDigest the log's newest, which was read after the cut
     */
    record Progress(
            long position,
            long cutAgeMillis,
            long sealedBefore,
            long clock,
            long kilobytesPerSecond,
            long backlogKilobytes,
            int silentProducers,
            SealDigest sealDigest) {
        public Progress(
                long position,
                long cutAgeMillis,
                long sealedBefore,
                long clock,
                long kilobytesPerSecond,
                long backlogKilobytes) {
            this(position, cutAgeMillis, sealedBefore, clock, kilobytesPerSecond, backlogKilobytes, 0, SealDigest.NONE);
        }

        public Progress(
                long position,
                long cutAgeMillis,
                long sealedBefore,
                long clock,
                long kilobytesPerSecond,
                long backlogKilobytes,
                int silentProducers) {
            this(
                    position,
                    cutAgeMillis,
                    sealedBefore,
                    clock,
                    kilobytesPerSecond,
                    backlogKilobytes,
                    silentProducers,
                    SealDigest.NONE);
        }

        public Progress with(SealDigest newest) {
            return new Progress(
                    position,
                    cutAgeMillis,
                    sealedBefore,
                    clock,
                    kilobytesPerSecond,
                    backlogKilobytes,
                    silentProducers,
                    newest);
        }
    }

    /**
     * The hub has all frames before {@code next} on its disk.
     *
     * @param gap whether it has since been sent a later one, so that some were lost on the way
     * @param waitedMillis how long ago the last of them reached the hub, which is no delay of the link's
     */
    record Ack(FrameChainId chain, long next, boolean gap, long waitedMillis) implements FrameMessage, ToSite {
        public Ack(FrameChainId chain, long next, boolean gap) {
            this(chain, next, gap, 0);
        }
    }

    /** The hub cannot follow that chain, and needs a new one. */
    record Lost(FrameChainId chain) implements FrameMessage, ToSite {}

    /**
     * The site has found that the hub cannot follow that chain. The other hub can, so the site goes on with it until this one
     * has room for a new chain, and says {@link Lost}.
     */
    record RenewalOffer(FrameChainId chain) implements FrameMessage {}

    /**
     * A hub sends this at a chain's first frame, if the site's log lacks what a hub has heard, or {@linkplain Origin#awaitsCheckOf did}.
     *
     * @param sealedBefore how far the lost history had sealed, so that answers up to there can be final. It is the greatest long
     *     if the hub cannot tell.
     */
    record LogWentBack(long sealedBefore) implements FrameMessage {}

    /**
     * A hub sends this before {@link LogWentBack} if it refuses the chain for that loss.
     *
     * @param from the log may lack records that were booked from this time on
     */
    record LogLacksRecords(long from) implements FrameMessage {}

    /**
     * What a hub has found out from the witnesses of a site's log, while the other hub has yet to check a start of it.
     *
     * @param epoch the id of that start
     * @param finalsEndBy no final of a later window rests on a history that the start has lost, or ever will
     * @param sealedBefore how far two witnesses hold marks that are not known to be of the present history. One alone may be lying.
     */
    record StartWitnessed(long epoch, long finalsEndBy, long sealedBefore) implements FrameMessage {
        public static final StartWitnessed NONE = new StartWitnessed(0, 0, 0);

        public void write(ByteWriter out) {
            out.fixed(epoch).varint(finalsEndBy).varint(sealedBefore);
        }

        public static StartWitnessed read(ByteReader in) {
            return new StartWitnessed(in.fixed(), in.varint(), in.varint());
        }
    }
}
