package skycube.app.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    private static final int INVALID_ARGUMENT = 3;
    private static final int UNAVAILABLE = 14;

    /** Like those for a wrong token, these are HTTP's own refusals, whose number gives the reason. */
    private static final Set<Integer> PLAIN_STATUSES = Set.of(413, 415);

    void save(HttpCall call) throws IOException, InterruptedException {
        try {
            records.serve(call, OtlpApi::formatOf, receipt -> replyTo(receipt, RecordsApi.mediaType(call)));
        } catch (Problem problem) {
            if (PLAIN_STATUSES.contains(problem.status())) {
                throw problem;
            }
            replyWithStatus(call, problem);
        }
    }

    /** OTLP's clients show an error's reason only if it comes as a {@code Status} message, in the encoding of the request. */
    private static void replyWithStatus(HttpCall call, Problem problem) throws IOException {
        // They would drop a batch on these two, which are worth another try.
        int status = problem.status() == 507 || problem.status() == 408 ? 503 : problem.status();
        boolean invitesRetry = status == 503 || status == 429;
        if (invitesRetry) {
            call.replyHeader("Retry-After", "1");
        }
        int code = invitesRetry ? UNAVAILABLE : INVALID_ARGUMENT;
        String reason = String.valueOf(problem.getMessage());
        if (RecordsApi.mediaType(call).equals(PROTOBUF)) {
            var message = new ByteWriter()
                    .oneByte(CODE)
                    .varint(code)
                    .oneByte(ERROR_MESSAGE)
                    .text(reason);
            call.reply(status, PROTOBUF, message.toArray());
        } else {
            call.reply(status, Json.object().put("code", code).put("message", reason));
        }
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
