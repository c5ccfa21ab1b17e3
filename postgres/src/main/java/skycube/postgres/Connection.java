package skycube.postgres;

import java.io.BufferedInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import skycube.postgres.protocol.ReplyWriter;
import skycube.postgres.protocol.Request;
import skycube.postgres.protocol.RequestReader;
import skycube.postgres.protocol.SqlState;

/**
 * One client's socket, and how long the client may keep it waiting. Its own thread reads and writes. Any thread may cancel its
 * statement or close it.
 */
final class Connection implements AutoCloseable {
    private static final long NEVER = Long.MAX_VALUE;

    private final Socket socket;
    private final PostgresServer.Limits limits;
    private final long openedNanos = System.nanoTime();
    private Socket channel;
    /** It has no buffer until the login, so that nothing which was sent before TLS can be taken for sent within it. */
    private RequestReader in;

    private ReplyWriter out;
    private boolean isLoggedIn;
    /** In milliseconds since it was opened. */
    private volatile long deadline;

    private volatile boolean isCancelled;
    private volatile BooleanSupplier isTokenValid = () -> true;
    /** When its token was last found valid. Only the thread that looks for overdue connections touches it. */
    private long validAt;

    Connection(Socket socket, PostgresServer.Limits limits) throws IOException {
        this.socket = socket;
        this.limits = limits;
        deadline = limits.loginMillis();
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        channel = socket;
        in = new RequestReader(socket.getInputStream());
        out = new ReplyWriter(new TimedOutput(socket.getOutputStream()));
    }

    InetAddress address() {
        return socket.getInetAddress();
    }

    RequestReader in() {
        return in;
    }

    ReplyWriter out() {
        return out;
    }

    boolean isEncrypted() {
        return channel instanceof SSLSocket;
    }

    void encrypt(SSLContext tls) throws IOException {
        channel = tls.getSocketFactory().createSocket(socket, null, true);
        in = new RequestReader(channel.getInputStream());
        out = new ReplyWriter(new TimedOutput(channel.getOutputStream()));
    }

    void onLogin(BooleanSupplier tokenTest) throws IOException {
        isTokenValid = tokenTest;
        isLoggedIn = true;
        deadline = NEVER;
        in = new RequestReader(new BufferedInputStream(channel.getInputStream()));
    }

    /** A request to cancel that comes while the session waits for a message is about a statement that has ended. */
    Request next() throws IOException {
        deadline = age() + limits.idleMillis();
        Request request = in.next();
        deadline = NEVER;
        isCancelled = false;
        return request;
    }

    /** Returns the test of whether a statement that begins now is still wanted. */
    BooleanSupplier beginWork(long maxMillis) {
        long began = age();
        return () -> isCancelled || socket.isClosed() || age() - began > maxMillis;
    }

    void requireNoCancel() {
        if (isCancelled) {
            throw SqlState.QUERY_CANCELED.error("the statement was cancelled by the client");
        }
    }

    void cancel() {
        isCancelled = true;
    }

    boolean isOverdue() {
        long age = age();
        validAt = isTokenValid.getAsBoolean() ? age : validAt;
        return age > deadline || age - validAt > limits.revokedMillis();
    }

    /** It closes the socket below TLS, which never waits for the client. */
    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException _) {
            // The socket is gone all the same.
        }
    }

    private long age() {
        return (System.nanoTime() - openedNanos) / 1_000_000;
    }

    /** Gives a client a time limit for taking each piece of a reply. */
    private final class TimedOutput extends FilterOutputStream {
        TimedOutput(OutputStream out) {
            super(out);
        }

        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
            deadline = isLoggedIn ? age() + limits.writeMillis() : deadline;
            super.out.write(bytes, from, length);
            deadline = isLoggedIn ? NEVER : deadline;
        }
    }
}
