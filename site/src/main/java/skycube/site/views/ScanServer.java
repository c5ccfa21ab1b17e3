package skycube.site.views;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewCodec;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.PickedRecords;
import skycube.site.CommittedRecords;
import skycube.site.RecordsBehindException;
import skycube.site.ScanPeer;

/**
 * Scans stripes for the site's other nodes, each on one thread. It answers only if it has applied the stripe's seal at the asker's
 * position, and has read every record. Safe for any thread.
 *
 * <pre>
 * request  start end sealPosition maxReplyBytes view   see {@link ViewCodec}
 * reply    (totals values)*                            see {@link EncodedTotals}; for log lines, {@link PickedRecords#write}
 * </pre>
 */
public final class ScanServer implements ScanPeer {
    /** A scan whose stripe waits behind more has as a rule taken it back by then. */
    private static final int MAX_WAITING = 16;

    private final Supplier<CommittedRecords> records;
    private final Supplier<Schema> schema;
    private final LongSupplier position;
    private final RecordScanner scanner;
    private final RecordLister lister;
    private final BoundedTaskExecutor lane;

    /** @param position the newest that the log has told */
    ScanServer(
            SiteCube.Parts parts,
            Supplier<Schema> schema,
            LongSupplier position,
            RecordScanner scanner,
            RecordLister lister) {
        this.records = parts.records();
        this.schema = schema;
        this.position = position;
        this.scanner = scanner;
        this.lister = lister;
        // One core is left to the log, which needs a follower for each receipt.
        lane = new BoundedTaskExecutor(
                scanner::startYielding, Math.max(1, parts.settings().threads() - 1));
    }

    static byte[] request(View view, Span stripe, long sealPosition, long maxReplyBytes) {
        var out = new ByteWriter()
                .varint(stripe.start())
                .varint(stripe.end())
                .varint(sealPosition)
                .varint(maxReplyBytes);
        ViewCodec.write(view, out);
        return out.toArray();
    }

    static List<EncodedTotals> chunksOf(ByteReader reply) {
        var chunks = new ArrayList<EncodedTotals>();
        while (reply.remaining() > 0) {
            chunks.add(new EncodedTotals(reply.bytes(), reply.bytes()));
        }
        return chunks;
    }

    @Override
    public CompletableFuture<byte[]> scan(byte[] request) {
        return lane.waiting() < MAX_WAITING
                ? CompletableFuture.supplyAsync(() -> reply(request), lane)
                : CompletableFuture.failedFuture(new RejectedExecutionException("too many scans are waiting"));
    }

    /** Scans on the caller's thread. */
    public byte[] reply(byte[] bytes) {
        var request = new ByteReader(bytes);
        var stripe = new Span(request.varint(), request.varint());
        long sealPosition = request.varint();
        long maxBytes = request.varint();
        View view = ViewCodec.read(schema.get(), request);
        var scan = new RecordScanner.Scan(stripe, position.getAsLong());
        if (scan.throughPosition() < sealPosition || records.get().sealPosition(stripe.end()) != sealPosition) {
            throw new RecordsBehindException("the seal at position " + sealPosition);
        }
        var out = new ByteWriter();
        if (view.listsRecords()) {
            lister.listAlone(view, scan).write(out);
            requireWithin(maxBytes, out);
        } else {
            scanner.chunksAlone(
                    scan,
                    view,
                    chunk -> requireWithin(maxBytes, out.bytes(chunk.totals()).bytes(chunk.values())));
        }
        return out.toArray();
    }

    private static void requireWithin(long maxBytes, ByteWriter reply) {
        if (reply.size() > maxBytes) {
            throw new RejectedExecutionException("the reply would have over " + maxBytes + " bytes");
        }
    }
}
