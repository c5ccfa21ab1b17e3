package skycube.app.hub;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Times;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.outer.OneTimeQuestion;
import skycube.outer.OneTimeSqlRunner;
import skycube.sql.SqlException;

/**
 * Checks the document of one board, whether it comes from a file, a link or the console, and gives it in the one form that the
 * console reads: with every default filled in, and with numbers where YAML has text. docs/console.md describes the keys.
 */
final class BoardChecker {
    private static final int MAX_PANELS = 24;
    private static final int MAX_FILTERS = 32;
    private static final int MAX_ROWS = 100;
    private static final int MAX_TITLE_LENGTH = 200;
    private static final long MAX_SPAN_MILLIS = Times.duration("400d");
    private static final List<String> KINDS = List.of("chart", "total", "top", "lines");
    private static final List<String> UNITS = List.of("count", "share", "bytes", "ns", "us", "ms", "seconds");

    private final Schema schema;

    /** For each piece of SQL in the board, a question that is valid only if the piece is, and the piece's key. */
    private final Map<String, String> keysByQuestion = new LinkedHashMap<>();

    private BoardChecker(Schema schema) {
        this.schema = schema;
    }

    /**
     * It asks no site.
     *
     * @throws Problem with the status 400, and a message that begins with the key that is wrong
     */
    static ObjectNode check(JsonNode document, Schema schema, OneTimeSqlRunner sql) throws InterruptedException {
        var checker = new BoardChecker(schema);
        ObjectNode board = Problem.ifInvalid(() -> checker.board(ConfigValueReader.root(document)));
        for (var piece : checker.keysByQuestion.entrySet()) {
            try {
                sql.describe(
                        new OneTimeQuestion(piece.getKey(), OptionalLong.empty(), OptionalLong.empty(), 0),
                        () -> false);
            } catch (SqlException e) {
                throw new Problem(400, "%s: in %s: %s".formatted(piece.getValue(), piece.getKey(), e.getMessage()));
            }
        }
        return board;
    }

    private ObjectNode board(ConfigValueReader written) {
        written.require(written.hasKeys(), "a board is a JSON object");
        written.allowing("title", "span", "from", "to", "filters", "panels");
        ObjectNode board = Json.object().put("title", titleOf(written, ""));
        addTime(written, board);
        ArrayNode filters = board.putArray("filters");
        itemsOf(written.get("filters"), 0, MAX_FILTERS).forEach(filter -> filters.add(filter(filter)));
        ArrayNode panels = board.putArray("panels");
        itemsOf(written.get("panels"), 1, MAX_PANELS).forEach(panel -> panels.add(panel(panel)));
        return board;
    }

    private static void addTime(ConfigValueReader written, ObjectNode board) {
        ConfigValueReader span = written.get("span");
        ConfigValueReader to = written.get("to");
        if (!written.get("from").isPresent() && !to.isPresent()) {
            long millis = span.as(Times::duration, Times.duration("5m"));
            span.require(
                    millis > 0 && millis <= MAX_SPAN_MILLIS && millis % Span.SLICE_MILLIS == 0,
                    "expected a multiple of 5s, up to 400d");
            board.put("span", Times.durationText(millis));
            return;
        }
        span.require(!span.isPresent(), "a board has either a span or from, and not both");
        long from = Span.sliceOf(written.get("from").as(Times::plausibleInstant));
        board.put("from", from);
        if (to.isPresent()) {
            long end = Span.sliceOf(to.as(Times::plausibleInstant));
            to.require(end > from && end - from <= MAX_SPAN_MILLIS, "expected a time from 5s to 400d after from");
            board.put("to", end);
        }
    }

