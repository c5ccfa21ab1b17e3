package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import skycube.cube.Schema;

/** What a decoded body may hold. */
public enum Format {
    NDJSON,
    JSON_ARRAY;

    /** The same records, one to a line. */
    InputStream toLines(InputStream body, Schema schema) throws IOException {
        return switch (this) {
            case NDJSON -> body;
            case JSON_ARRAY -> new ArrayLines(body);
        };
    }
}
