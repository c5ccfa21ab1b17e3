package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;

/** Passes a decoded body on and keeps a copy, so that it can be parsed a second time. */
final class BodyCopyingStream extends BulkReadInputStream {
    private final InputStream body;
    private final BudgetedBytes copy;

    BodyCopyingStream(InputStream body, RequestMemoryBudget.Share share) {
        this.body = body;
        this.copy = new BudgetedBytes(share);
    }

    @Override
    public int read(byte[] into, int from, int wanted) throws IOException {
        int count = body.read(into, from, wanted);
        copy.write(into, from, Math.max(0, count));
        return count;
    }

    /** All that has been read so far. */
    InputStream replay() {
        return copy.replay();
    }
}
