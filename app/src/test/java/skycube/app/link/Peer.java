package skycube.app.link;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import skycube.app.NodeSetup;
import skycube.app.security.Identity;
import skycube.cube.Now;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;

/** A link loop whose endpoint only notes what it is told. */
final class Peer implements Endpoint, AutoCloseable {
    /** @param message null for a close */
    record Heard(Connection connection, byte[] message) {}

    /** The endpoint fails on this message. */
    static final byte[] FATAL = {6, 6, 6, 6};

    final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final LinkLoop loop = new LinkLoop(failure::complete);
    final AtomicInteger polls = new AtomicInteger();
    private final NodeSetup node;
    private LinkListener listener;

    Peer(NodeSetup node) {
        this.node = node;
        if (node.identity().role() == Identity.Role.HUB) {
            listener = new LinkListener(
                    loop,
                    node.topology().hub(node.name()).link(),
                    node.linkTls(() -> Fleet.draft(node.topology().layout(), 1)));
        }
        loop.start(this);
    }

    Connection dial(String hub, byte[]... messages) {
        Connection connection = loop.submit(_ -> node.dialer(loop).dial(hub)).join();
        send(connection, messages);
        return connection;
    }

    void send(Connection connection, byte[]... messages) {
        onLoop(() -> Stream.of(messages).forEach(connection::send));
    }

    void onLoop(Runnable call) {
        loop.submit(_ -> {
                    call.run();
                    return true;
                })
                .join();
    }

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {
        if (Arrays.equals(message, FATAL)) {
            throw new IllegalStateException("a bug in a handler");
        }
        heard.add(new Heard(from, message));
    }

    @Override
    public void onClose(Connection connection, Now now) {
        heard.add(new Heard(connection, null));
    }

    @Override
    public void poll(Now now) {
        polls.incrementAndGet();
    }

    @Override
    public void close() throws IOException {
        loop.close();
        if (listener != null) {
            listener.close();
        }
    }
}
