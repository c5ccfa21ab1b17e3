package skycube.hub.links;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Has the sites' frames decoded in the background, a batch from each site in turn. A frame of a flood's names takes most of a
 * second, and neither the other sites' frames nor the hub's answers wait for that.
 */
final class DecodeQueue {
    /** A turn begins on no more than about this much, so that a burst of frames does not keep the hub from its readers. */
    private static final int BYTES_IN_TURN = 800_000;

    /** It bounds the heap that decoded frames take until they are applied. */
    private static final int BYTES_IN_HAND = 3 * BYTES_IN_TURN;

    private final Executor decoders;
    private final Deque<SiteReceiver> waiting = new ArrayDeque<>();
    private final List<SiteReceiver> inHand = new ArrayList<>();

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
                                || receiver.decoding(decoders).isDone());
    }

    /** Takes out the receivers whose next batch is decoded. The caller adds them again once it has taken those frames. */
    List<SiteReceiver> takeDecoded() {
        beginSome();
        List<SiteReceiver> decoded = inHand.stream()
                .filter(receiver -> receiver.decoding(decoders).isDone())
                .toList();
        inHand.removeAll(decoded);
        return decoded;
    }

    private void beginSome() {
        waiting.removeIf(receiver -> !receiver.hasFrames());
        inHand.removeIf(receiver -> !receiver.hasFrames());
        long room = room();
        long begunBytes = 0;
        for (var receivers = waiting.iterator(); receivers.hasNext() && begunBytes < BYTES_IN_TURN; ) {
            SiteReceiver receiver = receivers.next();
            if (begunBytes < room || hasSmallBatch(receiver)) {
                receivers.remove();
                inHand.add(receiver);
                begunBytes += receiver.nextBatchBytes();
            }
        }
    }

    /** It does not wait for large ones to leave room. Each site has only one in hand. */
    private static boolean hasSmallBatch(SiteReceiver receiver) {
        return receiver.hasFrames() && receiver.nextBatchBytes() <= FrameInbox.SMALL_BYTES;
    }

    private long room() {
        return BYTES_IN_HAND
                - inHand.stream()
                        .filter(SiteReceiver::hasFrames)
                        .mapToLong(SiteReceiver::nextBatchBytes)
                        .sum();
    }
}
