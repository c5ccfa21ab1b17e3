package skycube.site.log.raft;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;

/** Mutual TLS 1.3 between a site's nodes. Certificates name nodes, so the address that was dialled is not checked. */
public final class NodeTls {
    private static final String PROTOCOL = "TLSv1.3";

    /** Netty's BoringSSL is fast from the first byte, where the JDK's ciphers are slow until they have been compiled. */
    private static final SslProvider PROVIDER = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;

    /** A fixed window, since gRPC would otherwise measure the link with a ping after every message. */
    private static final int WINDOW_BYTES = 4 << 20;

    /** gRPC logs through java.util.logging, which forgets the level of a logger that nobody holds. */
    private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

    private final X509KeyManager keys;
    private final X509TrustManager trust;

    public NodeTls(X509KeyManager keys, X509TrustManager trust) {
        GRPC_LOG.setLevel(Level.WARNING);
        this.keys = keys;
        this.trust = new AnyAddress(trust);
    }

    /** It connects when it is first used. */
    public ManagedChannel channel(String host, int port, ClientInterceptor... interceptors) {
        try {
            var context = GrpcSslContexts.configure(SslContextBuilder.forClient(), PROVIDER)
                    .protocols(PROTOCOL)
                    .keyManager(keys)
                    .trustManager(trust);
            return NettyChannelBuilder.forAddress(host, port)
                    .proxyDetector(_ -> null)
                    .sslContext(context.build())
                    .flowControlWindow(WINDOW_BYTES)
                    .intercept(interceptors)
                    .disableRetry()
                    .directExecutor()
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It listens once it is started. The service must never block. */
    public Server server(String host, int port, ServerServiceDefinition service) {
        return NettyServerBuilder.forAddress(new InetSocketAddress(host, port))
                .protocolNegotiator(new HandshakeLimit(forRatis()))
                .addService(service)
                .directExecutor()
                .build();
    }

    GrpcTlsConfig forRatis() {
        return GrpcTlsConfig.newBuilder()
                .setKeyManager(keys)
                .setTrustManager(trust)
                .setMutualTls(true)
                .setSslProvider(PROVIDER)
                .setProtocols(PROTOCOL)
                .build();
    }

    private static final class AnyAddress extends X509ExtendedTrustManager {
        private final X509TrustManager trust;

        AnyAddress(X509TrustManager trust) {
            this.trust = trust;
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            trust.checkClientTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            trust.checkClientTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            trust.checkClientTrusted(chain, type);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            trust.checkServerTrusted(chain, type);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            trust.checkServerTrusted(chain, type);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            trust.checkServerTrusted(chain, type);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return trust.getAcceptedIssuers();
        }
    }
}
