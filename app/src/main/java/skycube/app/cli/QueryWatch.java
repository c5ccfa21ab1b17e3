package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;
import skycube.app.http.Json;

/**
 * Follows queries through the loss of hubs. Before it opens a stream at any hub, it asks that hub for each open window
 * {@code after} the revision last shown; the hub's own promise then keeps the stream from regressing.
 */
final class QueryWatch {
    /** Three missed heartbeats. */
    private static final int SILENCE_MILLIS = 10_000;

    private static final long RETRY_MILLIS = 500;

    private final List<FailoverClient> hubs;
    private final Map<String, QueryWatchState> queries = new LinkedHashMap<>();
    /** The URL's parameters that choose the rows, each after an ampersand. */
    private final String rows;

    private final Consumer<String> remark;
    private final boolean isAlone;

    /** Of one query, the oldest window whose final may yet have to be shown. A hub may not have shown that window at all. */
    private OptionalLong owedFrom = OptionalLong.empty();

    /** Of several, the last id on their stream, which says the same. */
    private Optional<String> lastId = Optional.empty();

    QueryWatch(FailoverClient hubs, List<String> names, String rows, Consumer<String> remark) {
        this.hubs = hubs.each();
        names.forEach(name -> queries.put(name, new QueryWatchState(name, remark)));
        this.rows = rows;
        isAlone = queries.size() == 1;
        this.remark = remark;
    }

    /** Until the reader returns false, or the query is gone. */
    void run(Predicate<JsonNode> reader) throws InterruptedException {
        var lastTrouble = new HashMap<FailoverClient, String>();
        for (int turn = 0; ; turn++) {
            FailoverClient hub = hubs.get(turn % hubs.size());
            try {
                if (queries.values().stream().allMatch(query -> query.catchUp(hub, rows, reader))) {
                    follow(isAlone ? openAlone(hub) : openTogether(hub), reader);
                }
                return;
            } catch (CommandFailure trouble) {
                if (trouble.exitCode() != CommandFailure.UNAVAILABLE) {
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

    private FailoverClient.Reply openAlone(FailoverClient hub) {
        QueryWatchState query = queries.values().iterator().next();
        String from = owedFrom.isPresent() ? "&from=" + query.skipShown(owedFrom.getAsLong()) : "";
        FailoverClient.Reply reply = hub.send(
                "GET", FailoverClient.pathIn(query.definition(), "/stream") + rows + from, null, SILENCE_MILLIS);
        if (owedFrom.isEmpty() && reply.headers().apply("Skycube-Unfinished-From") instanceof String start) {
            owedFrom = OptionalLong.of(Long.parseLong(start));
        }
        return reply;
    }

    private FailoverClient.Reply openTogether(FailoverClient hub) {
        String names = queries.entrySet().stream()
                .map(query -> FailoverClient.encode(query.getKey()) + ":"
                        + query.getValue().definition().get("id").asText())
                .collect(Collectors.joining(","));
        String from = lastId.map(id -> "&ending_from=" + id).orElse("");
        return hub.send("GET", "/v1/stream?queries=" + names + rows + from, null, SILENCE_MILLIS);
    }

    private void follow(FailoverClient.Reply reply, Predicate<JsonNode> reader) {
        try (var lines = new BufferedReader(new InputStreamReader(reply.body(), UTF_8))) {
            while (true) {
                Map<String, String> event = nextEvent(lines);
                if (event.get("data") instanceof String data
                        && !onEvent(event.get("event"), Json.MAPPER.readTree(data), reader)) {
                    return;
                }
                lastId = Optional.ofNullable(event.get("id")).or(() -> lastId);
            }
        } catch (IOException e) {
            throw new CommandFailure(CommandFailure.UNAVAILABLE, reply.node() + ": " + e.getMessage());
        }
    }

    /** The fields of the next whole event. */
    private static Map<String, String> nextEvent(BufferedReader lines) throws IOException {
        var fields = new HashMap<String, String>();
        for (String line; (line = lines.readLine()) != null; ) {
            if (line.isEmpty()) {
                return fields;
            }
            String[] parts = line.split(": ", 2);
            fields.put(parts[0], parts[parts.length - 1]);
        }
        throw new EOFException("the stream ended");
    }

    private boolean onEvent(@Nullable String kind, JsonNode data, Predicate<JsonNode> reader) {
        String name = data.path("query").asText(queries.keySet().iterator().next());
        if (!"deleted".equals(kind)) {
            return requireNonNull(queries.get(name)).offer(data, reader);
        }
        queries.remove(name);
        if (queries.isEmpty()) {
            throw new CommandFailure(CommandFailure.REFUSED, "the query was deleted");
        }
        remark.accept("The query " + name + " was deleted; going on with the others");
        return true;
    }
}
