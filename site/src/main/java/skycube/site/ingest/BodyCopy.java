package skycube.site.ingest;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Passes a decoded body on and keeps a copy, so that it can be parsed a second time. */
final class BodyCopy extends BulkStream {
    private static final int CHUNK_BYTES = 16 << 10;

    private final InputStream body;
    private final Allowance.Share share;
    private final List<byte[]> chunks = new ArrayList<>();
    private int usedOfLast = CHUNK_BYTES;

    BodyCopy(InputStream body, Allowance.Share share) {
        this.body = body;
        this.share = share;
    }

    @Override
    public int read(byte[] into, int from, int wanted) throws IOException {
        int count = body.read(into, from, wanted);
        for (int copied = 0; copied < count; ) {
            if (usedOfLast == CHUNK_BYTES) {
                share.growBy(CHUNK_BYTES);
                chunks.add(new byte[CHUNK_BYTES]);
                usedOfLast = 0;
            }
            int part = Math.min(count - copied, CHUNK_BYTES - usedOfLast);
            System.arraycopy(into, from + copied, chunks.getLast(), usedOfLast, part);
            usedOfLast += part;
            copied += part;
        }
        return count;
    }

    /** All that has been read so far. */
    InputStream replay() {
        List<ByteArrayInputStream> parts = new ArrayList<>();
        for (byte[] chunk : chunks) {
            parts.add(new ByteArrayInputStream(chunk, 0, parts.size() == chunks.size() - 1 ? usedOfLast : CHUNK_BYTES));
        }
        return new SequenceInputStream(Collections.enumeration(parts));
    }
}
