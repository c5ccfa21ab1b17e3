package skycube.app.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.SystemClock;
import skycube.app.http.Json;
import skycube.app.topology.AlertmanagerUrl;
import skycube.cube.Now;
import skycube.cube.SpillChecks;
import skycube.hub.alerts.AlertOutbox;
import skycube.hub.alerts.Alerting;
import skycube.hub.alerts.AlertmanagerListing;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.alerts.LabelSanitizer;

/** Posts what the {@link AlertOutbox} has for one Alertmanager, by its API v2. One request is under way at a time, so none overtakes another. */
final class AlertmanagerSender implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(AlertmanagerSender.class);

    private static final long IDLE_MILLIS = 100;
    private static final long RETRY_MILLIS = 1_000;
    private static final long LIST_EVERY_MILLIS = 5_000;

    /** A rule's many batches share one list for this long. */
    private static final long LIST_LIFE_MILLIS = 500;

    /** A new page may be waiting behind a list. */
    private static final long LIST_TIMEOUT_MILLIS = 2_000;

    /** Lists that take this long get only a fifth of the time. */
    private static final long SLOW_LIST_MILLIS = 250;

    private static final int MAX_REPLY_BYTES = 8 << 20;
    private static final int REPLY_SHOWN = 200;

    private final AlertOutbox outbox;
    private final int receiver;
    private final AlertmanagerUrl url;
    private final URI hub;
    private final long timeoutMillis;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final LongAdder sent = new LongAdder();
    private final LongAdder failures = new LongAdder();
    private volatile Optional<String> failure = Optional.empty();
    private long listedAt = Now.LONG_AGO;
    private long restsFromListsUntil = Now.LONG_AGO;
    private Set<String> listedNames = Set.of();

    /** @param hub the address of this hub's HTTP port, for the links to its console */
    AlertmanagerSender(AlertOutbox outbox, int receiver, AlertmanagerUrl url, URI hub, long timeoutMillis) {
        this.outbox = outbox;
        this.receiver = receiver;
        this.url = url;
        this.hub = hub;
        this.timeoutMillis = timeoutMillis;
    }

    /** @param failure what went wrong with the latest request, if anything did */
    record Status(String url, Optional<String> failure, int backlog, long sent, long failures) {}

    Status status() {
        return new Status(url.toString(), failure, outbox.backlog(receiver), sent.sum(), failures.sum());
    }

    /** Runs until its thread is interrupted. */
    @Override
    public void run() {
        try {
            while (true) {
                List<AlertmanagerNotice> batch = nextBatch();
                if (batch.isEmpty()) {
                    listPagesInDoubt();
                    Thread.sleep(IDLE_MILLIS);
                } else if (!deliver(batch)) {
                    outbox.onFailed(receiver);
                    Thread.sleep(RETRY_MILLIS);
                }
            }
        } catch (InterruptedException _) {
            client.shutdownNow();
        }
    }

    /** Returns false if the batch must be sent again before any other. Otherwise it has told the outbox how that went. */
    private boolean deliver(List<AlertmanagerNotice> batch) throws InterruptedException {
        try {
            HttpResponse<String> reply = post(batch);
            if (reply.statusCode() / 100 == 2) {
                sent.add(batch.size());
                note(Optional.empty());
                outbox.onDelivered(receiver);
                return true;
            }
            String text = reply.body().replaceAll("\\p{Cntrl}+", " ").strip();
            note(Optional.of("it replied " + reply.statusCode() + " "
                    + text.substring(0, Math.min(text.length(), REPLY_SHOWN))));
            boolean isRefused = reply.statusCode() == 400 || reply.statusCode() == 422;
            if (isRefused) {
                outbox.onRefused(receiver, SystemClock.now());
            }
            return isRefused;
        } catch (IOException e) {
            note(Optional.of(String.valueOf(e.getMessage())));
            return false;
        }
    }

    private List<AlertmanagerNotice> nextBatch() throws InterruptedException {
        Now now = SystemClock.now();
        List<AlertmanagerNotice> batch = outbox.next(receiver, now);
        Set<String> names = outbox.namesToCheck(receiver, now);
        if (names.isEmpty()) {
            return batch;
        }
        if (now.since(listedAt) >= LIST_LIFE_MILLIS || !listedNames.containsAll(names)) {
            list(names);
        }
        return outbox.withoutOutdated(receiver, failure.isPresent() && listedNames.isEmpty(), SystemClock.now());
    }

    private void listPagesInDoubt() throws InterruptedException {
        Now now = SystemClock.now();
        if (now.since(listedAt) >= LIST_EVERY_MILLIS) {
            list(outbox.namesInDoubt(now));
        }
    }

    /** Tells the outbox which pages of those names the Alertmanager holds. If that fails, the hub goes by its own answers. */
    private void list(Set<String> names) throws InterruptedException {
        Now began = SystemClock.now();
        listedNames = Set.of();
        if (names.isEmpty() || began.elapsed() < restsFromListsUntil) {
            return;
        }
        try {
            var lapseTimes = new HashMap<SortedMap<String, String>, Long>();
            ListedAlert.parse(get(ListedAlert.address(url, names)).body())
                    .forEach(alert -> lapseTimes.put(alert.labels(), alert.endsAt()));
            // The uptime is read last, so that it reveals any restart before the list was made.
            outbox.onListed(receiver, new AlertmanagerListing(names, lapseTimes, uptimeMillis()), SystemClock.now());
            listedNames = names;
        } catch (IOException e) {
            LOG.debug("The Alertmanager at {} does not list its alerts", url, e);
        }
        listedAt = SystemClock.now().elapsed();
        long tookMillis = listedAt - began.elapsed();
        restsFromListsUntil = listedAt + (tookMillis < SLOW_LIST_MILLIS ? 0 : 4 * tookMillis);
    }

    /** Both times are by the Alertmanager's own clock. Its {@code uptime} is when it started. */
    private long uptimeMillis() throws InterruptedException {
        try {
            HttpResponse<String> reply = get(url.status());
            return Duration.between(
                            Instant.parse(Json.MAPPER
                                    .readTree(reply.body())
                                    .path("uptime")
                                    .asText()),
                            DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                                    reply.headers().firstValue("Date").orElse(""), Instant::from))
                    .toMillis();
        } catch (IOException | DateTimeParseException | ArithmeticException e) {
            LOG.debug("The Alertmanager at {} does not say since when it runs", url, e);
            return 0;
        }
    }

    private HttpResponse<String> get(URI address) throws IOException, InterruptedException {
        HttpResponse<String> reply = send(HttpRequest.newBuilder(address), LIST_TIMEOUT_MILLIS);
        if (reply.statusCode() != 200) {
            throw new IOException("it replied " + reply.statusCode());
        }
        return reply;
    }

    private HttpResponse<String> post(List<AlertmanagerNotice> batch) throws IOException, InterruptedException {
        SpillChecks.beforeOutput();
        return send(
                HttpRequest.newBuilder(url.alerts())
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(json(batch)))),
                timeoutMillis);
    }

    private HttpResponse<String> send(HttpRequest.Builder request, long limitMillis)
            throws IOException, InterruptedException {
        url.credentials()
                .ifPresent(userAndPassword -> request.header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString(userAndPassword.getBytes(UTF_8))));
        var reply = client.sendAsync(request.build(), BodyHandlers.limiting(BodyHandlers.ofString(), MAX_REPLY_BYTES));
        try {
            return reply.get(limitMillis, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException("it cannot be reached: " + e.getCause(), e);
        } catch (TimeoutException e) {
            throw new IOException("it did not reply within " + limitMillis + " ms", e);
        } finally {
            reply.cancel(true);
        }
    }

    private ArrayNode json(List<AlertmanagerNotice> batch) {
        ArrayNode alerts = Json.MAPPER.createArrayNode();
        for (AlertmanagerNotice notice : batch) {
            String name = notice.labels().getOrDefault(LabelSanitizer.ALERT_NAME, "");
            alerts.addObject()
                    .putPOJO("labels", notice.labels())
                    .putPOJO("annotations", notice.annotations())
                    .put("startsAt", Instant.ofEpochMilli(notice.startsAt()).toString())
                    .put("endsAt", Instant.ofEpochMilli(notice.endsAt()).toString())
                    .put("generatorURL", hub + "/console/" + (Alerting.isOwnAlert(name) ? "" : "#query=" + name));
        }
        return alerts;
    }

    /** The log hears only of changes. */
    private void note(Optional<String> newest) {
        if (newest.isPresent()) {
            failures.increment();
        }
        if (newest.isPresent() && failure.isEmpty()) {
            LOG.warn("The Alertmanager at {} does not take this hub's alerts: {}", url, newest.get());
        } else if (newest.isEmpty() && failure.isPresent()) {
            LOG.info("The Alertmanager at {} takes this hub's alerts again", url);
            restsFromListsUntil = Now.LONG_AGO;
        }
        failure = newest;
    }
}
