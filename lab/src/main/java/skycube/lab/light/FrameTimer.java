package skycube.lab.light;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import skycube.cube.Now;
import skycube.site.uplink.Uplink;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.MessageCodec;

/** Takes one light site's {@link FrameTimes}. Any thread may call it. */
final class FrameTimer {
    private static final byte ACK_TAG = MessageCodec.encode(new Ack(FrameChainId.NONE, 0, false))[0];

    private record Sent(long number, Progress progress, long millis, long behindMillis) {}

    private final Deque<Sent> unacknowledged = new ArrayDeque<>();
    private final List<FrameTimes> times = new ArrayList<>();
    private long framesInChain;
    private long newestPosition;

    synchronized void onSent(long number, Progress progress, long behindMillis) {
        if (number == 0) {
            unacknowledged.clear();
            newestPosition = times.isEmpty() ? 0 : times.getLast().position();
        }
        framesInChain = number + 1;
        if (progress.position() > newestPosition) {
            newestPosition = progress.position();
            unacknowledged.add(new Sent(number, progress, System.currentTimeMillis(), behindMillis));
        }
    }

    synchronized List<FrameTimes> times() {
        return List.copyOf(times);
    }

    /** The same uplink, with this timer reading its acknowledgements. */
    Endpoint watching(Uplink uplink) {
        return new Endpoint() {
            @Override
            public void onMessage(Connection from, byte[] message, Now now) {
                if (message[0] == ACK_TAG) {
                    onAck((Ack) MessageCodec.decode(message), now);
                }
                uplink.onMessage(from, message, now);
            }

            @Override
            public void onClose(Connection connection, Now now) {
                uplink.onClose(connection, now);
            }

            @Override
            public void poll(Now now) {
                uplink.poll(now);
            }

            @Override
            public boolean discardOrders(Now now) {
                return uplink.discardOrders(now);
            }
        };
    }

    /** One that goes beyond the frames of the present chain is about an earlier chain. */
    private synchronized void onAck(Ack ack, Now now) {
        while (ack.next() <= framesInChain
                && unacknowledged.peek() instanceof Sent sent
                && sent.number() < ack.next()) {
            unacknowledged.remove();
            times.add(new FrameTimes(
                    sent.progress().position(),
                    sent.progress().sealedBefore(),
                    sent.millis(),
                    sent.behindMillis(),
                    now.wall(),
                    ack.waitedMillis()));
        }
    }
}
