package skycube.site.log.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.FailedAtPeerException;
import skycube.site.log.port.NodeMessage;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.PeerSocket;

/** Sends Raft's requests to one other node, each on its caller's thread and on a connection that no other uses meanwhile. */
final class RaftCaller {
    private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(3);

    private final PeerDialer dialer;
    private final Set<PeerSocket> open = ConcurrentHashMap.newKeySet();
    private final Deque<PeerSocket> idle = new ConcurrentLinkedDeque<>();
    private volatile boolean isClosed;

    RaftCaller(PeerDialer dialer) {
        this.dialer = dialer;
    }

    /**
     * The request may arrive twice, which Raft allows.
     *
     * @throws SocketTimeoutException if the node has been silent for the patience
     */
    byte[] call(int kind, MessageLite request, Duration patience) throws IOException {
        var message = new NodeMessage(kind, request.toByteArray());
        if (idle.pollFirst() instanceof PeerSocket used) {
            try {
                return exchange(used, false, message, patience).result();
            } catch (SocketTimeoutException | FailedAtPeerException e) {
                throw e;
            } catch (IOException _) {
                // The node has restarted since the connection was last used. A vote must not be lost for that.
            }
        }
        return exchange(new PeerSocket(), true, message, patience).result();
    }

    /** Fails the calls that are under way. One whose thread was interrupted before does not try again. */
    void disconnect() {
        open.forEach(PeerSocket::close);
    }

    void close() {
        isClosed = true;
        disconnect();
    }

    private NodeMessage exchange(PeerSocket socket, boolean isNew, NodeMessage request, Duration patience)
            throws IOException {
        open.add(socket);
        try {
            if (isClosed || Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("the request is no longer wanted");
            }
            if (isNew) {
                dialer.connect(socket, ConnectionPurpose.RAFT, CONNECT_PATIENCE);
            }
            socket.limitSilence(patience);
            socket.write(request);
            NodeMessage reply = socket.read();
            idle.addFirst(socket);
            return reply;
        } catch (IOException e) {
            open.remove(socket);
            socket.close(); // A late reply must never pass for that to the next request.
            throw e;
        }
    }
}
