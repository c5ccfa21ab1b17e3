package skycube.app.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.http.ErrorForm;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.cube.ByteWriter;
import skycube.site.SiteLog.Receipt;
import skycube.site.ingest.Format;

/** {@code POST /v1/logs}: OpenTelemetry's OTLP/HTTP, in either of its encodings. */
record OtlpApi(RecordsApi records) {
    private static final String PROTOBUF = "application/x-protobuf";
    // Protobuf tags: a field's number times eight, plus 0 for a varint or 2 for bytes that follow their length.
    private static final int PARTIAL_SUCCESS = 1 << 3 | 2;
    private static final int REJECTED_LOG_RECORDS = 1 << 3;
    private static final int CODE = 1 << 3;
    private static final int ERROR_MESSAGE = 2 << 3 | 2;

    // The codes of google.rpc.Status.
    private static final int INVALID_ARGUMENT = 3;
    private static final int PERMISSION_DENIED = 7;
    private static final int INTERNAL = 13;
    private static final int UNAVAILABLE = 14;
    private static final int UNAUTHENTICATED = 16;

    void save(HttpCall call) throws IOException, InterruptedException {
        records.serve(call, OtlpApi::formatOf, receipt -> replyTo(receipt, RecordsApi.mediaType(call)));
    }

    /** OTLP's clients show an error's reason only if it comes as a {@code Status} message, in the encoding of the request. */
    static ErrorForm.Reply statusOf(Problem problem, @Nullable String contentType) {
        // They would drop a batch on these two, which are worth another try.
        int status = problem.status() == 507 || problem.status() == 408 ? 503 : problem.status();
        int code = switch (status) {
            case 401 -> UNAUTHENTICATED;
            case 403 -> PERMISSION_DENIED;
            case 429, 503 -> UNAVAILABLE;
            default -> status < 500 ? INVALID_ARGUMENT : INTERNAL;
        };
        String reason = String.valueOf(problem.getMessage());
        if (RecordsApi.mediaTypeOf(contentType).equals(PROTOBUF)) {
            var message = new ByteWriter()
                    .oneByte(CODE)
                    .varint(code)
                    .oneByte(ERROR_MESSAGE)
                    .text(reason);
            return new ErrorForm.Reply(status, PROTOBUF, message.toArray());
        }
        String message = Json.object().put("code", code).put("message", reason).toString();
        return new ErrorForm.Reply(status, "application/json", message.getBytes(UTF_8));
    }

    private static RecordsApi.Reply replyTo(Receipt receipt, String mediaType) throws IOException {
        if (receipt.saved() == 0 && receipt.rejectedCount() > 0) {
            throw ReceiptReplies.noGoodLine(receipt);
        }
        return new RecordsApi.Reply(
                mediaType,
                mediaType.equals(PROTOBUF)
                        ? protobufReply(receipt)
                        : Json.MAPPER.writeValueAsBytes(jsonReply(receipt)));
    }

    private static Format formatOf(String mediaType) {
        return switch (mediaType) {
            case PROTOBUF -> Format.OTLP_PROTOBUF;
            case "application/json" -> Format.OTLP_JSON;
            default ->
                throw new Problem(
                        415,
                        "Content-Type: expected %s or application/json, found %s"
                                .formatted(PROTOBUF, ProducerHeaders.quoted(mediaType)));
        };
    }

    private static byte[] protobufReply(Receipt receipt) {
        if (!isPartial(receipt)) {
            return new byte[0];
        }
        var partial = new ByteWriter().oneByte(REJECTED_LOG_RECORDS).varint(receipt.rejectedCount());
        partial.oneByte(ERROR_MESSAGE).text(message(receipt));
        return new ByteWriter()
                .oneByte(PARTIAL_SUCCESS)
                .bytes(partial.toArray())
                .toArray();
    }

    private static ObjectNode jsonReply(Receipt receipt) {
        ObjectNode reply = Json.object();
        if (isPartial(receipt)) {
            reply.putObject("partialSuccess")
                    .put("rejectedLogRecords", Integer.toString(receipt.rejectedCount()))
                    .put("errorMessage", message(receipt));
        }
        return reply;
    }

    private static boolean isPartial(Receipt receipt) {
        return receipt.rejectedCount() > 0 || receipt.uncounted() > 0;
    }

    /** With no rejected records, OTLP's clients take the message for a warning. */
    private static String message(Receipt receipt) {
        Stream<String> error =
                receipt.rejected().stream().limit(1).map(first -> "log record " + first.line() + ": " + first.error());
        Stream<String> warning = Stream.of(receipt.uncounted())
                .filter(records -> records > 0)
                .map(records -> records + " saved records lie outside the site's time in service, and are not counted");
        return Stream.concat(error, warning).collect(Collectors.joining("; "));
    }
}
