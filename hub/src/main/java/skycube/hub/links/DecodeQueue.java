package skycube.hub.links;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Has the sites' frames decoded in the background, one from each site in turn. A frame of a flood's names takes most of a
 * second, and neither the other sites' frames nor the hub's answers wait for that.
 */
final class DecodeQueue {
    /** A turn begins on no more than about this much, so that a burst of frames does not keep the hub from its readers. */
    private static final int BYTES_IN_TURN = 800_000;

    /** It bounds the heap that decoded frames take until they are applied. */
    private static final int BYTES_IN_HAND = 3 * BYTES_IN_TURN;

    /** A turn waits this long for the frames in hand, so that the usual ones are applied at once and synced together. */
    private static final long WAIT_MILLIS = 25;

    private final Executor decoders;
    private final Deque<SiteLine> waiting = new ArrayDeque<>();
    private final List<SiteLine> inHand = new ArrayList<>();

    DecodeQueue(Executor decoders) {
        this.decoders = decoders;
    }

    void addIfItHasFrames(SiteLine line) {
        if (line.hasFrames() && !waiting.contains(line) && !inHand.contains(line)) {
            waiting.add(line);
        }
    }

    boolean isEmpty() {
        return waiting.isEmpty() && inHand.isEmpty();
    }

    /** Takes out the lines whose next frame is decoded. The caller adds them again once it has taken those frames. */
    List<SiteLine> takeDecoded() {
        beginSome();
        awaitBriefly();
        List<SiteLine> decoded =
                inHand.stream().filter(line -> line.decoding(decoders).isDone()).toList();
        inHand.removeAll(decoded);
        return decoded;
    }

    private void beginSome() {
        waiting.removeIf(line -> !line.hasFrames());
        inHand.removeIf(line -> !line.hasFrames());
        long room = Math.min(
                BYTES_IN_TURN,
                BYTES_IN_HAND
                        - inHand.stream().mapToLong(SiteLine::nextFrameBytes).sum());
        while (room > 0 && !waiting.isEmpty()) {
            inHand.add(waiting.remove());
            room -= inHand.getLast().nextFrameBytes();
        }
    }

    private void awaitBriefly() {
        CompletableFuture<?>[] frames =
                inHand.stream().map(line -> line.decoding(decoders)).toArray(CompletableFuture[]::new);
        // A line deals with its own failure when its frame is taken.
        CompletableFuture.allOf(frames)
                .exceptionally(_ -> null)
                .completeOnTimeout(null, WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
