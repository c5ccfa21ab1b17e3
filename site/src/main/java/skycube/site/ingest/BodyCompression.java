package skycube.site.ingest;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** How a body may be compressed. */
public enum BodyCompression {
    IDENTITY,
    GZIP,
    ZSTD;

    private static final int GZIP_BUFFER_BYTES = 32 << 10;

    /** The result holds native memory until it is closed. */
    InputStream decode(InputStream encoded) throws IOException {
        return switch (this) {
            case IDENTITY -> encoded;
            // The JDK's own takes damage between two members for the end, and overflows the stack on many empty ones.
            case GZIP ->
                GzipCompressorInputStream.builder()
                        .setInputStream(new BufferedInputStream(encoded, GZIP_BUFFER_BYTES))
                        .setDecompressConcatenated(true)
                        .get();
            case ZSTD -> new ZstdDecompressingStream(encoded);
        };
    }
}
