package skycube.app.site;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.http.SiteHeaderCheck;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.ingest.BinaryBody;
import skycube.site.ingest.BodyCompression;
import skycube.site.ingest.BodyException;
import skycube.site.ingest.Format;
import skycube.site.ingest.IngestService;
import skycube.site.ingest.LineSyntax;
import skycube.site.ingest.RejectedLines;
import skycube.site.ingest.UnsequencedRequest;
import skycube.site.ingest.UnsequencedRequestOutcomes;
import skycube.wire.FleetSite;

/** {@code POST /v1/records}, and the sample of what it rejected. */
record RecordsApi(
        Supplier<FleetSite> member,
        IngestService ingest,
        UnsequencedRequestOutcomes attempts,
        Runnable requireServing,
        Consumer<HttpCall> adviseProducer,
        Supplier<SiteLog.Expected> expect,
        LaggingSenderSealHold laggingSenders) {
    /** A client that is still sending cannot hear a refusal, so this much more of its body is read and dropped. */
    private static final long MAX_DRAINED_BYTES = 64 << 20;

    /** The body of a 200. */
    record Reply(String contentType, byte[] body) {}

    /** Makes the reply for a receipt, or throws a {@link Problem}. */
    interface Replier {
        Reply replyTo(Receipt receipt) throws IOException;
    }

    void save(HttpCall call) throws IOException, InterruptedException {
        serve(
                call,
                type -> type.equals("text/plain") && namesSyntax(call) ? Format.NDJSON : formatOf(type),
                receipt -> {
                    boolean areAllPassedOver = receipt.rejectedCount() == 0
                            && namesSyntax(call)
                            && syntaxOf(call, Format.NDJSON).mapping() != null;
                    if (receipt.saved() == 0 && !areAllPassedOver) {
                        throw ReceiptReplies.noGoodLine(receipt);
                    }
                    return new Reply(
                            "application/json",
                            Json.MAPPER.writeValueAsBytes(ReceiptReplies.toJson(receipt, member.get())));
                });
    }

    void listRejected(HttpCall call) throws IOException {
        call.noteReadOfRecords();
        ObjectNode reply =
                Json.object().put("rejected_count", ingest.rejectedLines().count());
        var samples = reply.putArray("samples");
        for (RejectedLines.Sample sample : ingest.rejectedLines().newestFirst()) {
            samples.addObject()
                    .put("at", sample.atMillis())
                    .put("source", sample.source())
                    .put("line", sample.line().line())
                    .put("error", sample.line().error())
                    .put("text", sample.line().excerpt());
        }
        call.reply(200, reply);
    }

    /** @param formats tells the format from the media type, or throws a 415 */
    void serve(HttpCall call, Function<String, Format> formats, Replier replier)
            throws IOException, InterruptedException {
        adviseProducer.accept(call);
        if (ProducerHeaders.isNamed(call)) {
            Reply reply = replier.replyTo(take(call, formats, null));
            call.reply(200, reply.contentType, reply.body);
            return;
        }
        String mapping = call.parameter("format") + " " + call.parameter("map");
        try (var unnamed =
                new UnsequencedRequest(attempts, call.peer() + " " + call.bearer(), mapping, call::hasHungUp)) {
            Receipt receipt = take(call, formats, unnamed);
            if (unnamed.hasLaggingRecords()) {
                laggingSenders.holdSeal();
            }
            Reply reply = replier.replyTo(ReceiptReplies.shortened(receipt));
            if (call.replyUnlessGone(reply.contentType, reply.body)) {
                unnamed.onAnswered();
            }
        }
    }

    private Receipt take(HttpCall call, Function<String, Format> formats, @Nullable UnsequencedRequest unnamed)
            throws IOException {
        InputStream body = call.bodyStream();
        SiteLog.Expected expected = expect.get();
        try (expected) {
            SiteHeaderCheck.requireSite(call, member.get().name());
            Format format = formats.apply(mediaType(call));
            var request = new IngestService.Request(
                    body,
                    format,
                    syntaxOf(call, format),
                    encodingOf(call),
                    ProducerHeaders.ofBatch(call),
                    call.peer(),
                    unnamed);
            requireServing.run(); // Until it serves, a node does not know the site's time, by which lines are judged.
            SiteLog.Outcome outcome = ingest.take(request);
            if (outcome instanceof Refusal refusal && refusal.trouble().isPassing()) {
                expected.onPutOff();
            }
            Receipt receipt = receiptOf(outcome);
            call.noteReceipt();
            return receipt;
        } catch (BodyException e) {
            if (e.reason() == BodyException.Reason.NO_ROOM) {
                expected.onPutOff();
            }
            throw afterDraining(body, new Problem(statusOf(e.reason()), String.valueOf(e.getMessage())));
        } catch (Problem problem) {
            throw afterDraining(body, problem);
        }
    }

    /**
     * Plain lines come from a program that is written for this API, so they are parsed strictly. All else comes from
     * log agents.
     */
    private LineSyntax syntaxOf(HttpCall call, Format format) {
        if (!namesSyntax(call)) {
            return format == Format.NDJSON ? LineSyntax.STRICT : LineSyntax.LOOSE;
        }
        return Problem.ifInvalid(() -> LineSyntax.of(
                requireNonNullElse(call.parameter("format"), "json"),
                requireNonNullElse(call.parameter("map"), "").replace(';', '\n'),
                ingest.schema()));
    }

    private static boolean namesSyntax(HttpCall call) {
        return call.parameter("format") != null || call.parameter("map") != null;
    }

    private static Problem afterDraining(InputStream body, Problem problem) throws IOException {
        body.skip(MAX_DRAINED_BYTES);
        return problem;
    }

    private static Receipt receiptOf(SiteLog.Outcome outcome) {
        return switch (outcome) {
            case Receipt receipt -> receipt;
            case Conflict conflict -> throw ReceiptReplies.problemOf(conflict);
            case Refusal refusal -> throw RefusalReplies.problemOf(refusal, "the batch");
            case SiteLog.EqualBodies _, SiteLog.LeaseReceipt _ ->
                throw new IllegalStateException("a batch got " + outcome);
        };
    }

    private static int statusOf(BodyException.Reason reason) {
        return switch (reason) {
            case MALFORMED -> 400;
            case NEEDS_LINES -> 415;
            case BROKEN_OFF -> 408;
            case TOO_LARGE -> 413;
            case TIME_UNKNOWN -> 503;
            case NO_ROOM -> 429;
        };
    }

    private static Format formatOf(String mediaType) {
        return switch (mediaType) {
            case "application/x-ndjson", "application/ndjson", "application/jsonl" -> Format.NDJSON;
            case BinaryBody.MEDIA_TYPE -> Format.BINARY;
            case "application/json" -> Format.JSON_ARRAY;
            default ->
                throw new Problem(
                        415,
                        "Content-Type: expected application/x-ndjson, or application/json for an array, found "
                                + ProducerHeaders.quoted(mediaType));
        };
    }

    static String mediaType(HttpCall call) {
        return mediaTypeOf(call.header("Content-Type"));
    }

    static String mediaTypeOf(@Nullable String contentType) {
        return lowerCase(contentType).split(";", 2)[0].strip();
    }

    private static BodyCompression encodingOf(HttpCall call) {
        String name = lowerCase(call.header("Content-Encoding"));
        return switch (name) {
            case "", "identity" -> BodyCompression.IDENTITY;
            case "gzip", "x-gzip" -> BodyCompression.GZIP;
            case "zstd" -> BodyCompression.ZSTD;
            default ->
                throw new Problem(
                        415, "Content-Encoding: expected gzip, zstd or none, found " + ProducerHeaders.quoted(name));
        };
    }

    private static String lowerCase(@Nullable String header) {
        return header == null ? "" : header.strip().toLowerCase(Locale.ROOT);
    }
}
