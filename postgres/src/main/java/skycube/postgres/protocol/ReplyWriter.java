package skycube.postgres.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the server's messages, which are framed as a client's are. They may wait in a buffer until {@link #flush}. */
public final class ReplyWriter {
    /** The messages that have no fields. */
    public enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s'),
        EMPTY_QUERY('I');

        private final char kind;

        Signal(char kind) {
            this.kind = kind;
        }
    }

    private interface Fields {
        void writeTo(DataOutputStream body) throws IOException;
    }

    private static final int LOGGED_IN = 0;
    private static final int PASSWORD_IN_CLEAR = 3;

    private final DataOutputStream out;

    public ReplyWriter(OutputStream out) {
        this.out = new DataOutputStream(new BufferedOutputStream(out));
    }

    public void flush() throws IOException {
        out.flush();
    }

    /** The single byte that answers a request for encryption. */
    public void encryption(boolean isGranted) throws IOException {
        out.writeByte(isGranted ? 'S' : 'N');
        out.flush();
    }

    /** Says that only version 3.0 is spoken, and none of those extensions of the protocol. */
    public void oldestVersion(List<String> extensions) throws IOException {
        send('v', body -> {
            body.writeInt(3 << 16);
            body.writeInt(extensions.size());
            for (String extension : extensions) {
                text(extension, body);
            }
        });
    }

    public void askForPassword() throws IOException {
        send('R', body -> body.writeInt(PASSWORD_IN_CLEAR));
        out.flush();
    }

    public void loggedIn(long cancelKey) throws IOException {
        send('R', body -> body.writeInt(LOGGED_IN));
        send('K', body -> body.writeLong(cancelKey));
    }

    public void parameterStatus(String name, String value) throws IOException {
        send('S', body -> {
            text(name, body);
            text(value, body);
        });
    }

    public void ready(boolean isInTransaction) throws IOException {
        send('Z', body -> body.writeByte(isInTransaction ? 'T' : 'I'));
        out.flush();
    }

    public void signal(Signal signal) throws IOException {
        send(signal.kind, _ -> {});
    }

    public void parameterTypes(List<Integer> oids) throws IOException {
        send('t', body -> {
            body.writeShort(oids.size());
            for (int oid : oids) {
                body.writeInt(oid);
            }
        });
    }

    public void rowDescription(List<Field> fields, Request.Formats formats) throws IOException {
        send('T', body -> {
            body.writeShort(fields.size());
            for (int place = 0; place < fields.size(); place++) {
                text(fields.get(place).name(), body);
                body.write(new byte[Integer.BYTES + Short.BYTES]); // It is no column of a stored table.
                body.writeInt(fields.get(place).type().oid());
                body.writeShort(fields.get(place).type().bytes());
                body.writeInt(-1); // Its type has no length or precision.
                body.writeShort(formats.isBinary(place) ? 1 : 0);
            }
        });
    }

    public void row(List<? extends @Nullable Object> values, List<Field> fields, Request.Formats formats)
            throws IOException {
        send('D', body -> {
            body.writeShort(values.size());
            for (int place = 0; place < values.size(); place++) {
                Object value = values.get(place);
                byte[] bytes = value == null
                        ? new byte[0]
                        : ResultValueEncoder.encode(value, fields.get(place), formats.isBinary(place));
                body.writeInt(value == null ? -1 : bytes.length);
                body.write(bytes);
            }
        });
    }

    public void complete(String tag) throws IOException {
        send('C', body -> text(tag, body));
    }

    public void notice(String message) throws IOException {
        report('N', "NOTICE", "01000", message, "");
    }

    /** @param isFatal whether the connection ends with it */
    public void error(PostgresError error, boolean isFatal) throws IOException {
        report(
                'E',
                isFatal ? "FATAL" : "ERROR",
                error.state().code(),
                String.valueOf(error.getMessage()),
                error.routine());
        out.flush();
    }

    private void report(char kind, String severity, String code, String message, String routine) throws IOException {
        send(kind, body -> {
            for (String field : List.of("S" + severity, "V" + severity, "C" + code, "M" + message)) {
                text(field, body);
            }
            if (!routine.isEmpty()) {
                text("R" + routine, body);
            }
            text("", body);
        });
    }

    /** Nothing is written unless all fields could be, so a value that fails leaves the connection in step. */
    private void send(char kind, Fields fields) throws IOException {
        var body = new ByteArrayOutputStream();
        fields.writeTo(new DataOutputStream(body));
        out.writeByte(kind);
        out.writeInt(Integer.BYTES + body.size());
        body.writeTo(out);
    }

    /** A NUL would end the field early, and the rest would pass for further fields. */
    private static void text(String text, DataOutputStream body) throws IOException {
        body.write(text.replace('\0', '\ufffd').getBytes(UTF_8));
        body.writeByte(0);
    }
}
