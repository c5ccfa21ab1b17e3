package skycube.site.ingest;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** How a body may be compressed. */
public enum Encoding {
    IDENTITY,
    GZIP,
    ZSTD;

    private static final int GZIP_BUFFER_BYTES = 32 << 10;

    /** The result holds native memory until it is closed. */
    InputStream decode(InputStream encoded) throws IOException {
        return switch (this) {
            case IDENTITY -> encoded;
            case GZIP -> new GZIPInputStream(encoded, GZIP_BUFFER_BYTES);
            case ZSTD -> new ZstdInputStreamNoFinalizer(encoded, RecyclingBufferPool.INSTANCE);
        };
    }
}
