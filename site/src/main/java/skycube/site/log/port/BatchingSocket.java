package skycube.site.log.port;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;

/**
 * The TCP socket under TLS. By itself TLS makes one system call to write each 16 kB and two to read them, and wakes the other end
 * as often. This socket moves several of its records at once.
 */
final class BatchingSocket extends Socket {
    private static final int BUFFER_BYTES = 128 << 10;

    private final Input input = new Input();
    private final Output output = new Output();

    BatchingSocket() {
        super(Proxy.NO_PROXY);
    }

    /** Call it before the handshake. */
    void onConnected() throws IOException {
        setTcpNoDelay(true);
        setKeepAlive(true);
        input.readFrom(super.getInputStream());
        output.target = super.getOutputStream();
    }

    /** Call it after the handshake, so that a stranger gets no buffers. */
    void onTrusted() throws IOException {
        input.readFrom(new BufferedInputStream(super.getInputStream(), BUFFER_BYTES));
        output.target = new BufferedOutputStream(super.getOutputStream(), BUFFER_BYTES);
    }

    /** Until {@link #endBatch}, bytes leave only when the buffer is full. */
    void beginBatch() {
        output.isBatching = true;
    }

    void endBatch() throws IOException {
        output.isBatching = false;
        output.flush();
    }

    @Override
    public InputStream getInputStream() {
        return input;
    }

    @Override
    public OutputStream getOutputStream() {
        return output;
    }

    private static final class Input extends FilterInputStream {
        Input() {
            super(InputStream.nullInputStream());
        }

        void readFrom(InputStream source) {
            in = source;
        }
    }

    private static final class Output extends OutputStream {
        volatile OutputStream target = OutputStream.nullOutputStream();
        volatile boolean isBatching;

        @Override
        public void write(int oneByte) throws IOException {
            target.write(oneByte);
        }

        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
            target.write(bytes, from, length);
        }

        @Override
        public void flush() throws IOException {
            if (!isBatching) {
                target.flush();
            }
        }
    }
}
