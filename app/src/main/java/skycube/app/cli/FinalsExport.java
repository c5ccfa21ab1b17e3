package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import skycube.app.CommandFailure;
import skycube.app.http.Json;
import skycube.cube.Span;

/** Fetches the rows of one query's final windows, and keeps account of the windows that it has to leave out. */
final class FinalsExport {
    private static final int PAGE_ROWS = 50_000;

    private final FailoverClient hubs;
    private final Terminal terminal;
    private final JsonNode query;
    /** The newest spelling of each column of any definition, by its name in lower case. */
    private final Map<String, String> allColumns = new LinkedHashMap<>();

    private final LongSummaryStatistics gone = new LongSummaryStatistics();
    private boolean areAllFinal = true;

    /** Nothing says how many windows an expired definition had. */
    private boolean hasMetGap;

    FinalsExport(FailoverClient hubs, String name, Terminal terminal) {
        this.hubs = hubs;
        this.terminal = terminal;
        query = hubs.get(FailoverClient.queryPath(name));
        query.path("definitions")
                .forEach(one -> one.get("columns")
                        .forEach(column -> allColumns.put(column.asText().toLowerCase(Locale.ROOT), column.asText())));
    }

    String name() {
        return query.get("name").asText();
    }

    String id() {
        return query.get("id").asText();
    }

    /** Those of the query's definitions, for an export from that time on. One more stands for each gap that expired definitions have left. */
    List<QueryPeriod> periodsFrom(long from) {
        List<QueryPeriod> all = QueryPeriod.allOf(query);
        if (from <= query.get("from").asLong() - all.getFirst().slideMillis()) {
            terminal.remark("The query has no windows before " + Terminal.time(query.get("from")) + ".");
        }
        var withGaps = new ArrayList<QueryPeriod>();
        for (QueryPeriod period : all) {
            if (!withGaps.isEmpty() && withGaps.getLast().until() < period.from()) {
                withGaps.add(new QueryPeriod(
                        withGaps.getLast().until(), period.from(), Span.SLICE_MILLIS, Span.SLICE_MILLIS));
            }
            withGaps.add(period);
        }
        return withGaps;
    }

    /** The span in which those of the period's windows start that lie wholly between the two times. */
    static Span startsBetween(QueryPeriod period, long from, long to) {
        long slide = period.slideMillis();
        long first = Math.max(period.from(), Math.ceilDiv(from, slide) * slide);
        long last = Math.floorDiv(to - period.windowMillis(), slide) * slide;
        return new Span(first, Math.max(first, Math.min(period.until(), last + slide)));
    }

    /** Hands over the windows that start in the span, and returns the start of the first that it leaves out, or the span's end. */
    long export(Span starts, Consumer<JsonNode> sink) {
        QueryPeriod period = QueryPeriod.at(query, starts.start());
        long first = starts.start() < period.until()
                ? Math.min(period.until(), Math.ceilDiv(starts.start(), period.slideMillis()) * period.slideMillis())
                : starts.start();
        for (long start = first; start < starts.end(); start = QueryPeriod.startAfter(query, start)) {
            String path = FailoverClient.pathIn(query, "/windows/" + start) + "&limit=" + PAGE_ROWS;
            boolean isInGap = start >= QueryPeriod.at(query, start).until();
            hasMetGap |= isInGap;
            Optional<FailoverClient.Reply> reply = isInGap ? Optional.empty() : firstPage(path);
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
                    "left out %s windows that have expired or are lost. The first starts at %s, and the last by %s"
                            .formatted(
                                    hasMetGap ? "the" : gone.getCount(),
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
            page.get("rows").forEach(row -> sink.accept(joined(window, withAllColumns(row))));
            if (!page.hasNonNull("cursor")) {
                return true;
            }
            page = hubs.only(reply.node())
                    .get(path + "&cursor="
                            + FailoverClient.encode(page.get("cursor").asText()));
        }
    }

    /** The rows of a query that has been replaced all get the columns of all its definitions, since a table has one heading. */
    private JsonNode withAllColumns(JsonNode row) {
        ObjectNode whole = Json.object();
        allColumns.values().forEach(whole::putNull);
        row.forEachEntry(
                (column, value) -> whole.set(allColumns.getOrDefault(column.toLowerCase(Locale.ROOT), column), value));
        return whole;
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
