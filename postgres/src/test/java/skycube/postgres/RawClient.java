package skycube.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;

/** Sends the test's own server whatever bytes it is given. */
final class RawClient implements AutoCloseable {
    static final byte[] LOGIN = login(Port.TOKEN);

    final Socket socket;
    private final DataInputStream in;

    RawClient(Port port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port.server.port());
        socket.setSoTimeout(60_000);
        in = new DataInputStream(socket.getInputStream());
    }

    static RawClient loggedIn(Port port) throws IOException {
        return loggedIn(port, Port.TOKEN);
    }

    /** The port is told of the token first. */
    static RawClient loggedIn(Port port, String token) throws IOException {
        port.tokens.add(token);
        var client = new RawClient(port);
        client.send(login(token));
        client.repliesUntil('Z');
        return client;
    }

    static byte[] login(String token) {
        return join(frame(3 << 16, "user", "anyone", ""), message('p', token));
    }

    /** A String ends with a zero, and a number has the size of its class. */
    static byte[] message(char kind, Object... fields) {
        return join(new byte[] {(byte) kind}, frame(fields));
    }

    static byte[] frame(Object... fields) {
        var body = new ByteArrayOutputStream();
        for (Object field : fields) {
            body.writeBytes(
                    switch (field) {
                        case String text -> (text + "\0").getBytes(UTF_8);
                        case Character letter -> new byte[] {(byte) (char) letter};
                        case Short number ->
                            ByteBuffer.allocate(2).putShort(number).array();
                        case Integer number ->
                            ByteBuffer.allocate(4).putInt(number).array();
                        default -> (byte[]) field;
                    });
        }
        return join(ByteBuffer.allocate(4).putInt(4 + body.size()).array(), body.toByteArray());
    }

    static byte[] join(byte[]... parts) {
        var all = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            all.writeBytes(part);
        }
        return all.toByteArray();
    }

    void send(byte[]... parts) throws IOException {
        socket.getOutputStream().write(join(parts));
    }

    /** The kinds of the replies up to that one, with each error's code. They end with a full stop if the server hangs up first. */
    String repliesUntil(char last) throws IOException {
        var kinds = new StringBuilder();
        try {
            for (char kind = 0; kind != last; ) {
                kind = (char) in.readUnsignedByte();
                var body = new String(in.readNBytes(in.readInt() - 4), UTF_8);
                kinds.append(kind).append(kind == 'E' ? "(" + body.split("\0")[2].substring(1) + ")" : "");
            }
        } catch (EOFException | SocketException _) {
            kinds.append('.');
        }
        return kinds.toString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
