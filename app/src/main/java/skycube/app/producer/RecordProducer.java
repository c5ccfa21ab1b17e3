package skycube.app.producer;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.shipper.delivery.Batch;
import skycube.shipper.delivery.BatchVerdict;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.delivery.SiteClient;
import skycube.shipper.refusal.ShipperStopException;

/**
 * Sends records to one site in binary batches. It tries node after node until a batch is saved, and the site saves it once. Records
 * that have no receipt yet are only in memory. For one thread at a time.
 */
public final class RecordProducer {
    /**
     * @param name no two producers of a site may have the same
     * @param tls null for plain HTTP, or to trust what the JVM trusts
     */
    public record Settings(
            String name,
            String site,
            List<URI> nodes,
            String token,
            @Nullable SSLContext tls) {}

    // A batch may have to go as lines, of which a site takes 16 MiB. These estimate their length generously.
    private static final long FULL_BYTES = 7 << 20;
    private static final long LINE_BYTES_PER_FIELD = 32;
    private static final long LINE_BYTES_PER_CHARACTER = 6;

    private final Settings settings;
    private final RetryingSender sender;
    /** The newest that a node has told. */
    private final AtomicReference<Schema> offered = new AtomicReference<>(new Schema("", List.of(), List.of()));

    private Schema schema;
    private BatchBuilder records;
    private long lineBytes;
    private @Nullable Batch unsaved;
    /** It begins above every number that an earlier run under this name can have reached. */
    private long sequence = 1_000 * System.currentTimeMillis();

    /**
     * Waits until a node has told the schema.
     *
     * @throws ShipperStopException if the token or the site is wrong
     */
    public RecordProducer(Settings settings) throws InterruptedException {
        this.settings = settings;
        HttpClient http = SiteClient.httpClient(settings.tls());
        sender = new RetryingSender(
                settings.nodes().stream()
                        .<RetryingSender.Destination>map(
                                node -> new BinaryDestination(http, node, settings.token(), offered))
                        .toList(),
                Thread::sleep);
        var _ = deliver(new Batch(settings.name(), ++sequence, settings.site(), new byte[0]));
        schema = requireNonNull(offered.get());
        records = new BatchBuilder(schema);
    }

    public Schema schema() {
        return schema;
    }

    /**
     * @param values a string, a number or null for each of the schema's fields, in their order. Optional fields at the end may be left out.
     * @throws IllegalArgumentException if a value does not fit its field. The record is then not added.
     * @throws IllegalStateException if the batch {@linkplain #isFull is full}
     */
    public void add(long timeMillis, @Nullable Object... values) {
        if (isFull()) {
            throw new IllegalStateException("the batch is full, and must be flushed first");
        }
        long bytes = LINE_BYTES_PER_FIELD * (1 + schema.fields().size());
        for (Object value : values) {
            bytes += value instanceof String text ? LINE_BYTES_PER_CHARACTER * text.length() : 0;
        }
        if (bytes > FULL_BYTES) {
            throw new IllegalArgumentException("the record is larger than a whole batch may be");
        }
        records.add(
                timeMillis,
                Arrays.copyOf(values, Math.max(values.length, schema.fields().size())));
        lineBytes += bytes;
    }

    /** That takes about 17,000 usual records. */
    public boolean isFull() {
        return lineBytes >= FULL_BYTES;
    }

    /**
     * Waits until the records that were added are saved. If it throws, the next call sends the same batch again, and only that.
     *
     * @return a receipt, whose line numbers count the records from 1
     * @throws ShipperStopException for trouble that only an operator can mend
     */
    public BatchVerdict.Receipt flush() throws InterruptedException {
        if (unsaved == null) {
            byte[] body = records.size() == 0 ? new byte[0] : BatchCodec.encode(records.build());
            unsaved = new Batch(settings.name(), ++sequence, settings.site(), body);
            lineBytes = 0;
        }
        BatchVerdict.Receipt receipt = deliver(unsaved);
        unsaved = null;
        if (records.size() == 0 && !schema.equals(offered.get())) {
            schema = requireNonNull(offered.get());
            records = new BatchBuilder(schema);
        }
        return receipt;
    }

    private BatchVerdict.Receipt deliver(Batch batch) throws InterruptedException {
        return switch (sender.deliver(batch)) {
            case BatchVerdict.Receipt receipt -> receipt;
            case BatchVerdict.OutOfService verdict -> throw new ShipperStopException(verdict.detail());
            case BatchVerdict.OtherSite other ->
                throw new ShipperStopException("a node belongs to " + other.name() + ", not to " + settings.site());
        };
    }
}
