package skycube.site;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.PositionedBatch;
import skycube.wire.LogHistory;

/**
 * One node's handle on the site's replicated log, which is the only truth. Each batch and each seal has a position of
 * its own. Safe for any thread.
 */
public interface SiteLog extends CatalogAndVoteLog, AutoCloseable {
    /** Hears of committed entries, in order, one at a time, after {@link CommittedRecords} has them. Blocking slows the log. */
    interface Listener {
        /**
         * Comes first, once the node has caught up, and again whenever the state was replaced: forget what was heard,
         * and go on from here.
         */
        void onReset(long position, long sealedBefore);

        /**
         * Whatever was stored about time from here on may come from entries that the site has given up, and must go. It
         * may come before {@link #onReset}.
         */
        default void discardFrom(long sealedBefore) {}

        void onBatch(PositionedBatch batch);

        void onSeal(long position, long sealedBefore);

        /** Comes with each reset and each change, and before the seal that it marks. */
        default void onSilence(SilentProducers silence) {}

        /** How long ago it heard of the oldest entry that it has not begun to work on. Any thread may ask, and it never waits. */
        default long backlogMillis() {
            return 0;
        }
    }

    /** Who sent a batch, for exactly-once. {@code bodyHash} tells a retry from another body under the same number. */
    record Sender(String producer, long sequence, long bodyHash) {
        public static final String MARK_PREFIX = "skycube-mark:";

        /** Whether an empty batch from this sender sets or asks for a mark, which is a name that the site remembers. */
        public boolean isMark() {
            return producer.startsWith(MARK_PREFIX);
        }
    }

    /** A line that was not saved, numbered from 1. */
    record Rejection(int line, String error) {
        /** A receipt explains only so many. */
        public static final int MAX_LISTED = 100;
    }

    /** The lines from the first to the last, numbered from 1, of which each is rejected or blank. */
    record LineRange(int first, int last) {}

    /**
     * All that decides a body's rejected lines, apart from the body itself.
     *
     * @param clockMillis the site's time, by which a line was too old or too far ahead
     * @param format the ordinal of the body's {@code Format}
     * @param gainedFields how many fields the site kept beyond those that its log began with
     */
    record ParseContext(long clockMillis, int format, int gainedFields) {
        public static final ParseContext UNKNOWN = new ParseContext(0, 0);

        public ParseContext(long clockMillis, int format) {
            this(clockMillis, format, 0);
        }
    }

    /**
     * One request of a producer without a name, by which a retry is told from another batch with an equal body.
     *
     * @param id unique within the site, and never 0
     * @param digest of the body, the token and the producer's address
     * @param differsThrough it is no retry of the equal bodies that were saved up to this position
     * @param repeats the id of the failed attempt that it repeats, or 0
     */
    record Attempt(long id, long digest, long differsThrough, long repeats) {
        /** A sender may try all through an outage, in which the log hears nothing of that. */
        public static final long RETRY_WITHIN_MILLIS = 24 * 3_600_000;
    }

    /**
     * @param rejected the first hundred
     * @param renewal of the sender's lease, which takes effect together with the batch
     * @param attempt only a batch without a sender has one
     */
    record Submission(
            @Nullable Sender sender,
            Batch batch,
            List<Rejection> rejected,
            int rejectedCount,
            ParseContext context,
            LeaseRequest.@Nullable Renew renewal,
            @Nullable Attempt attempt) {
        public Submission(
                @Nullable Sender sender,
                Batch batch,
                List<Rejection> rejected,
                int rejectedCount,
                ParseContext context) {
            this(sender, batch, rejected, rejectedCount, context, null, null);
        }

        /** For a batch that was not parsed from a body. */
        public Submission(@Nullable Sender sender, Batch batch, List<Rejection> rejected, int rejectedCount) {
            this(sender, batch, rejected, rejectedCount, ParseContext.UNKNOWN);
        }

        public Submission withRenewal(LeaseRequest.@Nullable Renew other) {
            return new Submission(sender, batch, rejected, rejectedCount, context, other, attempt);
        }

        public Submission withAttempt(Attempt other) {
            return new Submission(sender, batch, rejected, rejectedCount, context, renewal, other);
        }

        public Submission withBatch(Batch other) {
            return new Submission(sender, other, rejected, rejectedCount, context, renewal, attempt);
        }
    }

    sealed interface Outcome {}

