package skycube.lab.power;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;

/** Named producers that send each batch until it has a receipt, and keep the receipts. Every record has a path of its own. */
final class Producers {
    private static final int COUNT = 4;
    private static final long BATCH_MILLIS = 100;
    /** Paths are long and random, so that logs and stores fill within seconds. */
    private static final int PATH_BYTES = 150;

    /** @param id every record of the batch has it as its {@code bytes} */
    record Saved(long id, int records, long position, long booked) {}

    private final List<NodeHttpClient> nodes;
    private final int batchRecords;
    private final Queue<Saved> saved = new ConcurrentLinkedQueue<>();
    private final AtomicLong ids = new AtomicLong();
    private final AtomicLongArray sealedBefore = new AtomicLongArray(COUNT);

    Producers(List<NodeHttpClient> nodes, int recordsPerSecond) {
        this.nodes = nodes;
        batchRecords = Math.max(1, (int) (recordsPerSecond * BATCH_MILLIS / 1_000 / COUNT));
    }

    void start(Tasks tasks) {
        IntStream.range(0, COUNT).forEach(producer -> tasks.start(() -> produce(producer)));
    }

    Collection<Saved> saved() {
        return saved;
    }

    /** Every batch that is booked before this time is among those {@linkplain #saved saved}. */
    long settledBefore() {
        return IntStream.range(0, COUNT).mapToLong(sealedBefore::get).min().orElseThrow();
    }

    private void produce(int producer) throws InterruptedException {
        var random = new SplittableRandom(producer);
        while (true) {
            long id = ids.incrementAndGet();
            long time = System.currentTimeMillis();
            JsonNode receipt = sendUntilSaved(producer, id, body(id, time, random), random);
            long sealed = receipt.required("sealed_before").asLong();
            saved.add(new Saved(
                    id,
                    receipt.required("saved").asInt(),
                    receipt.required("position").asLong(),
                    Math.max(time, sealed)));
            sealedBefore.set(producer, sealed);
            Thread.sleep(Math.max(0, time + BATCH_MILLIS - System.currentTimeMillis()));
        }
    }

    private String body(long id, long time, SplittableRandom random) {
        var lines = new StringBuilder();
        byte[] path = new byte[PATH_BYTES];
        for (int record = 0; record < batchRecords; record++) {
            random.nextBytes(path);
            lines.append(
                    "{\"ts\":%d,\"domain\":\"d%d.example\",\"path\":\"/a/%s\",\"status\":200,\"bytes\":%d,\"latency_us\":1}\n"
                            .formatted(time, random.nextInt(20), HexFormat.of().formatHex(path), id));
        }
        return lines.toString();
    }

    private JsonNode sendUntilSaved(int producer, long id, String body, SplittableRandom random)
            throws InterruptedException {
        while (true) {
            NodeHttpClient node = nodes.get(random.nextInt(nodes.size()));
            try {
                NodeHttpClient.Reply reply = node.send(node.request("/v1/records")
                        .timeout(Duration.ofSeconds(8))
                        .header("Content-Type", "application/x-ndjson")
                        .headers("Skycube-Producer", "edge-" + producer, "Skycube-Sequence", Long.toString(id))
                        .POST(BodyPublishers.ofString(body)));
                if (reply.isOk()) {
                    return reply.body();
                }
                if (reply.status() < 500 && reply.status() != 429) {
                    throw new IllegalStateException(node + " refused batch " + id + ": " + reply);
                }
            } catch (IOException _) {
                // The node is down, and the batch may or may not be saved.
            }
            Thread.sleep(BATCH_MILLIS);
        }
    }
}
