package skycube.app.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;

/** What a {@link QueryWatch} has shown of one query, so that it can go on at another hub without regress or a gap. */
final class QueryWatchState {
    /** A stream may repeat final answers that were shown. This many are remembered, the newest. */
    private static final int FINALS_REMEMBERED = 100_000;

    private final String name;
    private final Consumer<String> remark;

    /** By window, the revision last shown. */
    private final TreeMap<Long, String> open = new TreeMap<>();

    private final TreeSet<Long> finals = new TreeSet<>();

    /** The query that had the name when a hub was first reached. */
    private @Nullable JsonNode query;

    QueryWatchState(String name, Consumer<String> remark) {
        this.remark = remark;
        this.name = name;
    }

    /** Its definition, once it has caught up with some hub. */
    JsonNode definition() {
        return requireNonNull(query);
    }

    /** Shows that hub's answer for each open window, which must follow the last one. Returns false once the reader has. */
    boolean catchUp(FailoverClient hub, String rows, Predicate<JsonNode> reader) {
        JsonNode followed = sameQueryAt(hub);
        for (var window : new TreeMap<>(open).entrySet()) {
            try {
                String parameters = rows + "&after=" + FailoverClient.encode(window.getValue());
                if (!offer(
                        hub.get(FailoverClient.pathIn(followed, "/windows/" + window.getKey()) + parameters), reader)) {
                    return false;
                }
            } catch (FailoverClient.Refusal refusal) {
                switch (refusal.status) {
                    // Either this hub's clock has not reached the window yet, or the next try finds the query gone.
                    case 404 ->
                        throw new CommandFailure(CommandFailure.UNAVAILABLE, String.valueOf(refusal.getMessage()));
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

    /** The first window from that one on whose final has not been shown. */
    long skipShown(long start) {
        long first = finals.size() < FINALS_REMEMBERED ? start : Math.max(start, finals.first());
        while (finals.contains(first)) {
            first = QueryPeriod.startAfter(definition(), first);
        }
        return first;
    }

    boolean offer(JsonNode answer, Predicate<JsonNode> reader) {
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

    private JsonNode sameQueryAt(FailoverClient hub) {
        JsonNode named = hub.get(FailoverClient.queryPath(name));
        if (query != null && !query.get("id").equals(named.get("id"))) {
            throw new CommandFailure(CommandFailure.REFUSED, "the name now stands for another query");
        }
        query = named;
        return named;
    }
}
