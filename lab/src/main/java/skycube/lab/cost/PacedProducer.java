package skycube.lab.cost;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import skycube.cube.Schema;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.StockLogWriter;
import skycube.site.ingest.BinaryBody;

/** A named producer that sends ten batches a second. One that has fallen behind sends up to half a second's records at once. */
final class PacedProducer {
    private static final long BATCH_MILLIS = 100;
    private static final long MAX_BATCH_MILLIS = 500;
    private static final int MAX_BATCH_RECORDS = 20_000;

    /** What all producers of a phase have in common. The run ends at the first reply that is not a full receipt. */
    record Shared(
            SendingPhase phase,
            List<NodeHttpClient> nodes,
            RecordPool pool,
            int rate,
            LongAdder saved,
            Queue<Long> receiptNanos) {}

    private final Shared shared;
    private final String name;
    private final int index;
    private final long rate;
    private final ByteBuffer body;
    private NodeHttpClient node;
    /** It goes on above the numbers of the phase before. */
    private long sequence = System.currentTimeMillis();

    private long nextRecord;

    PacedProducer(Shared shared, int index) {
        this.shared = shared;
        this.index = index;
        name = "cost-" + index;
        rate = shared.rate / shared.phase.producers();
        node = shared.nodes.get(index % shared.nodes.size());
        body = ByteBuffer.allocate(recordsIn(longestBatchMillis()) * RecordPool.MAX_LINE_BYTES);
        nextRecord = Integer.toUnsignedLong(UUID.randomUUID().hashCode());
    }

    void sendUntil(long endMillis) throws IOException, InterruptedException {
        long from = System.currentTimeMillis() + BATCH_MILLIS * index / shared.phase.producers();
        while (System.currentTimeMillis() < endMillis) {
            Thread.sleep(Math.max(0, from + BATCH_MILLIS - System.currentTimeMillis()));
            long due = (System.currentTimeMillis() - from) / BATCH_MILLIS * BATCH_MILLIS;
            long millis = Math.min(Math.max(due, BATCH_MILLIS), longestBatchMillis());
            send(from, millis);
            from += millis;
        }
    }

    private void send(long fromMillis, long millis) throws IOException {
        int records = recordsIn(millis);
        writeBody(records, fromMillis, millis);
        nextRecord += records;
        long sentAt = System.nanoTime();
        JsonNode receipt = post();
        if (!receipt.isMissingNode() && receipt.path("saved").asInt() != records) {
            throw new IOException(node + " did not save all of " + records + " records: " + receipt);
        }
        shared.receiptNanos.add(System.nanoTime() - sentAt);
        shared.saved.add(records);
    }

    private void writeBody(int records, long fromMillis, long millis) throws IOException {
        RequestSource source = shared.pool.from(nextRecord);
        body.clear();
        switch (shared.phase.body()) {
            case "binary" ->
                body.put(new BinaryBody(source.batch(records, fromMillis, fromMillis + millis), nextRecord)
                        .encode(BinaryBody.digestOf(Schema.CDN)));
            case "otlp" -> OtlpBodyWriter.write(source, records, fromMillis, millis, body);
            case "ndjson", "array" -> {
                for (int record = 0; record < records; record++) {
                    shared.pool.writeLine(nextRecord + record, fromMillis + millis * record / records, body);
                }
            }
            default -> {
                var log = new StockLogWriter(shared.phase.body());
                for (int record = 0; record < records; record++) {
                    log.write(source.next(fromMillis), fromMillis + millis * record / records, body);
                }
            }
        }
    }

    /** OTLP's reply is empty if all was saved. The JDK's blocking client takes a fraction of the CPU of its newer one. */
    private JsonNode post() throws IOException {
        HttpURLConnection call = node.connect(shared.phase.path());
        call.setRequestProperty("Content-Type", shared.phase.mediaType());
        call.setRequestProperty("Skycube-Producer", name);
        call.setRequestProperty("Skycube-Sequence", Long.toString(++sequence));
        call.setDoOutput(true);
        call.setFixedLengthStreamingMode(body.position());
        try (OutputStream out = call.getOutputStream()) {
            out.write(body.array(), 0, body.position());
        }
        try (InputStream reply = call.getInputStream()) {
            if (shared.phase.followsLeader()) {
                moveTo(call.getHeaderField("Skycube-Leader"));
            }
            return NodeHttpClient.JSON.readTree(reply.readAllBytes());
        }
    }

    private void moveTo(@Nullable String leader) {
        node = shared.nodes.stream()
                .filter(each -> each.address().toString().equals(leader))
                .findFirst()
                .orElse(node);
    }

    private long longestBatchMillis() {
        return Math.min(MAX_BATCH_MILLIS, 1_000L * MAX_BATCH_RECORDS / rate);
    }

    private int recordsIn(long millis) {
        return (int) Math.max(1, rate * millis / 1_000);
    }
}
