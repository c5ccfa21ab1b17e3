package skycube.app.producer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Json;
import skycube.cube.BatchCodec;
import skycube.cube.Column;
import skycube.cube.Digest;
import skycube.cube.NullText;
import skycube.cube.Schema;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.delivery.RetryingSender.Reply;
import skycube.site.ingest.BinaryBody;
import skycube.site.ingest.BinaryBodyMaker;

/**
 * Posts a {@link RecordProducer}'s batches, whose bodies are {@link BatchCodec}'s, to one node. A batch that the node will not save whole
 * goes again as lines, so that only its bad records are rejected.
 */
final class BinaryDestination implements RetryingSender.Destination {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int SLOWEST_BYTES_PER_MILLI = 500;
    private static final String LINES = "application/x-ndjson";

    private final HttpClient http;
    private final URI node;
    private final String token;
    private final AtomicReference<Schema> offered;
    private String leadersUrl = "";

    BinaryDestination(HttpClient http, URI node, String token, AtomicReference<Schema> offered) {
        this.http = http;
        this.node = node;
        this.token = token;
        this.offered = offered;
    }

    @Override
    public Reply post(Batch batch) throws InterruptedException {
        if (batch.body().length == 0) {
            return send(batch, LINES, batch.body());
        }
        Schema schema = requireNonNull(offered.get());
        var records = BatchCodec.decodeOnDemand(schema, batch.body());
        Reply reply = send(
                batch,
                BinaryBody.MEDIA_TYPE,
                new BinaryBody(records, Digest.of(batch.body())).encode(BinaryBody.digestOf(schema)));
        // The two forms have different hashes, so a batch that was saved in one gets 409 in the other.
        boolean needsLines = reply.status() == 415;
        if (!needsLines && !isNumberTaken(batch, reply)) {
            return reply;
        }
        reply = send(batch, LINES, linesOf(records, schema));
        boolean wasSavedInBinary = needsLines && isNumberTaken(batch, reply);
        return wasSavedInBinary
                ? new Reply(
                        200,
                        Json.object()
                                .put("saved", records.size())
                                .put("rejected_count", 0)
                                .toString(),
                        0)
                : reply;
    }

    @Override
    public boolean isLedBy(RetryingSender.Destination other) {
        return other instanceof BinaryDestination to
                && leadersUrl.equalsIgnoreCase(to.node.getScheme() + "://" + to.node.getRawAuthority());
    }

    private static boolean isNumberTaken(Batch batch, Reply reply) {
        return reply.status() == 409 && reply.json().path("newest_sequence").asLong() == batch.sequence();
    }

    private Reply send(Batch batch, String mediaType, byte[] body) throws InterruptedException {
        var request = HttpRequest.newBuilder(node.resolve("/v1/records"))
                .timeout(TIMEOUT.plusMillis(body.length / SLOWEST_BYTES_PER_MILLI))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", mediaType)
                .header("Skycube-Producer", batch.producer())
                .header("Skycube-Sequence", Long.toString(batch.sequence()))
                .header("Skycube-Site", batch.site())
                .header("Skycube-Wants-Schema", "1")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        try {
            HttpResponse<String> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            leadersUrl = reply.headers().firstValue("Skycube-Leader").orElse("");
            reply.headers()
                    .firstValue("Skycube-Schema")
                    .map(BinaryBodyMaker::schemaOf)
                    .ifPresent(this::onOffered);
            return new Reply(reply.statusCode(), reply.body(), 0);
        } catch (IOException e) {
            return Reply.none(node + ": " + e);
        }
    }

    /** A schema only grows, so a node with fewer fields has not heard of the newest yet. */
    private void onOffered(Schema schema) {
        offered.updateAndGet(known -> known.fields().size() > schema.fields().size() ? known : schema);
    }

    /** Fields that were added since the batch was made are left out, so that each try sends the same bytes. */
    private static byte[] linesOf(skycube.cube.Batch records, Schema schema) {
        var lines = new StringBuilder();
        for (int record = 0; record < records.size(); record++) {
            ObjectNode line = Json.object().put("ts", records.times()[record]);
            for (Column.Field field :
                    schema.fields().subList(0, records.columns().size())) {
                line.putPOJO(field.name(), valueOf(records, field, record));
            }
            lines.append(line).append('\n');
        }
        return lines.toString().getBytes(UTF_8);
    }

    private static @Nullable Object valueOf(skycube.cube.Batch records, Column.Field field, int record) {
        if (field.type() == Column.Type.INTEGER) {
            long value = records.integers(field)[record];
            return value == Column.NULL ? null : value;
        }
        var texts = records.texts(field);
        int entry = texts.codes()[record];
        return NullText.is(texts.bytes(), texts.offsets()[entry], texts.offsets()[entry + 1])
                ? null
                : texts.text(record);
    }
}
