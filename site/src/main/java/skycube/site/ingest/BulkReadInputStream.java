package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;

/** A stream that need only say how to read many bytes at once. */
abstract class BulkReadInputStream extends InputStream {
    @Override
    public abstract int read(byte[] into, int from, int length) throws IOException;

    @Override
    public final int read() throws IOException {
        byte[] one = new byte[1];
        return readNBytes(one, 0, 1) == 1 ? one[0] & 0xff : -1;
    }
}
