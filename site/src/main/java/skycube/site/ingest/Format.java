package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.function.Supplier;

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

    /** The same records, one to a line, with those members at least. */
    InputStream toLines(InputStream body, Supplier<Set<String>> members, RequestMemoryBudget.Share share)
            throws IOException {
        return switch (this) {
            case NDJSON -> body;
            case BINARY -> throw new IllegalStateException("a binary body has no lines");
            case JSON_ARRAY -> new JsonArraySplitter(body);
            case OTLP_PROTOBUF -> OtlpLogsConverter.toLines(new OtlpProtobuf(body), members.get(), share);
            case OTLP_JSON -> OtlpLogsConverter.toLines(new OtlpJson(body, share), members.get(), share);
        };
    }
}
