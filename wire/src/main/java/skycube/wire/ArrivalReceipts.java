package skycube.wire;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import skycube.wire.SessionMessage.Arrived;
import skycube.wire.SessionMessage.Wait;

/**
 * Tells a site that its frames and pages of tails have crossed the link, however busy the hub's own thread is. Whatever reads a
 * {@link Connection} has one, and any thread may use it.
 *
 * <p>As with TCP's delayed acknowledgements, a receipt goes with the next write, where it costs about seven bytes. It gets a write of its
 * own only when it is {@linkplain #dueAt due}.
 */
public final class ArrivalReceipts {
    /** So many bytes may be all that the sender has room for. */
    private static final int MANY_BYTES = 8_000;

    private static final long MANY_BYTES_DELAY_MILLIS = 100;
    private static final long FEW_BYTES_DELAY_MILLIS = 1_000;

    /** A receipt counts all messages, but has the times of only so many. */
    private static final int MOST_TIMES = 64;

    private final Deque<Moment> untold = new ArrayDeque<>();
    private long untoldBytes;
    private long count;
    private boolean isOn;

    /** Call it once the peer is known to read receipts. Messages are counted from the start of the connection. */
    public synchronized void turnOn() {
        isOn = true;
    }

    public synchronized boolean isOn() {
        return isOn;
    }

    public synchronized void onArrived(byte[] message, Moment at) {
        if (MessageCodec.isOfType(message, FrameMessage.EncodedFrame.class)
                || MessageCodec.isOfType(message, TailMessage.TailPage.class)) {
            count++;
            untoldBytes += message.length;
            untold.add(at);
            if (untold.size() > MOST_TIMES) {
                untold.remove();
            }
        }
    }

    /** The elapsed time at which a receipt should no longer wait for another write, or the greatest long if none is owed. */
    public synchronized long dueAt() {
        return isOn && untold.peek() instanceof Moment first
                ? first.earliest() + (untoldBytes >= MANY_BYTES ? MANY_BYTES_DELAY_MILLIS : FEW_BYTES_DELAY_MILLIS)
                : Long.MAX_VALUE;
    }

    /** The receipt that is owed, if one is. The caller writes it at once. */
    public synchronized Optional<byte[]> take(long elapsed) {
        if (!isOn || untold.isEmpty()) {
            return Optional.empty();
        }
        List<Wait> waits = untold.stream()
                .map(at -> new Wait(Math.max(0, elapsed - at.latest()), at.latest() - at.earliest()))
                .toList();
        untold.clear();
        untoldBytes = 0;
        return Optional.of(MessageCodec.encode(new Arrived(count, waits)));
    }
}
