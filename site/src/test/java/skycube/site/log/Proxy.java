package skycube.site.log;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Carries the connections that one node makes to another. While it is cut, nothing passes and nothing is told. */
final class Proxy implements Closeable {
    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile int targetPort;
    private volatile boolean isCut;

    Proxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread.startVirtualThread(this::accept);
    }

    int port() {
        return server.getLocalPort();
    }

    /** This holds for new connections. */
    void redirect(int port) {
        targetPort = port;
    }

    void setCut(boolean cut) {
        isCut = cut;
    }

    void reset() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        isCut = false;
        reset();
    }

    private void accept() {
        while (!server.isClosed()) {
            try {
                join(server.accept());
            } catch (IOException _) {
                // The target is down, which the caller learns from its closed socket; or this proxy was closed.
            }
        }
    }

    private void join(Socket caller) throws IOException {
        Socket target;
        try {
            target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        } catch (IOException e) {
            caller.close();
            throw e;
        }
        Thread.startVirtualThread(() -> pump(caller, target));
        Thread.startVirtualThread(() -> pump(target, caller));
    }

    private void pump(Socket from, Socket to) {
        sockets.add(from);
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[65_536];
            for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                while (isCut) {
                    Thread.sleep(20);
                }
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException | InterruptedException _) {
            // One end has gone, and closing tells the other.
        } finally {
            sockets.remove(from);
        }
    }
}
