package skycube.site.log.port;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * One message between two nodes. TLS protects it from damage.
 *
 * <pre>
 * length:4 kind:1 call:4 payload     the length is the payload's
 * </pre>
 *
 * @param kind of a request, as its purpose defines it; of a reply, {@link #DONE} or {@link #FAILED}
 * @param call a reply repeats that of its request
 */
public record NodeMessage(int kind, int call, byte[] payload) {
    static final int DONE = 0;
    /** The payload is the reason, in words for an operator. */
    static final int FAILED = 1;

    public NodeMessage(int kind, byte[] payload) {
        this(kind, 0, payload);
    }

    public NodeMessage reply(byte[] result) {
        return new NodeMessage(DONE, call, result);
    }

    public NodeMessage failure(String reason) {
        return new NodeMessage(FAILED, call, reason.getBytes(UTF_8));
    }

    /** The payload of a reply. */
    public byte[] result() throws FailedAtPeerException {
        if (kind != DONE) {
            throw new FailedAtPeerException(text());
        }
        return payload;
    }

    String text() {
        return new String(payload, UTF_8);
    }
}
