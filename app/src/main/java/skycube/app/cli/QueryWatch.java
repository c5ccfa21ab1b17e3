package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.app.Failure;
import skycube.app.http.Json;
import skycube.app.topology.Times;

/**
 * Follows a query through the loss of hubs. Before it opens a stream at any hub, it asks that hub for each open window
 * {@code after} the revision last shown; the hub's own promise then keeps the stream from regressing.
 */
final class QueryWatch {
    /** Three missed heartbeats. */
    private static final int SILENCE_MILLIS = 10_000;

    private static final long RETRY_MILLIS = 500;
    /** A stream may repeat final answers that were shown. This many are remembered, the newest. */
    private static final int FINALS_REMEMBERED = 100_000;

    private final List<Client> hubs;
    private final String path;
    /** The URL's parameters that choose the rows, each after an ampersand. */
    private final String rows;

    private final Consumer<String> remark;
    /** By window, the revision last shown. */
    private final TreeMap<Long, String> open = new TreeMap<>();

    /** The query that had the name when a hub was first reached. */
    private @Nullable JsonNode query;

    private final TreeSet<Long> finals = new TreeSet<>();
    /** The oldest window whose final may yet have to be shown. A hub may not have shown that window at all. */
    private OptionalLong owedFrom = OptionalLong.empty();

    QueryWatch(Client hubs, String query, String rows, Consumer<String> remark) {
        this.hubs = hubs.each();
        this.path = Client.queryPath(query);
        this.rows = rows;
        this.remark = remark;
    }

    /** Until the reader returns false, or the query is gone. */
    void run(Predicate<JsonNode> reader) throws InterruptedException {
        var lastTrouble = new HashMap<Client, String>();
        for (int turn = 0; ; turn++) {
            Client hub = hubs.get(turn % hubs.size());
            try {
                JsonNode followed = sameQueryAt(hub);
                if (catchUp(hub, followed, reader)) {
                    follow(hub, followed, reader);
                }
                return;
            } catch (Failure trouble) {
                if (trouble.exitCode() != Failure.UNAVAILABLE) {
                    throw trouble;
                }
                String text = String.valueOf(trouble.getMessage());
                if (!text.equals(lastTrouble.put(hub, text))) {
                    remark.accept(text + "; trying on");
                }
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    private JsonNode sameQueryAt(Client hub) {
        JsonNode named = hub.get(path);
        if (query != null && !query.get("id").equals(named.get("id"))) {
            throw new Failure(Failure.REFUSED, "the name now stands for another query");
        }
        query = named;
        return named;
    }

    private boolean catchUp(Client hub, JsonNode followed, Predicate<JsonNode> reader) {
        for (var window : new TreeMap<>(open).entrySet()) {
            try {
                String parameters = rows + "&after=" + Client.encode(window.getValue());
                if (!offer(hub.get(Client.pathIn(followed, "/windows/" + window.getKey()) + parameters), reader)) {
                    return false;
                }
            } catch (Client.Refusal refusal) {
                switch (refusal.status) {
                    // Either this hub's clock has not reached the window yet, or the next try finds the query gone.
                    case 404 -> throw new Failure(Failure.UNAVAILABLE, String.valueOf(refusal.getMessage()));
                    // It stays open here, since the other hub may still have it.
                    case 410 ->
                        remark.accept("The window from %s is gone: %s"
                                .formatted(Instant.ofEpochMilli(window.getKey()), refusal.getMessage()));
                    default -> throw refusal;
                }
            }
        }
        return true;
    }

    private void follow(Client hub, JsonNode followed, Predicate<JsonNode> reader) {
        String from = owedFrom.isPresent() ? "&from=" + skipShown(followed, owedFrom.getAsLong()) : "";
        Client.Reply reply = hub.send("GET", Client.pathIn(followed, "/stream") + rows + from, null, SILENCE_MILLIS);
        if (owedFrom.isEmpty() && reply.headers().apply("Skycube-Unfinished-From") instanceof String start) {
            owedFrom = OptionalLong.of(Long.parseLong(start));
        }
        try (var lines = new BufferedReader(new InputStreamReader(reply.body(), UTF_8))) {
            for (String line; (line = lines.readLine()) != null; ) {
                if (line.equals("event: deleted")) {
                    throw new Failure(Failure.REFUSED, "the query was deleted");
                }
                if (line.startsWith("data: ")
                        && !offer(Json.MAPPER.readTree(line.substring("data: ".length())), reader)) {
                    return;
                }
            }
            throw new EOFException("the stream ended");
        } catch (IOException e) {
            throw new Failure(Failure.UNAVAILABLE, reply.node() + ": " + e.getMessage());
        }
    }

    /** The first window from that one on whose final has not been shown. */
    private long skipShown(JsonNode followed, long start) {
        long slide = Times.duration(followed.get("slide").asText());
        long first = finals.size() < FINALS_REMEMBERED ? start : Math.max(start, finals.first());
        while (finals.contains(first)) {
            first += slide;
        }
        return first;
    }

    private boolean offer(JsonNode answer, Predicate<JsonNode> reader) {
        long start = answer.at("/window/start").asLong();
        if (finals.contains(start)) {
            return true;
        }
        if (answer.get("final").asBoolean()) {
            open.remove(start);
            finals.add(start);
            if (finals.size() > FINALS_REMEMBERED) {
                finals.pollFirst();
            }
        } else {
            open.put(start, answer.get("revision").asText());
        }
        return reader.test(answer);
    }
}
