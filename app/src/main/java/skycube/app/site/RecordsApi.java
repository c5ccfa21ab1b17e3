package skycube.app.site;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Call;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.http.SiteHeader;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.ingest.BodyException;
import skycube.site.ingest.Encoding;
import skycube.site.ingest.Format;
import skycube.site.ingest.Intake;
import skycube.site.ingest.RejectedLines;

/** {@code POST /v1/records}, and the sample of what it rejected. */
final class RecordsApi {
    private static final Pattern PRODUCER = Pattern.compile("[!-~]{1,128}");
    private static final Pattern SEQUENCE = Pattern.compile("\\d{1,19}");
    /** A client that is still sending cannot hear a refusal, so this much more of its body is read and dropped. */
    private static final long MAX_DRAINED_BYTES = 64 << 20;

    private final String site;
    private final Intake intake;
    private final Runnable requireServing;
    private final Supplier<SiteLog.Expected> expect;

    RecordsApi(String site, Intake intake, Runnable requireServing, Supplier<SiteLog.Expected> expect) {
        this.site = site;
        this.intake = intake;
        this.requireServing = requireServing;
        this.expect = expect;
    }

    void save(Call call) throws IOException {
        Receipt receipt = take(call, RecordsApi::formatOf);
        if (receipt.saved() == 0) {
            throw noGoodLine(receipt);
        }
        call.reply(200, toJson(receipt));
    }

    static ObjectNode toJson(Receipt receipt) {
        ObjectNode json = Json.object()
                .put("position", receipt.position())
                .put("saved", receipt.saved())
                .put("late", receipt.late())
                .put("sealed_before", receipt.sealedBefore())
                .putPOJO("rejected", receipt.rejected())
                .put("rejected_count", receipt.rejectedCount());
        return receipt.uncounted() > 0 ? json.put("uncounted", receipt.uncounted()) : json;
    }

    void listRejected(Call call) throws IOException {
        ObjectNode reply =
                Json.object().put("rejected_count", intake.rejectedLines().count());
        var samples = reply.putArray("samples");
        for (RejectedLines.Sample sample : intake.rejectedLines().newestFirst()) {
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
    Receipt take(Call call, Function<String, Format> formats) throws IOException {
        InputStream body = call.bodyStream();
        try (var _ = expect.get()) {
            SiteHeader.requireSite(call, site);
            var request = new Intake.Request(
                    body, formats.apply(mediaType(call)), encodingOf(call), sequenceOf(call), call.peer());
            requireServing.run(); // Until it serves, a node does not know the site's time, by which lines are judged.
            return receiptOf(intake.take(request));
        } catch (BodyException e) {
            throw afterDraining(body, new Problem(statusOf(e.reason()), String.valueOf(e.getMessage())));
        } catch (Problem problem) {
            throw afterDraining(body, problem);
        }
    }

    private static Problem afterDraining(InputStream body, Problem problem) throws IOException {
        body.skip(MAX_DRAINED_BYTES);
        return problem;
    }

    private static Receipt receiptOf(SiteLog.Outcome outcome) {
        return switch (outcome) {
            case Receipt receipt -> receipt;
            case Conflict(long newest) ->
                throw new Problem(
                                409,
                                "this producer's newest batch has sequence " + newest
                                        + ": send that very body again, or go on with a higher number")
                        .with("newest_sequence", newest);
            case Refusal(SiteLog.Trouble trouble, String detail) ->
                throw new Problem(
                        statusOf(trouble),
                        detail
                                + (trouble == SiteLog.Trouble.WRITTEN_OFF
                                        ? ". The batch is not saved"
                                        : "; the batch may or may not be saved, so send it again"));
        };
    }

    static Problem noGoodLine(Receipt receipt) {
        String detail = receipt.rejected().stream()
                .findFirst()
                .map(first -> "no line is good; line %d: %s".formatted(first.line(), first.error()))
                .orElse("the body holds no records");
        return new Problem(400, detail)
                .with("rejected", receipt.rejected())
                .with("rejected_count", receipt.rejectedCount());
    }

    private static int statusOf(SiteLog.Trouble trouble) {
        return switch (trouble) {
            case OVERLOADED -> 429;
            case UNAVAILABLE, WRITTEN_OFF -> 503;
            case DISK_FULL -> 507;
        };
    }

    private static int statusOf(BodyException.Reason reason) {
        return switch (reason) {
            case MALFORMED -> 400;
            case BROKEN_OFF -> 408;
            case TOO_LARGE -> 413;
            case TIME_UNKNOWN -> 503;
            case NO_ROOM -> 429;
        };
    }

    private static Format formatOf(String mediaType) {
        return switch (mediaType) {
            case "application/x-ndjson", "application/ndjson", "application/jsonl" -> Format.NDJSON;
            case "application/json" -> Format.JSON_ARRAY;
            default ->
                throw new Problem(
                        415,
                        "Content-Type: expected application/x-ndjson, or application/json for an array, found \""
                                + mediaType + "\"");
        };
    }

    static String mediaType(Call call) {
        return lowerCase(call.header("Content-Type")).split(";", 2)[0].strip();
    }

    private static Encoding encodingOf(Call call) {
        String name = lowerCase(call.header("Content-Encoding"));
        return switch (name) {
            case "", "identity" -> Encoding.IDENTITY;
            case "gzip", "x-gzip" -> Encoding.GZIP;
            case "zstd" -> Encoding.ZSTD;
            default -> throw new Problem(415, "Content-Encoding: expected gzip, zstd or none, found \"" + name + "\"");
        };
    }

    private static Intake.@Nullable Sequence sequenceOf(Call call) {
        String producer = call.header("Skycube-Producer");
        String number = call.header("Skycube-Sequence");
        if (producer == null && number == null) {
            return null;
        }
        if (producer == null || number == null) {
            throw new Problem(400, "send both Skycube-Producer and Skycube-Sequence, or neither");
        }
        if (!PRODUCER.matcher(producer).matches()) {
            throw new Problem(400, "Skycube-Producer: expected 1 to 128 printable ASCII characters, without spaces");
        }
        if (!SEQUENCE.matcher(number).matches() || Long.parseUnsignedLong(number) < 0) {
            throw new Problem(400, "Skycube-Sequence: expected a number from 0 to 2^63 - 1, found \"" + number + "\"");
        }
        return new Intake.Sequence(producer, Long.parseLong(number));
    }

    private static String lowerCase(@Nullable String header) {
        return header == null ? "" : header.strip().toLowerCase(Locale.ROOT);
    }
}
