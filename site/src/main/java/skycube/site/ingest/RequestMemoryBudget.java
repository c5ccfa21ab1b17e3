package skycube.site.ingest;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the memory that all requests together hold, from their first byte to their receipt. A request is charged as
 * its body is decoded, since the length that it declares cannot be trusted. At the limit it is refused, and never
 * waits. A request that is alone is never refused, or a large one could never be taken.
 */
final class RequestMemoryBudget {
    /** For the buffers of a reader and a decompressor. */
    private static final int BYTES_PER_REQUEST = 512 << 10;
    /** The shortest lines take about twice their length: in the builder, the batch and the log's entry. */
    private static final int BYTES_PER_BODY_BYTE = 2;

    private final long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    /** The limit is raised, if need be, until the largest request and its {@link BodyCopyingStream} fit when they are alone. */
    RequestMemoryBudget(long limitBytes) {
        this.limitBytes = Math.max(limitBytes, BYTES_PER_REQUEST + (BYTES_PER_BODY_BYTE + 1L) * DecodedBody.MAX_BYTES);
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** One request's part. */
    final class Share implements AutoCloseable {
        private long bytes;

        void growFor(int bodyBytes) throws BodyException {
            growBy((bytes == 0 ? BYTES_PER_REQUEST : 0) + (long) BYTES_PER_BODY_BYTE * bodyBytes);
        }

        void growBy(long more) throws BodyException {
            bytes += more;
            if (heldBytes.addAndGet(more) > Math.max(limitBytes, bytes)) {
                close();
                throw new BodyException(
                        BodyException.Reason.NO_ROOM, "this node is taking in all it can; send the batch again");
            }
        }

        @Override
        public void close() {
            heldBytes.addAndGet(-bytes);
            bytes = 0;
        }
    }
}
