package skycube.site;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.Booked;
import skycube.wire.LogHistory;

/**
 * One node's handle on the site's replicated log, which is the only truth. Each batch and each seal has a position of
 * its own. Safe for any thread.
 */
public interface SiteLog extends ControlLog, AutoCloseable {
    /** Hears of committed entries, in order, one at a time, after {@link Records} has them. Blocking slows the log. */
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

        void onBatch(Booked batch);

        void onSeal(long position, long sealedBefore);

        /** Comes with each reset and each change, and before the seal that it marks. */
        default void onSilence(Silence silence) {}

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
    record Rejection(int line, String error) {}

    /**
     * All that decides a body's rejected lines, apart from the body itself and the schema.
     *
     * @param clockMillis the site's time, by which a line was too old or too far ahead
     * @param format the ordinal of the body's {@code Format}
     */
    record ParseContext(long clockMillis, int format) {
        public static final ParseContext UNKNOWN = new ParseContext(0, 0);
    }

    /** @param rejected the first hundred */
    record Submission(
            @Nullable Sender sender, Batch batch, List<Rejection> rejected, int rejectedCount, ParseContext context) {
        /** For a batch that was not parsed from a body. */
        public Submission(@Nullable Sender sender, Batch batch, List<Rejection> rejected, int rejectedCount) {
            this(sender, batch, rejected, rejectedCount, ParseContext.UNKNOWN);
        }
    }

    sealed interface Outcome {}

    /**
     * The batch is fsynced on two nodes.
     *
     * @param uncounted how many of the saved records were booked outside the site's time in service. The log leaves it 0.
     * @param parseAgainIn null unless the batch was saved before and the log has dropped its {@code rejected}. Parsing
     *     the body in this context gives that list again.
     */
    record Receipt(
            long position,
            int saved,
            int late,
            int uncounted,
            long sealedBefore,
            List<Rejection> rejected,
            int rejectedCount,
            @Nullable ParseContext parseAgainIn)
            implements Outcome {
        public Receipt(
                long position, int saved, int late, long sealedBefore, List<Rejection> rejected, int rejectedCount) {
            this(position, saved, late, 0, sealedBefore, rejected, rejectedCount, null);
        }

        public Receipt withRejected(List<Rejection> lines) {
            return new Receipt(position, saved, late, uncounted, sealedBefore, lines, rejectedCount, null);
        }

        public Receipt withUncounted(int records) {
            return new Receipt(position, saved, late, records, sealedBefore, rejected, rejectedCount, parseAgainIn);
        }

        public Receipt withoutRejected(ParseContext context) {
            return new Receipt(position, saved, late, uncounted, sealedBefore, List.of(), rejectedCount, context);
        }
    }

    record Conflict(long newestSequence) implements Outcome {}

    /** The batch may or may not be saved. */
    record Refusal(Trouble trouble, String detail) implements Outcome {}

    enum Trouble {
        OVERLOADED,
        UNAVAILABLE,
        DISK_FULL,
        /** The batch is surely not saved, and sending it again does not help. */
        WRITTEN_OFF
    }

    enum Role {
        LEADER,
        FOLLOWER,
        NOT_SERVING
    }

    /** @param detail why the node is not serving, and what it waits for */
    record Health(Role role, String detail) {}

    /** A batch that is still being read or parsed. Close it once it has an outcome, or will have none. */
    interface Expected extends AutoCloseable {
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

    Records records();

    @Override
    void close();
}
