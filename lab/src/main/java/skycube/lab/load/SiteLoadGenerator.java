package skycube.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;

/**
 * Traffic for one site. It is open-loop: records fall due by the clock, whether or not earlier ones are saved, and a
 * producer that is behind sends its backlog in order.
 */
public final class SiteLoadGenerator implements SiteRecordSource, AutoCloseable {
    private static final long TICK_MILLIS = 100;
    private static final long MAX_BATCH_MILLIS = 1_000;

    /** At 500 bytes a line, this stays under the 16 MiB that a request may have. */
    private static final long MAX_BATCH_RECORDS = 30_000;

    private final List<NodeHttpClient> nodes;
    private final double recordsPerMilli;
    private final ReceiptFile receipts;
    private final Tasks producers = new Tasks();
    private final LongAdder savedRecords = new LongAdder();
    private final LongAdder savedBytes = new LongAdder();
    private final LongAdder retries = new LongAdder();
    private final List<? extends Lines> sources;
    private volatile long endMillis;

    /** One producer's records, as in {@link skycube.lab.traffic.RequestSource#lines}. */
    public interface Lines {
        byte[] next(int count, long fromMillis, long toMillis);

        default void flood(double share) {
            throw new UnsupportedOperationException("these records cannot be flooded");
        }
    }

    /** There is one producer for each source, and they share the rate equally. */
    public SiteLoadGenerator(
            List<NodeHttpClient> nodes, List<? extends Lines> sources, double recordsPerSecond, Path receiptFile)
            throws IOException {
        this.nodes = nodes;
        this.sources = sources;
        recordsPerMilli = recordsPerSecond / 1000 / sources.size();
        receipts = new ReceiptFile(receiptFile);
    }

    /** Begins to send records whose times run from {@code startMillis} to before {@code endMillis}. */
    public SiteLoadGenerator start(long startMillis, long endMillis) {
        this.endMillis = endMillis;
        for (int index = 0; index < sources.size(); index++) {
            var producer = new Producer("load-" + startMillis + "-" + index, nodes, index, retries);
            Lines lines = sources.get(index);
            // Edge servers do not send in step.
            long offsetMillis = TICK_MILLIS * index / sources.size();
            producers.start(() -> produce(producer, lines, startMillis, offsetMillis));
        }
        return this;
    }

    /** Moves the end, to a time that has not yet passed. */
    public void endAt(long millis) {
        endMillis = millis;
    }

    /** Waits until every record has its receipt. */
    public void join() throws IOException, InterruptedException {
        producers.join();
    }

    /** The same, but throws if some are still waiting at that time. */
    public void join(long deadlineMillis) throws IOException, InterruptedException {
        Wait.until(
                "the last receipts from " + nodes,
                Duration.ofMillis(deadlineMillis - System.currentTimeMillis()),
                producers::hasEnded);
        join();
    }

    @Override
    public void flood(double share) {
        sources.forEach(source -> source.flood(share));
    }

    @Override
    public long savedRecords() {
        return savedRecords.sum();
    }

    @Override
    public long savedBytes() {
        return savedBytes.sum();
    }

    public long retries() {
        return retries.sum();
    }

    @Override
    public void close() throws IOException {
        try (receipts) {
            producers.close();
        }
    }

    private void produce(Producer producer, Lines lines, long startMillis, long offsetMillis)
            throws IOException, InterruptedException {
        long maxMillis = Math.clamp((long) (MAX_BATCH_RECORDS / recordsPerMilli), 1, MAX_BATCH_MILLIS);
        for (long from = startMillis; from < endMillis; ) {
            long dueMillis = from + TICK_MILLIS + offsetMillis;
            Wait.until(dueMillis);
            long ticks = Math.max(1, (System.currentTimeMillis() - offsetMillis - from) / TICK_MILLIS);
            long to = Math.min(from + Math.min(ticks * TICK_MILLIS, maxMillis), endMillis);
            int count = (int) (recordsBy(to - startMillis) - recordsBy(from - startMillis));
            if (count > 0) {
                byte[] body = lines.next(count, from, to);
                JsonNode reply = producer.send(from - startMillis, body);
                // The last record's time, exactly, so that no window is waited for that the batch has nothing in.
                keep(reply, count, from, from + (to - from) * (count - 1) / count + 1, dueMillis);
                savedBytes.add(body.length);
            }
            from = to;
        }
    }

    private long recordsBy(long elapsedMillis) {
        return Math.round(elapsedMillis * recordsPerMilli);
    }

    private void keep(JsonNode reply, int count, long fromMillis, long toMillis, long dueMillis) throws IOException {
        if (reply.path("saved").asLong() != count) {
            throw new IOException("sent " + count + " good records, but the receipt is " + reply);
        }
        savedRecords.add(count);
        receipts.add(new Receipt(
                reply.required("position").asLong(),
                fromMillis,
                toMillis,
                dueMillis,
                System.currentTimeMillis(),
                reply.required("sealed_before").asLong(),
                count,
                reply.path("late").asLong()));
    }
}
