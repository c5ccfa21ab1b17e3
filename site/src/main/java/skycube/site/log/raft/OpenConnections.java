package skycube.site.log.raft;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;

/**
 * The connections that a gRPC server has accepted, so that they end with it. gRPC's own shutdown can miss one whose
 * handshake is just ending, and then waits for as long as the peer keeps it open. Safe for any thread.
 */
final class OpenConnections {
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    void add(Channel channel) {
        channels.add(channel);
        channel.closeFuture().addListener(_ -> channels.remove(channel));
        if (isClosed) {
            closeSocket(channel);
        }
    }

    /** Also closes those that are added later. */
    void closeAll() {
        isClosed = true;
        channels.forEach(OpenConnections::closeSocket);
    }

    /** It passes by TLS and HTTP/2, which would wait for the peer. */
    private static void closeSocket(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.pipeline().firstContext() instanceof ChannelHandlerContext nearestToSocket) {
                nearestToSocket.close();
            }
        });
    }
}
