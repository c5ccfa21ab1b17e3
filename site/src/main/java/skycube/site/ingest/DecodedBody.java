package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import skycube.site.ingest.BodyException.Reason;

/**
 * Decompresses, limits and hashes a request's body as it is read, and charges it to the {@link RequestMemoryBudget}.
 * Every failure is a {@link BodyException}. Closing it leaves the request's own stream open.
 */
final class DecodedBody extends BulkReadInputStream {
    static final int MAX_BYTES = 16 << 20;
    static final int MAX_OTLP_BYTES = 64 << 20;
    /** Compression may make a body a little larger, but a stream that never yields anything must end too. */
    private static final int MAX_ENCODING_BYTES = 1 << 20;

    private final BodyCompression encoding;
    private final int maxBytes;
    private final InputStream decoded;
    private final RequestMemoryBudget.Share share;
    // Processors compute both at the speed of memory. Only a producer that wants to fool itself can make them collide.
    private final CRC32C highHash = new CRC32C();
    private final CRC32 lowHash = new CRC32();
    private long length;

    DecodedBody(InputStream sent, BodyCompression encoding, int maxBytes, RequestMemoryBudget.Share share)
            throws BodyException {
        this.maxBytes = maxBytes;
        this.encoding = encoding;
        this.share = share;
        try {
            this.decoded = encoding.decode(new Encoded(sent));
        } catch (IOException e) {
            throw explain(e, encoding);
        }
    }

    @Override
    public int read(byte[] into, int from, int wanted) throws BodyException {
        try {
            int count = decoded.read(into, from, wanted);
            if (count > 0) {
                length += count;
                requireAtMost(maxBytes, length);
                share.growFor(count);
                highHash.update(into, from, count);
                lowHash.update(into, from, count);
            }
            return count;
        } catch (IOException e) {
            throw explain(e, encoding);
        }
    }

    long length() {
        return length;
    }

    /** Of the decoded bytes, so that a retry may be compressed differently. It is stored, so it must never change. */
    long hash() {
        return highHash.getValue() << 32 | lowHash.getValue();
    }

    @Override
    public void close() throws IOException {
        decoded.close();
    }

    static void requireAtMost(int limit, long length) throws BodyException {
        if (length > limit) {
            throw new BodyException(
                    Reason.TOO_LARGE,
                    "the body is over %d MiB once decoded; send smaller batches".formatted(limit >> 20));
        }
    }

    private static BodyException explain(IOException failure, BodyCompression encoding) {
        String why = Objects.requireNonNullElse(failure.getMessage(), "it ends too soon");
        return failure instanceof BodyException explained
                ? explained
                : new BodyException(
                        Reason.MALFORMED,
                        "the body is not valid %s: %s; check Content-Encoding"
                                .formatted(encoding.name().toLowerCase(Locale.ROOT), why));
    }

    private final class Encoded extends BulkReadInputStream {
        private final InputStream sent;
        private long length;

        Encoded(InputStream sent) {
            this.sent = sent;
        }

        @Override
        public int read(byte[] into, int from, int wanted) throws BodyException {
            int count;
            try {
                count = sent.read(into, from, wanted);
            } catch (IOException _) {
                throw new BodyException(Reason.BROKEN_OFF, "the body stopped arriving; send it again");
            }
            length += Math.max(0, count);
            requireAtMost(maxBytes, length - MAX_ENCODING_BYTES);
            return count;
        }
    }
}
