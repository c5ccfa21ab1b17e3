package skycube.lab.power;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.power.Producers.Saved;

/**
 * Reads one query's windows at one hub. No answer may regress, each exact one must fit the receipts, and each window must become final.
 * The query is either {@link SiteJudge#TOTALS}, or has a row for each record.
 */
final class HubJudge {
    private static final long POLL_MILLIS = 200;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private record Seen(
            Span window, long through, boolean isExact, boolean isFinal, long rowCount, JsonNode firstRow) {}

    private final NodeHttpClient hub;
    private final RegisteredQuery query;
    private final Producers producers;
    private final Consumer<String> violations;
    private final Map<Span, Seen> newest = new ConcurrentHashMap<>();
    private final Set<Seen> all = ConcurrentHashMap.newKeySet();

    HubJudge(NodeHttpClient hub, RegisteredQuery query, Producers producers, Consumer<String> violations) {
        this.hub = hub;
        this.query = query;
        this.producers = producers;
        this.violations = violations;
    }

    /** Runs until it is interrupted. It goes on reading the newest finals, which a cut is likeliest to harm. */
    void watch() throws InterruptedException {
        while (true) {
            long finalsFrom = newest.values().stream()
                            .filter(Seen::isFinal)
                            .mapToLong(seen -> seen.window.start())
                            .max()
                            .orElse(0)
                    - query.windowMillis();
            for (Span window : query.windowsWithin(new Span(0, System.currentTimeMillis() + query.windowMillis()))) {
                if (window.start() >= finalsFrom || !isFinal(window)) {
                    read(window);
                }
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    /** Reads each window that ends by then once more, and judges all that was seen of them. Returns how many answers that was. */
    long finish(long endMillis) throws IOException, InterruptedException {
        for (Span window : query.windowsWithin(new Span(0, endMillis))) {
            Wait.until(
                    hub + " to have the final of " + query.name() + " for " + window,
                    PATIENCE,
                    () -> read(window) && isFinal(window));
        }
        List<Seen> judged = all.stream()
                .filter(seen -> seen.isExact && seen.window.end() <= endMillis)
                .toList();
        judged.stream()
                .filter(seen -> !fitsReceipts(seen))
                .forEach(seen -> report("differs from the receipts: " + seen));
        return judged.size();
    }

    private boolean fitsReceipts(Seen seen) {
        List<Saved> covered = producers.saved().stream()
                .filter(batch ->
                        seen.window.contains(batch.booked()) && (seen.isFinal || batch.position() <= seen.through))
                .toList();
        return query.sql().equals(SiteJudge.TOTALS)
                ? SiteJudge.isTotalOf(covered, seen.firstRow)
                : seen.rowCount == covered.stream().mapToLong(Saved::records).sum();
    }

    private boolean isFinal(Span window) {
        return newest.get(window) instanceof Seen seen && seen.isFinal;
    }

    /** Returns whether the hub gave an answer. Reads take turns, so that a later one is never compared as the earlier. */
    private synchronized boolean read(Span window) throws InterruptedException {
        NodeHttpClient.Reply reply;
        try {
            reply = hub.get(query.path(window.start(), query.sql().equals(SiteJudge.TOTALS) ? 1 : 0));
        } catch (IOException _) {
            return false;
        }
        if (reply.isOk()) {
            note(window, reply.body());
        } else if (reply.status() == 410 || (reply.status() == 404 && newest.containsKey(window))) {
            report("has lost " + window + ": " + reply);
        }
        return reply.isOk();
    }

    private void note(Span window, JsonNode answer) {
        var seen = new Seen(
                window,
                answer.path("sites")
                        .valueStream()
                        .mapToLong(site -> site.path("through").asLong())
                        .sum(),
                answer.path("exact").asBoolean(),
                answer.path("final").asBoolean(),
                answer.path("row_count").asLong(),
                answer.at("/rows/0"));
        all.add(seen);
        if (newest.put(window, seen) instanceof Seen before
                && (seen.through < before.through || (before.isFinal && !seen.equals(before)))) {
            report("went back from " + before + " to " + seen);
        }
    }

    private void report(String what) {
        violations.accept(query.name() + " at " + hub.name() + " " + what);
    }
}