    /**
     * The batch is fsynced on two nodes.
     *
     * @param uncounted how many of the saved records were booked outside the site's time in service. The log leaves it 0.
     * @param parseAgainIn null unless the batch was saved before and the log does not know all its bad lines. Parsing
     *     the body in this context gives that list again.
     * @param rejectedLines where all the bad lines are, if {@code rejected} lists only some. The log leaves it empty.
     */
    record Receipt(
            long position,
            int saved,
            int late,
            int uncounted,
            long sealedBefore,
            List<Rejection> rejected,
            int rejectedCount,
            @Nullable ParseContext parseAgainIn,
            List<LineRange> rejectedLines)
            implements Outcome {
        public Receipt(
                long position, int saved, int late, long sealedBefore, List<Rejection> rejected, int rejectedCount) {
            this(position, saved, late, 0, sealedBefore, rejected, rejectedCount, null, List.of());
        }

        public Receipt withRejected(List<Rejection> lines) {
            return withRejected(lines, List.of());
        }

        public Receipt withRejected(List<Rejection> lines, List<LineRange> all) {
            return new Receipt(position, saved, late, uncounted, sealedBefore, lines, rejectedCount, null, all);
        }

        public Receipt withUncounted(int records) {
            return new Receipt(
                    position, saved, late, records, sealedBefore, rejected, rejectedCount, parseAgainIn, rejectedLines);
        }

        public Receipt withoutRejected(ParseContext context) {
            return new Receipt(
                    position, saved, late, uncounted, sealedBefore, List.of(), rejectedCount, context, List.of());
        }
    }

    /**
     * @param ofSameNumber the receipt of the other body that was saved under this number. It is null for an older number.
     *     The intake replaces its bad lines by those that the present body would have had.
     */
    record Conflict(long newestSequence, @Nullable Receipt ofSameNumber) implements Outcome {
        public Conflict(long newestSequence) {
            this(newestSequence, null);
        }
    }

    /**
     * The batch is not saved, since it may be a retry of one of those attempts, each of which saved an identical body.
     *
     * @param newestPosition of those bodies
     */
    record EqualBodies(List<Long> attempts, long newestPosition) implements Outcome {}

    /**
     * A {@link LeaseRequest} is fsynced on two nodes.
     *
     * @param lease null if the producer has none now
     * @param isKnown whether it has one, or has lately had one
     */
    record LeaseReceipt(@Nullable Lease lease, boolean isKnown, long sealedBefore) implements Outcome {}

    /** The batch may or may not be saved. */
    record Refusal(Trouble trouble, String detail) implements Outcome {
        /** The body was parsed by a schema or a time in service that the log has left behind. This try has saved nothing. */
        public static final Refusal OUTDATED = new Refusal(
                Trouble.UNAVAILABLE, "this node has yet to hear of a change at the site; send the batch again");
    }

    enum Trouble {
        OVERLOADED,
        UNAVAILABLE,
        DISK_FULL,
        /** After this and the next two, the batch is surely not saved, since no answer would count it. */
        WRITTEN_OFF,
        RETIRED,
        NOT_YET_IN_SERVICE;

        /** Whether it is a failure of the site, after which the same batch is to be saved as if nothing had happened. */
        public boolean isPassing() {
            return this == OVERLOADED || this == UNAVAILABLE || this == DISK_FULL;
        }
    }

    enum Role {
        LEADER,
        FOLLOWER,
        NOT_SERVING
    }

    /**
     * @param detail why the node is not serving, and what it waits for
     * @param isElecting whether the node's leader has gone, and it hears another node with which it can elect the next
     */
    record Health(Role role, String detail, boolean isElecting) {
        public Health(Role role, String detail) {
            this(role, detail, false);
        }
    }

    /** A batch that is still being read or parsed. Close it once it has an outcome, or will have none. */
    interface Expected extends AutoCloseable {
        /** The site has asked for the batch again, so its hold on the seal lasts the full 15 s, also once it is closed. */
        void onPutOff();

        @Override
        void close();
    }

    /** A request has arrived. For up to 15 s, no seal makes its records later than they are now. */
    Expected expect();

    /** Works at any node. Always completes normally, within a few seconds and two more for each megabyte. */
    CompletableFuture<Outcome> append(Submission submission);

    Health health();

    /**
     * The term, while this node leads, has begun its epoch, and its listener has heard all that earlier terms committed.
     * Cheap.
     */
    OptionalLong leadingTerm();

    /** While this node leads: for how long another may have been saving batches without its knowing. Usually 0. Cheap. */
    long leadDoubtMillis();

    /** It lists each epoch before the listener hears of a position in it. Cheap, and the same object until it changes. */
    LogHistory history();

    /** The site's time: the median of its nodes' clocks, or of two the earlier. Cheap. */
    long clockMillis();

    CommittedRecords records();

    @Override
    void close();
}
