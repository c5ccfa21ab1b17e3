package skycube.site.log.port;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLSocket;

/** One end of a connection between two nodes. One thread may read, another write, and any close it, which wakes both. */
public final class PeerSocket implements Closeable {
    /** A forwarded batch travels whole, and 16 MiB of lines may hardly compress. */
    private static final int MAX_PAYLOAD_BYTES = 24 << 20;

    private static final int HEAD_BYTES = 9;
    /** So much of a payload shares a TLS record with the head. The rest is not copied. */
    private static final int LEAD_BYTES = 1 << 10;

    final BatchingSocket tcp = new BatchingSocket();
    private InputStream in = InputStream.nullInputStream();
    private OutputStream out = OutputStream.nullOutputStream();

    void handshake(NodeTls tls, boolean isDialler) throws IOException {
        tcp.onConnected();
        SSLSocket secured = tls.handshake(tcp, isDialler);
        tcp.onTrusted();
        in = secured.getInputStream();
        out = secured.getOutputStream();
    }

    /** A read that has waited this long for a byte throws {@link java.net.SocketTimeoutException}. Zero is no limit. */
    public void limitSilence(Duration limit) throws IOException {
        tcp.setSoTimeout((int) limit.toMillis());
    }

    public NodeMessage read() throws IOException {
        var head = ByteBuffer.wrap(readExactly(HEAD_BYTES));
        int length = head.getInt();
        if (length < 0 || length > MAX_PAYLOAD_BYTES) {
            throw new ProtocolException("expected a message of up to " + MAX_PAYLOAD_BYTES + " bytes, found " + length);
        }
        return new NodeMessage(Byte.toUnsignedInt(head.get()), head.getInt(), readExactly(length));
    }

    public void write(NodeMessage message) throws IOException {
        write(List.of(message));
    }

    /** It waits for as long as the other end does not read. */
    void write(List<NodeMessage> messages) throws IOException {
        tcp.beginBatch();
        for (NodeMessage message : messages) {
            byte[] payload = message.payload();
            int lead = Math.min(payload.length, LEAD_BYTES);
            var first = ByteBuffer.allocate(HEAD_BYTES + lead);
            first.putInt(payload.length).put((byte) message.kind()).putInt(message.call());
            out.write(first.put(payload, 0, lead).array());
            out.write(payload, lead, payload.length - lead);
        }
        tcp.endBatch();
    }

    /** It passes TLS by, which would wait for a blocked writer and for the other end. */
    @Override
    public void close() {
        try {
            tcp.close();
        } catch (IOException _) {
            // The socket is of no more use either way.
        }
    }

    private byte[] readExactly(int length) throws IOException {
        byte[] bytes = new byte[length];
        if (in.readNBytes(bytes, 0, length) < length) {
            throw new EOFException("the other node closed the connection");
        }
        return bytes;
    }
}
