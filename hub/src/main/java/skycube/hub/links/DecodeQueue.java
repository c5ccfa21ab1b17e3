package skycube.hub.links;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import skycube.cube.Now;

/**
 * Has the sites' frames decoded in the background, a batch from each site in turn. A frame of a flood's names takes most of a
 * second, and neither the other sites' frames nor the hub's answers wait for that.
 */
final class DecodeQueue {
    /** A turn begins on no more than about this much, so that a burst of frames does not keep the hub from its readers. */
    private static final int BYTES_IN_TURN = 800_000;

    /** Small batches are mostly known keys, which are quick, and hundreds of sites send them in the same moment. */
    private static final int SMALL_DIVISOR = 4;

    /** It bounds the heap that large batches take until they are applied. */
    private static final int BYTES_IN_HAND = 3 * BYTES_IN_TURN;

    /** After taking this many reports, it lets decoded frames gather for a millisecond. */
    private static final int REPORTS_PER_MILLI = 8;

    private static final long LONGEST_GATHERING_MILLIS = 200;

    /** A shorter wait would last until the hub's next turn all the same. */
    private static final long SHORTEST_GATHERING_MILLIS = 50;

    private final Executor decoders;
    private final Set<SiteReceiver> waiting = new LinkedHashSet<>();
    private final Set<SiteReceiver> inHand = new LinkedHashSet<>();
    private long gathersUntil = Now.LONG_AGO;
    private boolean isGathering;

    DecodeQueue(Executor decoders) {
        this.decoders = decoders;
    }

    void addIfItHasFrames(SiteReceiver receiver) {
        if (receiver.hasFrames() && !waiting.contains(receiver) && !inHand.contains(receiver)) {
            waiting.add(receiver);
        }
    }

    boolean isEmpty() {
        return waiting.isEmpty() && inHand.isEmpty();
    }

    /** Whether {@link #takeDecoded} would get anywhere now, rather than only once some decoding has ended. */
    boolean hasWork() {
        return (!waiting.isEmpty() && (room() > 0 || waiting.stream().anyMatch(DecodeQueue::hasSmallBatch)))
                || inHand.stream()
                        .anyMatch(receiver -> !receiver.hasFrames()
                                || (receiver.decoding(decoders).isDone() && !isGathering));
    }

    /** Takes out the receivers whose next batch is decoded. Call {@link #onTaken} once those frames are taken. */
    List<SiteReceiver> takeDecoded(Now now) {
        beginSome();
        isGathering = now.elapsed() < gathersUntil && bytesInHand(_ -> true) < BYTES_IN_TURN;
        List<SiteReceiver> decoded = inHand.stream()
                .filter(receiver -> receiver.decoding(decoders).isDone() && !isGathering)
                .toList();
        decoded.forEach(inHand::remove);
        return decoded;
    }

    /** Takes back those receivers, and begins on their next batches at once. They would otherwise miss every other turn of a busy hub. */
    void onTaken(List<SiteReceiver> receivers) {
        receivers.forEach(this::addIfItHasFrames);
        if (!receivers.isEmpty()) {
            beginSome();
            inHand.forEach(receiver -> receiver.decoding(decoders));
        }
    }

    /**
     * Much of a commit's work is for each view and window, however many sites share it. So after a commit of many reports, the next
     * waits a moment for more sites' frames, unless it has a turn's worth.
     */
    void onCommitted(long reports, Now now) {
        long millis = Math.min(LONGEST_GATHERING_MILLIS, reports / REPORTS_PER_MILLI);
        gathersUntil = millis < SHORTEST_GATHERING_MILLIS ? gathersUntil : now.elapsed() + millis;
    }

    private void beginSome() {
        waiting.removeIf(receiver -> !receiver.hasFrames());
        inHand.removeIf(receiver -> !receiver.hasFrames());
        long room = room();
        long begunBytes = 0;
        for (var receivers = waiting.iterator(); receivers.hasNext() && begunBytes < BYTES_IN_TURN; ) {
            SiteReceiver receiver = receivers.next();
            if (room > 0 || hasSmallBatch(receiver)) {
                receivers.remove();
                inHand.add(receiver);
                room -= hasSmallBatch(receiver) ? 0 : receiver.nextBatchBytes();
                begunBytes += receiver.nextBatchBytes() / (hasSmallBatch(receiver) ? SMALL_DIVISOR : 1);
            }
        }
    }

    /** It does not wait for large ones to leave room. Each site has only one in hand. */
    private static boolean hasSmallBatch(SiteReceiver receiver) {
        return receiver.hasFrames() && receiver.nextBatchBytes() <= FrameInbox.SMALL_BYTES;
    }

    /** For large batches. They may have as much more as the small ones have, or hundreds of those would starve the largest sites. */
    private long room() {
        return BYTES_IN_HAND
                + bytesInHand(DecodeQueue::hasSmallBatch)
                - bytesInHand(receiver -> !hasSmallBatch(receiver));
    }

    private long bytesInHand(Predicate<SiteReceiver> kind) {
        return inHand.stream()
                .filter(SiteReceiver::hasFrames)
                .filter(kind)
                .mapToLong(SiteReceiver::nextBatchBytes)
                .sum();
    }
}
