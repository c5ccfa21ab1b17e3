package skycube.site.log.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/** Connects to one other node's {@link LogPort}. */
public record PeerDialer(NodeTls tls, String node, String host, int port) {
    /**
     * Returns once that node has accepted the connection. Closing the socket ends the wait.
     *
     * @param patience limits each wait for the other end, and then goes on limiting the socket's reads
     * @throws WrongPeerException if another node of the site answers
     */
    public void connect(PeerSocket socket, ConnectionPurpose purpose, Duration patience) throws IOException {
        socket.tcp.connect(new InetSocketAddress(host, port), (int) patience.toMillis());
        socket.limitSilence(patience);
        socket.handshake(tls, true);
        socket.write(new NodeMessage(purpose.ordinal(), node.getBytes(UTF_8)));
        NodeMessage reply = socket.read();
        if (reply.kind() != NodeMessage.DONE) {
            throw new WrongPeerException(reply.text());
        }
    }
}
