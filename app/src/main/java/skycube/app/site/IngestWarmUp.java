package skycube.app.site;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import skycube.app.http.Json;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteTime;
import skycube.site.ingest.BodyCompression;
import skycube.site.ingest.Format;
import skycube.site.ingest.IngestService;

/**
 * Takes a few batches through everything but the log before the node serves. A cold JVM is ten times slower with its
 * first batch, and a punctual record that is slow inside the node can be overtaken by a seal.
 */
final class IngestWarmUp {
    private static final int LINES = 2_000;
    private static final int BATCHES = 3;

    private IngestWarmUp() {}

    static void run(Schema schema) throws IOException {
        var ingest = new IngestService(
                schema, () -> SiteTime.exactly(0), submission -> pretendToSave(schema, submission), 0);
        byte[] body = new WarmUpLineGenerator(schema).next(LINES, 0);
        for (int batch = 0; batch < BATCHES; batch++) {
            var sequence = new IngestService.Sequence("rehearsal", batch);
            var request = new IngestService.Request(
                    new ByteArrayInputStream(body), Format.NDJSON, BodyCompression.IDENTITY, sequence, "");
            Json.MAPPER.writeValueAsBytes(ReceiptReplies.toJson((Receipt) ingest.take(request)));
        }
    }

    private static CompletableFuture<SiteLog.Outcome> pretendToSave(Schema schema, SiteLog.Submission submission) {
        Batch batch = BatchCodec.decode(schema, BatchCodec.encode(submission.batch()));
        return CompletableFuture.completedFuture(
                new Receipt(0, batch.size(), 0, 0, submission.rejected(), submission.rejectedCount()));
    }
}
