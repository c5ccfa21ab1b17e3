package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import skycube.cube.Schema;

/** What a decoded body may hold. The log stores the ordinals, so add new formats at the end. */
public enum Format {
    NDJSON,
    JSON_ARRAY,
    OTLP_PROTOBUF,
    OTLP_JSON,
    /** See {@link BinaryBody}. */
    BINARY;

    /** The same records, one to a line. */
    InputStream toLines(InputStream body, Schema schema, Allowance.Share share) throws IOException {
        return switch (this) {
            case NDJSON -> body;
            case BINARY -> throw new IllegalStateException("a binary body has no lines");
            case JSON_ARRAY -> new ArrayLines(body);
            case OTLP_PROTOBUF -> OtlpLogs.toLines(new OtlpProtobuf(body), schema, share);
            case OTLP_JSON -> OtlpLogs.toLines(new OtlpJson(body, share), schema, share);
        };
    }
}
