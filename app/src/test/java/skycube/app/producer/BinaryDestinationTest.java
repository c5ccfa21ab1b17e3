package skycube.app.producer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.shipper.delivery.Batch;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteTime;
import skycube.site.ingest.BinaryBody;
import skycube.site.ingest.BodyCompression;
import skycube.site.ingest.BodyException;
import skycube.site.ingest.Format;
import skycube.site.ingest.IngestService;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;

/** A site's intake and log behind a bare HTTP server. */
class BinaryDestinationTest {
    private static final long NOW = 1_800_000_000_000L;

    private final LogState log = new LogState(new MemoryRecords());
    private volatile long clock = NOW;
    private final IngestService ingest = new IngestService(
            Schema.CDN,
            () -> SiteTime.exactly(clock),
            batch -> CompletableFuture.completedFuture(
                    log.apply(new Command.Save(batch, BatchCodec.encode(batch.batch())))
                            .orElseThrow()),
            0);

    @Test
    void aBatchThatWasSavedAsLinesGetsItsReceiptAgainOnceTheSiteWouldTakeItInBinary() throws Exception {
        log.apply(new Command.Seal(NOW, 0));
        var records =
                new BatchBuilder(Schema.CDN).add(NOW, "a", "/", 200, 1, 1).add(NOW + 601_000, "a", "/", 200, 1, 1);
        var batch = new Batch("edge", 7, "fra", BatchCodec.encode(records.build()));
        HttpServer site = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
        site.start();
        try (var http = HttpClient.newHttpClient()) {
            var url = URI.create("http://127.0.0.1:" + site.getAddress().getPort());
            var node = new BinaryDestination(http, url, "token", new AtomicReference<>(Schema.CDN));

            var first = node.post(batch);
            clock += 2_000;

            assertThat(first.json().path("saved").asInt()).isOne();
            assertThat(node.post(batch)).isEqualTo(first);
        } finally {
            site.stop(0);
        }
    }

    private void serve(HttpExchange call) throws IOException {
        Format format = BinaryBody.MEDIA_TYPE.equals(call.getRequestHeaders().getFirst("Content-Type"))
                ? Format.BINARY
                : Format.NDJSON;
        var request = new IngestService.Request(
                call.getRequestBody(), format, BodyCompression.IDENTITY, new IngestService.Sequence("edge", 7), "test");
        try {
            if (ingest.take(request) instanceof Receipt receipt) {
                reply(call, 200, "{\"saved\":" + receipt.saved() + "}");
            } else {
                reply(call, 409, "{\"newest_sequence\":7}");
            }
        } catch (BodyException _) {
            reply(call, 415, "{}");
        }
    }

    private static void reply(HttpExchange call, int status, String body) throws IOException {
        try (call) {
            call.sendResponseHeaders(status, body.length());
            call.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
