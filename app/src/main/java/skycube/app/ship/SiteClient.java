package skycube.app.ship;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import skycube.app.Failure;
import skycube.app.security.Tls;

/** Posts batches to one node of a site over HTTP. */
final class SiteClient implements Courier.Destination {
    /** With the courier's longest pause, under the 10 s in which a producer must try another node to stay punctual. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A way that is slower than this is taken to be broken. */
    private static final int MIN_BYTES_PER_MILLI = 4;

    private final HttpClient http;
    private final URI url;
    private final String token;
    private final long usualTimeoutMillis;
    /** It grows while this node is slow, or a batch that needs longer to travel would be cut off for ever. */
    private long patienceMillis;

    SiteClient(HttpClient http, URI url, String token, Duration timeout) {
        this.http = http;
        this.url = url;
        this.token = token;
        this.usualTimeoutMillis = timeout.toMillis();
    }

    static List<Courier.Destination> connect(List<URI> nodes, String token, @Nullable Path authority) {
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
        if (authority != null) {
            http.sslContext(Tls.forClients(authority));
        }
        HttpClient shared = http.build();
        return nodes.stream()
                .<Courier.Destination>map(node -> new SiteClient(shared, recordsOf(node), token, TIMEOUT))
                .toList();
    }

    @Override
    public Courier.Reply post(ShipperCheckpoint batch) throws InterruptedException {
        var request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/x-ndjson")
                .header("Content-Encoding", "zstd")
                .header("Skycube-Producer", batch.producer())
                .header("Skycube-Sequence", Long.toString(batch.sequence()))
                .header("Skycube-Site", batch.site())
                .POST(HttpRequest.BodyPublishers.ofByteArray(batch.body()));
        long timeoutMillis = Math.clamp(
                patienceMillis, usualTimeoutMillis, usualTimeoutMillis + batch.body().length / MIN_BYTES_PER_MILLI);
        long startNanos = System.nanoTime();
        var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            HttpResponse<String> reply = pending.get(timeoutMillis, TimeUnit.MILLISECONDS);
            String retryAfter = reply.headers().firstValue("Retry-After").orElse("");
            long waitMillis = retryAfter.matches("\\d{1,6}") ? 1_000 * Long.parseLong(retryAfter) : 0;
            return new Courier.Reply(reply.statusCode(), reply.body(), waitMillis);
        } catch (ExecutionException e) {
            return Courier.Reply.none(url + ": " + e.getCause());
        } catch (TimeoutException _) {
            pending.cancel(true);
            return Courier.Reply.none(url + ": no reply in " + timeoutMillis + " ms");
        } finally {
            patienceMillis = 2 * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        }
    }

    private static URI recordsOf(URI node) {
        if (!("http".equals(node.getScheme()) || "https".equals(node.getScheme())) || node.getHost() == null) {
            throw new Failure("--to: expected a URL such as https://fra-1.example:7010, found " + node);
        }
        return node.resolve("/v1/records");
    }
}
