package skycube.site.log.port;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Messages that wait for one thread to write them, so that whoever adds one never waits for the other node. Its users bound it. */
final class SendQueue {
    private static final int MAX_BYTES_AT_ONCE = 1 << 20;

    private final Deque<NodeMessage> waiting = new ArrayDeque<>();
    private boolean isClosed;

    synchronized void add(NodeMessage message) {
        waiting.add(message);
        notifyAll();
    }

    /** Takes the message back, unless it is being written already. */
    synchronized void remove(NodeMessage message) {
        waiting.remove(message);
    }

    synchronized void close() {
        isClosed = true;
        notifyAll();
    }

    /** Writes until the queue is closed or a write fails, and then closes the socket, which tells its reader. */
    void startWritingTo(PeerSocket socket) {
        Thread.ofPlatform().daemon().name("log-writer").start(() -> {
            try (socket) {
                for (List<NodeMessage> next; !(next = take()).isEmpty(); ) {
                    socket.write(next);
                }
            } catch (IOException | InterruptedException _) {
                // The reader reports the end of the connection.
            }
        });
    }

    private synchronized List<NodeMessage> take() throws InterruptedException {
        while (waiting.isEmpty() && !isClosed) {
            wait();
        }
        var taken = new ArrayList<NodeMessage>();
        for (long bytes = 0; !isClosed && !waiting.isEmpty() && bytes < MAX_BYTES_AT_ONCE; ) {
            taken.add(waiting.remove());
            bytes += taken.getLast().payload().length;
        }
        return taken;
    }
}
