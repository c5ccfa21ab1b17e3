package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import skycube.app.CommandFailure;
import skycube.app.http.Json;
import skycube.app.topology.Times;
import skycube.cube.Span;

/** Fetches the rows of one query's final windows, and keeps account of the windows that it has to leave out. */
final class FinalsExport {
    private static final int PAGE_ROWS = 50_000;

    private final FailoverClient hubs;
    private final Terminal terminal;
    private final JsonNode query;
    private final LongSummaryStatistics gone = new LongSummaryStatistics();
    private boolean areAllFinal = true;

    FinalsExport(FailoverClient hubs, String name, Terminal terminal) {
        this.hubs = hubs;
        this.terminal = terminal;
        query = hubs.get(FailoverClient.queryPath(name));
    }

    /** It tells this query from an earlier one of the same name. */
    String nameAndId() {
        return query.get("name").asText() + "." + query.get("id").asText();
    }

    long slideMillis() {
        return Times.duration(query.get("slide").asText());
    }

    /** The span in which those windows start that lie wholly between the two times. */
    Span startsBetween(long from, long to) {
        long first = Math.ceilDiv(from, slideMillis()) * slideMillis();
        if (first < query.get("from").asLong()) {
            terminal.remark("The query has no windows before " + Terminal.time(query.get("from")) + ".");
            first = query.get("from").asLong();
        }
        long last = Math.floorDiv(to - Times.duration(query.get("window").asText()), slideMillis()) * slideMillis();
        return new Span(first, Math.max(first, last + slideMillis()));
    }

    /** Hands over the windows that start in the span, and returns the start of the first that it leaves out, or the span's end. */
    long export(Span starts, Consumer<JsonNode> sink) {
        for (long start = starts.start(); start < starts.end(); start += slideMillis()) {
            String path = FailoverClient.pathIn(query, "/windows/" + start) + "&limit=" + PAGE_ROWS;
            Optional<FailoverClient.Reply> reply = firstPage(path);
            if (reply.isEmpty()) {
                gone.accept(start);
                return start;
            } else if (!window(path, reply.get(), sink)) {
                areAllFinal = false;
                return start;
            }
        }
        return starts.end();
    }

    /** Returns whether all windows were final, and throws if some were gone. */
    boolean finish() {
        if (gone.getCount() > 0) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    "left out %d windows that have expired or are lost. The first starts at %s, and the last at %s"
                            .formatted(
                                    gone.getCount(),
                                    Instant.ofEpochMilli(gone.getMin()),
                                    Instant.ofEpochMilli(gone.getMax())));
        }
        return areAllFinal;
    }

    /** Empty if the window is gone. */
    private Optional<FailoverClient.Reply> firstPage(String path) {
        try {
            return Optional.of(hubs.send("GET", path, null));
        } catch (FailoverClient.Refusal refusal) {
            if (refusal.status != 410) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    private boolean window(String path, FailoverClient.Reply reply, Consumer<JsonNode> sink) {
        JsonNode page = reply.json();
        if (!page.get("final").asBoolean()) {
            terminal.remark("Left out " + AnswerText.headline(page));
            return false;
        }
        if (AnswerText.mayLackRecords(page)) {
            terminal.remark("Records may be lacking from " + AnswerText.headline(page));
        }
        var window = Json.object()
                .put("window_start", page.at("/window/start").asLong())
                .put("window_end", page.at("/window/end").asLong());
        while (true) {
            page.get("rows").forEach(row -> sink.accept(joined(window, row)));
            if (!page.hasNonNull("cursor")) {
                return true;
            }
            page = hubs.only(reply.node())
                    .get(path + "&cursor="
                            + FailoverClient.encode(page.get("cursor").asText()));
        }
    }

    private static ObjectNode joined(ObjectNode window, JsonNode row) {
        ObjectNode joined = window.deepCopy().setAll((ObjectNode) row);
        if (joined.size() < window.size() + row.size()) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    "the export adds the columns window_start and window_end, and the query has one of that"
                            + " name. Add the query again with another alias and a `since`, or read it with `query show --json`");
        }
        return joined;
    }
}
