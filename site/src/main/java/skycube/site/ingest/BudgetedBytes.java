package skycube.site.ingest;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Holds a request's bytes in chunks. Each chunk is charged to the {@link RequestMemoryBudget} before it is allocated.
 */
final class BudgetedBytes extends OutputStream {
    private static final int CHUNK_BYTES = 16 << 10;

    private final RequestMemoryBudget.Share share;
    private final List<byte[]> chunks = new ArrayList<>();
    private int usedOfLast = CHUNK_BYTES;
    private long length;

    BudgetedBytes(RequestMemoryBudget.Share share) {
        this.share = share;
    }

    long length() {
        return length;
    }

    @Override
    public void write(int oneByte) throws BodyException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    /** It takes no more than the largest body. */
    @Override
    public void write(byte[] bytes, int from, int count) throws BodyException {
        length += count;
        DecodedBody.requireAtMost(DecodedBody.MAX_OTLP_BYTES, length);
        for (int copied = 0; copied < count; ) {
            if (usedOfLast == CHUNK_BYTES) {
                share.growBy(CHUNK_BYTES);
                chunks.add(new byte[CHUNK_BYTES]);
                usedOfLast = 0;
            }
            int part = Math.min(count - copied, CHUNK_BYTES - usedOfLast);
            System.arraycopy(bytes, from + copied, chunks.getLast(), usedOfLast, part);
            usedOfLast += part;
            copied += part;
        }
    }

    /** All that has been written so far. */
    InputStream replay() {
        List<ByteArrayInputStream> parts = new ArrayList<>();
        for (byte[] chunk : chunks) {
            parts.add(new ByteArrayInputStream(chunk, 0, parts.size() == chunks.size() - 1 ? usedOfLast : CHUNK_BYTES));
        }
        return new SequenceInputStream(Collections.enumeration(parts));
    }
}
