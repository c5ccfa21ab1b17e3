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

    /** Once decoded. OpenTelemetry's batches are large, since their records have much that is not saved. */
    int maxBytes() {
        return this == OTLP_PROTOBUF || this == OTLP_JSON ? DecodedBody.MAX_OTLP_BYTES : DecodedBody.MAX_BYTES;
    }

    /** The same records, one to a line, with at least the members that the syntax reads. */
    InputStream toLines(InputStream body, LineSyntax syntax, Schema schema, RequestMemoryBudget.Share share)
            throws IOException {
        return switch (this) {
            case NDJSON -> body;
            case BINARY -> throw new IllegalStateException("a binary body has no lines");
            case JSON_ARRAY -> new JsonArraySplitter(body);
            case OTLP_PROTOBUF -> OtlpLogsConverter.toLines(new OtlpProtobuf(body), syntax, schema, share);
            case OTLP_JSON -> OtlpLogsConverter.toLines(new OtlpJson(body, share), syntax, schema, share);
        };
    }
}
