package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.outer.OuterSqlRunner;

/** An answer for people: what it covers, then its rows, with bounds in the place of any value that is not exact. */
final class AnswerText {
    private static final int DIGITS = 6;
    private static final int ROLLUPS_SHOWN = 3;

    private AnswerText() {}

    static String of(JsonNode answer) {
        var lines = new ArrayList<>(List.of(
                headline(answer),
                table(
                        timeColumnsOf(answer),
                        answer.get("columns")
                                .valueStream()
                                .map(JsonNode::asText)
                                .toList(),
                        answer.get("rows").valueStream())));
        long more = answer.get("row_count").asLong() - answer.get("rows").size();
        if (more > 0) {
            lines.add("… and " + more + " more rows; --limit, --offset, --sort and --search choose which are shown");
        }
        if (answer.hasNonNull("unlisted")) {
            lines.add(Terminal.safe(answer.get("unlisted")
                    .propertyStream()
                    .map(bound -> bound.getKey() + " " + range(bound.getValue()))
                    .collect(Collectors.joining(", ", "There may be rows beyond all of these, each with ", ""))));
        }
        if (!answer.path("rollups").isEmpty()) {
            lines.add(rollups(answer));
        }
        return String.join("\n", lines) + "\n";
    }

    private static String rollups(JsonNode answer) {
        var columns = answer.get("rollups")
                .get(0)
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(name -> !Set.of("_bounds", "_maybe").contains(name))
                .toList();
        return "Rolled up, listed or not (the " + ROLLUPS_SHOWN + " largest at most):\n"
                + table(
                        timeColumnsOf(answer),
                        columns,
                        answer.get("rollups").valueStream().limit(ROLLUPS_SHOWN));
    }

    static String headline(JsonNode answer) {
        String state = answer.get("final").asBoolean()
                ? "final"
                : answer.get("exact").asBoolean() ? "exact so far" : "degraded";
        JsonNode sites = answer.path("sites");
        String lacks = names("; MISSING: ", answer.path("missing"))
                + names("; written off: ", answer.path("written_off"))
                + names("; drained: ", answer.path("drained"))
                + marks(answer);
        if (answer.path("revision").asText().equals(OuterSqlRunner.REVISION_WITHOUT_RECORDS)) {
            return (answer.get("final").asBoolean() ? "final" : "not final") + "; no site was asked" + lacks;
        }
        long complete = sites.valueStream()
                .filter(site -> site.get("complete").asBoolean())
                .count();
        var missing = answer.path("missing").valueStream().map(JsonNode::asText).collect(Collectors.toSet());
        long current = sites.propertyStream()
                .filter(site -> !missing.contains(site.getKey()))
                .count();
        return "%s to %s: %s; sites: %s covered, %d complete"
                        .formatted(
                                Terminal.time(answer.at("/window/start")),
                                Terminal.time(answer.at("/window/end")),
                                state,
                                missing.isEmpty() ? current : current + " of " + (current + missing.size()),
                                complete)
                + lacks;
    }

    /** Whether a site was written off, has lost data, had silent producers or did not yet keep a column, so that even a final answer may lack records. */
    static boolean mayLackRecords(JsonNode answer) {
        return !answer.path("written_off").isEmpty() || !marks(answer).isEmpty();
    }

    private static String marks(JsonNode answer) {
        JsonNode sites = answer.path("sites");
        long start = answer.at("/window/start").asLong();
        return sitesWith(site -> site.has("data_loss"), "; LOST DATA: ", sites)
                + sitesWith(site -> site.has("silent_producers"), "; SILENT PRODUCERS at ", sites)
                + sitesWith(
                        site -> site.path("kept_from").valueStream().anyMatch(time -> time.asLong() > start),
                        "; COLUMN ADDED LATER at ",
                        sites);
    }

    private static String sitesWith(Predicate<JsonNode> mark, String label, JsonNode sites) {
        String names = sites.propertyStream()
                .filter(site -> mark.test(site.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? "" : label + names;
    }

    private static String names(String label, JsonNode names) {
        return names.isEmpty() ? "" : label + Terminal.joined(names);
    }

    /** They are known only if the caller has added {@code column_types} to the answer. */
    private static Set<String> timeColumnsOf(JsonNode answer) {
        JsonNode types = answer.path("column_types");
        return IntStream.range(0, types.size())
                .filter(place -> types.get(place).asText().matches("DATE|TIMESTAMP[A-Z_ ]*"))
                .mapToObj(place -> answer.get("columns").path(place).asText())
                .collect(Collectors.toSet());
    }

    private static String table(Set<String> times, List<String> columns, Stream<JsonNode> rows) {
        var cells = new ArrayList<List<String>>(
                List.of(Stream.concat(columns.stream(), Stream.of("")).toList()));
        rows.forEach(row -> cells.add(Stream.concat(
                        columns.stream().map(column -> cell(row, column, times.contains(column))),
                        Stream.of(row.has("_maybe") ? "maybe" : ""))
                .toList()));
        return Terminal.table(cells);
    }

    private static String cell(JsonNode row, String column, boolean isTime) {
        JsonNode bounds = row.path("_bounds").path(column);
        if (isTime && !bounds.isArray() && row.get(column).isIntegralNumber()) {
            return Terminal.time(row.get(column));
        }
        return bounds.isArray() ? range(bounds) : text(row.get(column), RoundingMode.HALF_EVEN);
    }

    /** Rounded outwards, so that what is shown still holds. */
    private static String range(JsonNode ends) {
        return (ends.get(0).isNull() ? "-∞" : text(ends.get(0), RoundingMode.FLOOR)) + ".."
                + (ends.get(1).isNull() ? "∞" : text(ends.get(1), RoundingMode.CEILING));
    }

    /** Only a fraction is ever rounded. Zeros in place of a whole number's digits would pass for its value. */
    private static String text(JsonNode value, RoundingMode rounding) {
        if (!value.isFloatingPointNumber()) {
            return value.isContainerNode() ? value.toString() : value.asText();
        }
        var number = BigDecimal.valueOf(value.asDouble());
        int wholeDigits = number.precision() - number.scale();
        return number.round(new MathContext(Math.max(DIGITS, wholeDigits), rounding))
                .stripTrailingZeros()
                .toPlainString();
    }
}
