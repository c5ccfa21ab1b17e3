package skycube.lab.power;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.power.Producers.Saved;

/** Holds each site node's records and totals to the producers' receipts. */
record SiteJudge(List<NodeHttpClient> nodes, Producers producers, long startMillis, Consumer<String> violations) {
    /** A node answers this from the standing query's panes, while it has them. */
    static final String TOTALS = "SELECT count(*) AS n, sum(bytes) AS ids FROM requests";

    static final Duration RETENTION = Duration.ofMinutes(2);

    /** A node answers this from the records, and once those have expired from the roll-up. */
    private static final String OTHER_TOTALS = TOTALS + " WHERE status = 200";

    private static final long MINUTE_MILLIS = 60_000;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Compares the records that are sure to be kept, batch by batch, and the totals of all whole minutes that are sealed. */
    void check() throws IOException, InterruptedException {
        for (NodeHttpClient node : nodes) {
            Wait.until(node + " to give its records and totals", PATIENCE, () -> {
                long end = producers.settledBefore();
                var kept = new Span(
                        Span.sliceOf(Math.min(end, Math.max(startMillis, end - RETENTION.toMillis() / 2))), end);
                var minutes = new Span(minuteOf(startMillis), Math.max(minuteOf(startMillis), minuteOf(end)));
                checkRecords(node, kept);
                if (kept.length() > 0) {
                    checkTotals(node, TOTALS, kept);
                }
                if (minutes.length() > 0) {
                    checkTotals(node, OTHER_TOTALS, minutes);
                }
                return true;
            });
        }
    }

    /** After the settled span a node may have batches whose receipts are under way, but must have all that have one. */
    private void checkRecords(NodeHttpClient node, Span settled) throws IOException, InterruptedException {
        var span = new Span(settled.start(), System.currentTimeMillis());
        Map<Long, Saved> expected = savedIn(span).stream().collect(toMap(Saved::id, batch -> batch));
        var found = new HashMap<Long, Saved>();
        try (MappingIterator<JsonNode> records = NodeHttpClient.JSON
                .readerFor(JsonNode.class)
                .readValues(node.open("/v1/records?from=" + span.start() + "&to=" + span.end()))) {
            while (records.hasNextValue()) {
                JsonNode record = records.nextValue();
                var one = new Saved(
                        record.path("bytes").asLong(),
                        1,
                        record.path("position").asLong(),
                        record.path("booked").asLong());
                found.merge(
                        one.id(),
                        one,
                        (some, _) -> new Saved(one.id(), some.records() + 1, one.position(), one.booked()));
            }
        }
        var differing = new TreeSet<>(expected.keySet());
        found.values().stream()
                .filter(batch -> settled.contains(batch.booked()))
                .forEach(batch -> differing.add(batch.id()));
        differing.removeIf(id -> expected.get(id) instanceof Saved batch && batch.equals(found.get(id)));
        if (!differing.isEmpty()) {
            violations.accept("%s differs from the receipts in %d batches; expected %s, found %s"
                    .formatted(
                            node.name(),
                            differing.size(),
                            expected.get(differing.first()),
                            found.get(differing.first())));
        }
    }

    private void checkTotals(NodeHttpClient node, String sql, Span span) throws IOException, InterruptedException {
        Map<String, Object> question = Map.of("sql", sql, "from", span.start(), "to", span.end());
        NodeHttpClient.Reply reply = node.send(node.request("/v1/sql")
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(question))));
        if (reply.status() == 503) {
            throw new IOException(node + " answered " + reply);
        }
        if (!reply.isOk() || !isTotalOf(savedIn(span), reply.body().at("/rows/0"))) {
            violations.accept(node.name() + " differs from the receipts for " + question + ": " + reply);
        }
    }

    /** Whether a row of {@link #TOTALS} is about exactly those batches. */
    static boolean isTotalOf(List<Saved> batches, JsonNode row) {
        return row.path("n").asLong()
                        == batches.stream().mapToLong(Saved::records).sum()
                && row.path("ids").asLong()
                        == batches.stream()
                                .mapToLong(batch -> batch.id() * batch.records())
                                .sum();
    }

    private List<Saved> savedIn(Span span) {
        return producers.saved().stream()
                .filter(batch -> span.contains(batch.booked()))
                .toList();
    }

    private static long minuteOf(long millis) {
        return millis - millis % MINUTE_MILLIS;
    }
}
