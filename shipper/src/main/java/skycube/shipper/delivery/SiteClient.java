package skycube.shipper.delivery;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import skycube.shipper.refusal.ShipperStopException;

/**
 * Posts batches to one node of a site over HTTP. A paused node cannot be told from a slow network. So a call returns in
 * time for the next node to be tried, but leaves one request under way. Otherwise a batch that needs longer could never
 * arrive.
 */
public final class SiteClient implements RetryingSender.Destination {
    /**
     * With the sender's longest pause, this stays under the 10 s in which a producer must try another node to stay
     * punctual.
     */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A slower request is taken to be broken. It may share its way with three others. */
    private static final int MIN_BYTES_PER_MILLI = 1;

    /** A site takes an earlier time for one in seconds, and refuses it. */
    private static final long EARLIEST_MILLIS = 1_000_000_000_000L;

    /** The site then fits each value to its column, whose type and optionality a format does not know. */
    private static final String LOOSE_SPELLING = "?format=json";

    private static final String BINARY = "application/x-skycube-batch";

    private record Answered(RetryingSender.Reply reply, long tookMillis) {
        /** A late 503 comes from a node that was paused or had no quorum, and says nothing of the way. */
        long patienceMillis() {
            return reply.status() >= 500 ? 0 : 2 * tookMillis;
        }
    }

    private record Attempt(Future<?> request, CompletableFuture<Answered> outcome, long startNanos) {}

    private final HttpClient http;
    private final URI url;
    private final IngestToken token;
    private final BinaryFormatNegotiation negotiation;
    private final long usualTimeoutMillis;
    /**
     * Twice what the last request took to end, so that a way that is known to be slow does not carry each batch several
     * times.
     */
    private long patienceMillis;

    private @Nullable Attempt oldest;
    private volatile String leadersUrl = "";

    SiteClient(HttpClient http, URI url, String token, Duration timeout) {
        this(
                http,
                url,
                new IngestToken(() -> token, false),
                timeout,
                new BinaryFormatNegotiation(_ -> BinaryFormatNegotiation.NONE));
    }

    private SiteClient(
            HttpClient http, URI url, IngestToken token, Duration timeout, BinaryFormatNegotiation negotiation) {
        this.negotiation = negotiation;
        this.http = http;
        this.url = url;
        this.token = token;
        this.usualTimeoutMillis = timeout.toMillis();
    }

    public static HttpClient httpClient(@Nullable SSLContext tls) {
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
        return (tls == null ? http : http.sslContext(tls)).build();
    }

    /** These clients send binary batches to a node that offers to take them. */
    public static List<RetryingSender.Destination> connect(
            HttpClient http,
            List<URI> nodes,
            IngestToken token,
            Function<String, BinaryFormatNegotiation.Converter> converters) {
        return nodes.stream()
                .<RetryingSender.Destination>map(node ->
                        new SiteClient(http, recordsOf(node), token, TIMEOUT, new BinaryFormatNegotiation(converters)))
                .toList();
    }

    @Override
    public RetryingSender.Reply post(Batch batch) throws InterruptedException {
        long longestMillis = usualTimeoutMillis + batch.body().length / MIN_BYTES_PER_MILLI;
        cancelOldestIfOfNoUse(longestMillis);
        // The oldest request may hang on a dead connection, so a new one goes beside it.
        Attempt newest = oldest != null && oldest.outcome.isDone() ? oldest : send(batch);
        oldest = Objects.requireNonNullElse(oldest, newest);
        long timeoutMillis = Math.clamp(patienceMillis, usualTimeoutMillis, longestMillis);
        patienceMillis = 0;
        try {
            Answered answered = oldest.outcome
                    .applyToEither(newest.outcome, Function.identity())
                    .get(timeoutMillis, TimeUnit.MILLISECONDS);
            patienceMillis = answered.patienceMillis();
            cancelOldest();
            return answered.reply;
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } catch (TimeoutException _) {
            return RetryingSender.Reply.none(url + ": no reply in " + timeoutMillis + " ms");
        } finally {
            if (newest != oldest) {
                newest.request.cancel(true);
            }
        }
    }

    @Override
    public List<RetryingSender.Reply> postTogether(List<Batch> requests) throws InterruptedException {
        return awaitAll(requests.stream().map(this::send).toList());
    }

    @Override
    public RetryingSender.Reply changeLease(LeaseChange change) throws InterruptedException {
        var request = HttpRequest.newBuilder(url.resolve("/v1/leases/" + change.producer()))
                .method(change.sentThroughMillis().isPresent() ? "PUT" : "DELETE", HttpRequest.BodyPublishers.noBody());
        return awaitAll(List.of(send(request, change.sequence(), change.sentThroughMillis())))
                .getFirst();
    }

