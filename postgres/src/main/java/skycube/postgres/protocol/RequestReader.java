package skycube.postgres.protocol;

import static skycube.postgres.protocol.SqlState.PROTOCOL_VIOLATION;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;

/**
 * Reads a client's messages, and never a byte beyond one. A message is a byte for its kind, which an opening lacks; 32 bits of
 * length, which count themselves; and its fields. After a {@link PostgresError} from here, the connection is out of step and must end.
 */
public final class RequestReader {
    /** A text of 65,536 characters fits, whatever they are. */
    public static final int MAX_MESSAGE_BYTES = 256 << 10;

    /** For a client that has not shown a token. */
    private static final int MAX_STRANGERS_BYTES = 4 << 10;

    private static final int MAJOR_VERSION = 3;
    private static final int CANCEL = 80877102;
    private static final int TLS = 80877103;
    private static final int KERBEROS = 80877104;

    private final DataInputStream in;

    public RequestReader(InputStream in) {
        this.in = new DataInputStream(in);
    }

    public Request.Opening opening() throws IOException {
        MessageFieldReader body = body(MAX_STRANGERS_BYTES);
        int code = body.int32();
        return body.whole(
                switch (code) {
                    case TLS -> new Request.TlsRequest();
                    case KERBEROS -> new Request.KerberosRequest();
                    case CANCEL -> new Request.CancelRequest(body.int64());
                    default -> startup(code, body);
                });
    }

    public String password() throws IOException {
        if (in.readByte() != 'p') {
            throw PROTOCOL_VIOLATION.error("expected a password");
        }
        MessageFieldReader body = body(MAX_STRANGERS_BYTES);
        return body.whole(body.text());
    }

    public Request next() throws IOException {
        int kind = in.readUnsignedByte();
        if ("QPBDECHSX".indexOf(kind) < 0) {
            throw PROTOCOL_VIOLATION.error("messages of kind " + kind + " are not served here");
        }
        MessageFieldReader body = body(MAX_MESSAGE_BYTES);
        try {
            return body.whole(request(kind, body));
        } catch (PostgresError e) {
            if (kind == 'S') {
                throw e; // The client would wait for a reply to it for ever.
            }
            return new Request.Unusable(kind == 'Q', e);
        }
    }

    private static Request request(int kind, MessageFieldReader body) {
        return switch (kind) {
            case 'Q' -> new Request.Query(body.text());
            case 'P' -> new Request.Parse(body.text(), body.text(), body.list(body::int32));
            case 'B' ->
                new Request.Bind(body.text(), body.text(), formats(body), body.list(body::value), formats(body));
            case 'D' -> new Request.Describe(isPortal(body), body.text());
            case 'E' -> new Request.Execute(body.text(), Math.max(0, body.int32()));
            case 'C' -> new Request.Close(isPortal(body), body.text());
            case 'H' -> new Request.Flush();
            case 'S' -> new Request.Sync();
            default -> new Request.Terminate();
        };
    }

    private static Request.Startup startup(int version, MessageFieldReader body) {
        if (version >>> 16 != MAJOR_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("this port speaks version 3 of PostgreSQL's protocol");
        }
        var parameters = new LinkedHashMap<String, String>();
        for (String name = body.text(); !name.isEmpty(); name = body.text()) {
            parameters.put(name, body.text());
        }
        return new Request.Startup(version & 0xffff, parameters);
    }

    private static Request.Formats formats(MessageFieldReader body) {
        return new Request.Formats(body.list(() -> switch (body.unsigned16()) {
            case 0 -> false;
            case 1 -> true;
            default -> throw PROTOCOL_VIOLATION.error("a format is 0 for text, or 1 for binary");
        }));
    }

    private static boolean isPortal(MessageFieldReader body) {
        return switch (body.int8()) {
            case 'P' -> true;
            case 'S' -> false;
            default -> throw PROTOCOL_VIOLATION.error("expected S for a statement, or P for a portal");
        };
    }

    private MessageFieldReader body(int maxBytes) throws IOException {
        long length = Integer.toUnsignedLong(in.readInt()) - Integer.BYTES;
        if (length < 0 || length > maxBytes) {
            throw PROTOCOL_VIOLATION.error(
                    "a message of " + length + " bytes came, and " + maxBytes + " are the most here");
        }
        byte[] bytes = in.readNBytes((int) length);
        if (bytes.length < length) {
            throw new EOFException();
        }
        return new MessageFieldReader(bytes);
    }
}