    private ObjectNode filter(ConfigValueReader written) {
        if (written.allowing("column", "value", "excludes", "sql").get("sql").isPresent()) {
            return Json.object().put("sql", condition(written.allowing("sql").get("sql")));
        }
        Column column = dimension(written.get("column"));
        ConfigValueReader value = written.get("value");
        ObjectNode filter = Json.object().put("column", column.name());
        if (value.value().isNull()) {
            filter.putNull("value");
        } else if (column.type() == Column.Type.INTEGER) {
            value.require(value.text().matches("-?\\d{1,15}"), "expected a whole number of up to 15 digits");
            filter.put("value", Long.parseLong(value.text()));
        } else {
            filter.put("value", value.text());
        }
        return written.get("excludes").flag(false) ? filter.put("excludes", true) : filter;
    }

    private ObjectNode panel(ConfigValueReader written) {
        written.allowing("title", "show", "value", "unit", "per_second", "by", "limit", "where");
        String kind = oneOf(written.get("show"), KINDS);
        if (kind.equals("lines")) {
            ConfigValueReader where = written.allowing("title", "show", "where").get("where");
            ObjectNode panel =
                    Json.object().put("title", titleOf(written, "Log lines")).put("show", kind);
            return where.isPresent() ? panel.put("where", condition(where)) : panel;
        }
        written.get("where").require(!written.get("where").isPresent(), "is for lines; give the value a FILTER");
        String value = written.get("value").text();
        keysByQuestion.putIfAbsent(
                "SELECT (%s), count(*) FROM %s".formatted(value, table()),
                written.get("value").key());
        ObjectNode panel = Json.object()
                .put("title", titleOf(written, value.substring(0, Math.min(value.length(), MAX_TITLE_LENGTH))))
                .put("show", kind)
                .put("value", value)
                .put("unit", oneOf(written.get("unit"), UNITS))
                .put("per_second", written.get("per_second").flag(false));
        if (kind.equals("total")) {
            written.allowing("title", "show", "value", "unit", "per_second");
        } else if (kind.equals("top") || written.get("by").isPresent()) {
            panel.put("by", dimension(written.get("by")).name());
        }
        return kind.equals("total") ? panel : panel.put("limit", limitOf(written.get("limit"), kind));
    }

    /** A chart has only so many colours that can be told apart. */
    private static int limitOf(ConfigValueReader limit, String kind) {
        int most = kind.equals("chart") ? 8 : MAX_ROWS;
        String text = limit.as(written -> written, kind.equals("chart") ? "5" : "10");
        limit.require(text.matches("[1-9]\\d{0,2}") && Integer.parseInt(text) <= most, "expected 1 to " + most);
        return Integer.parseInt(text);
    }

    private String condition(ConfigValueReader sql) {
        keysByQuestion.putIfAbsent("SELECT count(*) FROM %s WHERE (%s)".formatted(table(), sql.text()), sql.key());
        return sql.text();
    }

    private Column dimension(ConfigValueReader name) {
        List<String> dimensions = schema.columns().stream()
                .filter(column -> !(column instanceof Column.Field field && field.isMeasure()))
                .map(Column::name)
                .toList();
        name.require(name.isPresent(), "is missing");
        return schema.column(oneOf(name, dimensions)).orElseThrow();
    }

    private String table() {
        return '"' + schema.table() + '"';
    }

    /** The first choice is the default. */
    private static String oneOf(ConfigValueReader word, List<String> choices) {
        String text = word.as(written -> written, choices.getFirst());
        word.require(
                choices.contains(text), "expected one of %s; found \"%s\"".formatted(String.join(", ", choices), text));
        return text;
    }

    private static String titleOf(ConfigValueReader parent, String otherwise) {
        String title = parent.get("title").as(text -> text, otherwise);
        parent.get("title").require(title.length() <= MAX_TITLE_LENGTH, "may have " + MAX_TITLE_LENGTH + " characters");
        return title;
    }

    private static List<ConfigValueReader> itemsOf(ConfigValueReader list, int least, int most) {
        List<ConfigValueReader> items = list.items();
        list.require(
                items.size() >= least && items.size() <= most, "expected a list of %d to %d".formatted(least, most));
        items.forEach(item -> item.require(item.hasKeys(), "expected keys and values"));
        return items;
    }
}