    private List<RetryingSender.Reply> awaitAll(List<Attempt> attempts) throws InterruptedException {
        try {
            CompletableFuture.allOf(attempts.stream().map(Attempt::outcome).toArray(CompletableFuture[]::new))
                    .get(usualTimeoutMillis, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // Cancelling ends the requests that are left, and they count as unanswered.
        } finally {
            attempts.forEach(attempt -> attempt.request.cancel(true));
        }
        var none = new Answered(RetryingSender.Reply.none(url + ": no reply in time"), 0);
        return attempts.stream().map(one -> one.outcome.getNow(none).reply).toList();
    }

    /** A request that failed while other nodes were tried says nothing of this node now, and must not use up its turn. */
    private void cancelOldestIfOfNoUse(long longestMillis) {
        if (oldest == null) {
            return;
        }
        if (!oldest.outcome.isDone()) {
            if (millisSince(oldest.startNanos) > longestMillis) {
                cancelOldest();
            }
        } else if (oldest.outcome.join().reply.mayPass()) {
            patienceMillis = oldest.outcome.join().patienceMillis();
            cancelOldest();
        }
    }

    @Override
    public boolean isLedBy(RetryingSender.Destination other) {
        return other instanceof SiteClient node
                && leadersUrl.equalsIgnoreCase(node.url.getScheme() + "://" + node.url.getRawAuthority());
    }

    @Override
    public void abandon() {
        cancelOldest();
        patienceMillis = 0;
    }

    private void cancelOldest() {
        if (oldest != null) {
            oldest.request.cancel(true);
            oldest = null;
        }
    }

    private Attempt send(Batch batch) {
        var request = HttpRequest.newBuilder(URI.create(url + LOOSE_SPELLING))
                .header("Skycube-Producer", batch.producer())
                .header("Skycube-Site", batch.site());
        negotiation
                .convert(batch)
                .ifPresentOrElse(
                        binary -> request.header("Content-Type", BINARY)
                                .POST(HttpRequest.BodyPublishers.ofByteArray(binary)),
                        () -> request.header("Content-Type", "application/x-ndjson")
                                .header("Content-Encoding", "zstd")
                                .header("Skycube-Wants-Schema", "1")
                                .POST(HttpRequest.BodyPublishers.ofByteArray(batch.body())));
        return send(request, batch.sequence(), batch.sentThroughMillis());
    }

    private Attempt send(HttpRequest.Builder request, long sequence, OptionalLong sentThroughMillis) {
        String bearer = token.text();
        request.header("Authorization", "Bearer " + bearer);
        if (sequence != LeaseChange.NO_SEQUENCE) {
            request.header("Skycube-Sequence", Long.toString(sequence));
        }
        sentThroughMillis.ifPresent(
                millis -> request.header("Skycube-Sent-Through", Long.toString(Math.max(millis, EARLIEST_MILLIS))));
        long startNanos = System.nanoTime();
        var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        return new Attempt(
                pending,
                pending.handle((reply, trouble) -> new Answered(
                        trouble == null
                                ? replyOf(reply, bearer)
                                : RetryingSender.Reply.none(
                                        url + ": " + Objects.requireNonNullElse(trouble.getCause(), trouble)),
                        millisSince(startNanos))),
                startNanos);
    }

    private RetryingSender.Reply replyOf(HttpResponse<String> reply, String bearer) {
        if ((reply.statusCode() == 401 || reply.statusCode() == 403) && token.onRefused(bearer)) {
            String detail = new RetryingSender.Reply(reply.statusCode(), reply.body(), 0).detail();
            return RetryingSender.Reply.none(
                    "the site refuses the token, so --token-file is read again at each try (" + detail + ")");
        }
        leadersUrl = reply.headers().firstValue("Skycube-Leader").orElse("");
        reply.headers().firstValue("Skycube-Schema").ifPresent(negotiation::onOffered);
        if (reply.statusCode() != 200
                && reply.request().headers().allValues("Content-Type").contains(BINARY)) {
            negotiation.withdraw();
            // Only a conflict over lines says which of them are bad.
            if (reply.statusCode() == 415 || reply.statusCode() == 409) {
                return RetryingSender.Reply.none(url + " wants this batch as lines");
            }
        }
        String retryAfter = reply.headers().firstValue("Retry-After").orElse("");
        long waitMillis = retryAfter.matches("\\d{1,6}") ? 1_000 * Long.parseLong(retryAfter) : 0;
        return new RetryingSender.Reply(reply.statusCode(), reply.body(), waitMillis);
    }

    private static long millisSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private static URI recordsOf(URI node) {
        if (!("http".equals(node.getScheme()) || "https".equals(node.getScheme())) || node.getHost() == null) {
            throw new ShipperStopException("--to: expected a URL such as https://fra-1.example:7010, found " + node);
        }
        return node.resolve("/v1/records");
    }
}
