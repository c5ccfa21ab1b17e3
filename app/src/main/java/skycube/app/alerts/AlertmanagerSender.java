package skycube.app.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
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
import skycube.hub.alerts.AlertOutbox;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.alerts.LabelSanitizer;
import skycube.hub.alerts.SiteAlerts;

/** Posts what the {@link AlertOutbox} has for one Alertmanager, by its API v2. One request is under way at a time, so none overtakes another. */
final class AlertmanagerSender implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(AlertmanagerSender.class);

    private static final long IDLE_MILLIS = 100;
    private static final long RETRY_MILLIS = 1_000;
    private static final long LIST_EVERY_MILLIS = 5_000;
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
                List<AlertmanagerNotice> batch = outbox.next(receiver, SystemClock.now());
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

    /** Tells the outbox when the pages that it is about to end were last renewed. If that fails, they end when their wait is over. */
    private void listPagesInDoubt() throws InterruptedException {
        Now now = SystemClock.now();
        List<String> names = now.since(listedAt) < LIST_EVERY_MILLIS ? List.of() : outbox.namesInDoubt(now);
        if (names.isEmpty()) {
            return;
        }
        try {
            HttpResponse<String> reply = send(HttpRequest.newBuilder(ListedAlert.address(url, names)));
            for (ListedAlert listed : ListedAlert.parse(reply.body())) {
                outbox.onListed(listed.labels(), listed.endsAt(), SystemClock.now());
            }
        } catch (IOException e) {
            LOG.debug("The Alertmanager at {} does not list its alerts", url, e);
        }
        listedAt = SystemClock.now().elapsed();
    }

    private HttpResponse<String> post(List<AlertmanagerNotice> batch) throws IOException, InterruptedException {
        return send(HttpRequest.newBuilder(url.alerts())
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(json(batch)))));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        url.credentials()
                .ifPresent(userAndPassword -> request.header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString(userAndPassword.getBytes(UTF_8))));
        var reply = client.sendAsync(request.build(), BodyHandlers.limiting(BodyHandlers.ofString(), MAX_REPLY_BYTES));
        try {
            return reply.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException("it cannot be reached: " + e.getCause(), e);
        } catch (TimeoutException e) {
            throw new IOException("it did not reply within " + timeoutMillis + " ms", e);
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
                    .put("generatorURL", hub + "/console/" + (SiteAlerts.isName(name) ? "" : "#query=" + name));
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
        }
        failure = newest;
    }
}
