package skycube.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import skycube.lab.client.NodeHttpClient;

/** A named sender: one batch at a time, each sent to one node after another until it has a receipt. */
final class Producer {
    private static final long FIRST_PATIENCE_MILLIS = 2_000;
    private static final long MAX_PATIENCE_MILLIS = 8_000;
    private static final long PAUSE_MILLIS = 100;

    private final String name;
    private final List<NodeHttpClient> nodes;
    private final LongAdder retries;
    private int node;

    Producer(String name, List<NodeHttpClient> nodes, int firstNode, LongAdder retries) {
        this.name = name;
        this.nodes = nodes;
        this.retries = retries;
        node = firstNode % nodes.size();
    }

    /** Returns the receipt, or throws if a node says that this batch can never be saved. */
    JsonNode send(long sequence, byte[] lines) throws IOException, InterruptedException {
        for (int attempt = 0; ; attempt++) {
            long patienceMillis = Math.min(FIRST_PATIENCE_MILLIS + attempt * 500L, MAX_PATIENCE_MILLIS);
            Optional<NodeHttpClient.Reply> reply =
                    offer(sequence, lines, patienceMillis).filter(any -> any.status() < 500 && any.status() != 429);
            if (reply.isPresent()) {
                if (!reply.get().isOk()) {
                    throw new IOException(nodes.get(node) + " refused a batch of " + name + ": " + reply.get());
                }
                return reply.get().body();
            }
            retries.increment();
            node = (node + 1) % nodes.size();
            Thread.sleep(PAUSE_MILLIS);
        }
    }

    private Optional<NodeHttpClient.Reply> offer(long sequence, byte[] lines, long patienceMillis)
            throws InterruptedException {
        NodeHttpClient api = nodes.get(node);
        try {
            return Optional.of(api.send(api.request("/v1/records")
                    .timeout(Duration.ofMillis(patienceMillis))
                    .header("Content-Type", "application/x-ndjson")
                    .header("Skycube-Producer", name)
                    .header("Skycube-Sequence", Long.toString(sequence))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(lines))));
        } catch (IOException noReply) {
            return Optional.empty();
        }
    }
}
