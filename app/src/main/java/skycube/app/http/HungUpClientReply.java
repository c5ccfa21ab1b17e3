package skycube.app.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.Blocker;

/**
 * Sends a 200 to a client that has closed its sending side, and finds out whether it still reads. A client that has timed out looks
 * the same until it is written to. So the bytes before the status go first. A closed socket answers them with a reset, and then the
 * rest cannot be written. Jetty writes a reply's head in one piece, so this goes past it.
 */
final class HungUpClientReply {
    /** Within a site, a reset comes in far less than this. */
    private static final Duration RESET_WAIT = Duration.ofMillis(200);

    private HungUpClientReply() {}

    /** Closes the connection. Returns false only if the client has surely not seen the status. */
    static boolean send(EndPoint client, HttpFields headers, byte[] body) throws InterruptedException {
        var head = new StringBuilder("200 OK\r\n");
        for (HttpField field :
                HttpFields.build(headers).put("Content-Length", body.length).put(HttpFields.CONNECTION_CLOSE)) {
            head.append(field.getName()).append(": ").append(field.getValue()).append("\r\n");
        }
        byte[] rest = head.append("\r\n").toString().getBytes(ISO_8859_1);
        try (client) {
            write(client, ByteBuffer.wrap("HTTP/1.1 ".getBytes(ISO_8859_1)));
            Thread.sleep(RESET_WAIT);
            write(
                    client,
                    ByteBuffer.allocate(rest.length + body.length)
                            .put(rest)
                            .put(body)
                            .flip());
            client.shutdownOutput();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static void write(EndPoint client, ByteBuffer bytes) throws IOException {
        try (Blocker.Callback written = Blocker.callback()) {
            client.write(written, bytes);
            written.block();
        }
    }
}
