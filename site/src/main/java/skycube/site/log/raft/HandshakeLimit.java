package skycube.site.log.raft;

import java.net.InetSocketAddress;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcHttp2ConnectionHandler;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalProtocolNegotiators;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandler;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslHandler;
import org.apache.ratis.thirdparty.io.netty.util.AsciiString;
import skycube.wire.ConnectionLimit;

/**
 * gRPC's TLS for the log port, with a bound on the connections that have not yet shown a certificate of this site. Netty
 * gives each of them ten seconds. No connection outlives the server.
 */
final class HandshakeLimit implements ProtocolNegotiator {
    static final int MAX_HANDSHAKES = 128;

    private final ProtocolNegotiator tls;
    private final ConnectionLimit<Channel> handshaking = new ConnectionLimit<>(MAX_HANDSHAKES, Channel::close);
    private final OpenConnections connections = new OpenConnections();

    HandshakeLimit(GrpcTlsConfig settings) {
        tls = InternalProtocolNegotiators.serverTls(GrpcUtil.buildSslContextForServer(settings));
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpc) {
        return new Counter(tls.newHandler(grpc));
    }

    @Override
    public AsciiString scheme() {
        return tls.scheme();
    }

    @Override
    public void close() {
        connections.closeAll();
        tls.close();
    }

    /** Counts one connection against the limit until its handshake has ended, either way. */
    private final class Counter extends ChannelInboundHandlerAdapter {
        private final ChannelHandler handshake;

        Counter(ChannelHandler handshake) {
            this.handshake = handshake;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            connections.add(context.channel());
            context.pipeline().addAfter(context.name(), null, handshake);
        }

        /** gRPC begins the negotiation with an event, on which its own handler installs TLS. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            context.fireUserEventTriggered(event);
            if (context.pipeline().get(SslHandler.class) instanceof SslHandler ssl) {
                Channel channel = context.channel();
                context.pipeline().remove(this);
                String address =
                        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
                handshaking.add(channel, address, 1);
                ssl.handshakeFuture().addListener(_ -> handshaking.remove(channel));
            }
        }
    }
}
