package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import skycube.cube.Column;
import skycube.cube.Span;
import skycube.lab.client.Standing;

/** Checks answers against the truth, where one place holds the records of all sites. */
public final class Answers {
    public static final String FINALS_CHECKED = "final answers checked";
    public static final String OPEN_CHECKED = "open answers checked";

    private final Truth truth;
    private final Findings findings;

    public Answers(Truth truth, Findings findings) {
        this.truth = truth;
        this.findings = findings;
    }

    public void checkFinal(Claim claim) throws SQLException {
        findings.count(FINALS_CHECKED, 1);
        findings.count("final rows checked", claim.rows().size());
        Values.difference(truth.rows(Select.parse(claim.sql()), claim.window()), claim.rows())
                .ifPresent(difference -> findings.violation("final-wrong", claim.label() + ": " + difference));
    }

    /** Checks the first page of an answer that may be degraded, against the records that it says it covers. */
    public void checkOpen(Standing query, JsonNode answer) throws SQLException {
        Select select = Select.parse(query.sql());
        Span window = query.window(answer.at("/window/start").asLong());
        String label = query.name() + "@" + window.start() + ": ";
        List<JsonNode> expected = truth.rowsCoveredBy(answer, select, window);
        List<JsonNode> listed = answer.path("rows").valueStream().toList();
        findings.count(OPEN_CHECKED, 1);
        if (answer.path("exact").asBoolean()) {
            boolean isFirstOfMany =
                    answer.hasNonNull("cursor") && answer.path("row_count").asLong() == expected.size();
            Values.difference(isFirstOfMany ? expected.subList(0, listed.size()) : expected, listed)
                    .ifPresent(difference -> findings.violation("exact-wrong", label + difference));
        } else if (select.showsItsKeys()) {
            findings.count("degraded answers checked", 1);
            checkRows("bounds", label, listed, select.groupedBy(select.keys()), answer, window);
            checkMembers(label, select, answer, expected);
            for (var level : rollupsByColumns(answer).entrySet()) {
                checkRows("rollups", label, level.getValue(), select.groupedBy(level.getKey()), answer, window);
            }
        }
    }

    private void checkRows(String kind, String label, List<JsonNode> rows, Select groups, JsonNode answer, Span window)
            throws SQLException {
        var byKey = new HashMap<String, JsonNode>();
        truth.rowsCoveredBy(answer, groups, window).forEach(group -> byKey.put(groups.keyOf(group), group));
        for (JsonNode row : rows) {
            JsonNode group = byKey.get(groups.keyOf(row));
            if (group != null
                    && !group.propertyStream()
                            .allMatch(value -> Values.allows(row, value.getKey(), value.getValue()))) {
                findings.violation(kind, label + row + " excludes " + group);
            }
        }
    }

    private void checkMembers(String label, Select select, JsonNode answer, List<JsonNode> expected) {
        var unlisted = new LinkedHashMap<String, JsonNode>();
        expected.forEach(row -> unlisted.put(select.keyOf(row), row));
        for (JsonNode row : answer.path("rows")) {
            if (unlisted.remove(select.keyOf(row)) == null
                    && !row.path("_maybe").asBoolean()) {
                findings.violation("bounds", label + row + " is not in the truth");
            }
        }
        if (!answer.hasNonNull("cursor")) {
            JsonNode bounds = answer.path("unlisted");
            unlisted.values().stream()
                    .filter(row -> !bounds.isObject()
                            || !bounds.propertyStream()
                                    .allMatch(one -> Values.within(row.path(one.getKey()), one.getValue())))
                    .findFirst()
                    .ifPresent(row -> findings.violation("unlisted", label + bounds + " excludes " + row));
        }
    }

    private Map<List<String>, List<JsonNode>> rollupsByColumns(JsonNode answer) {
        return answer.path("rollups")
                .valueStream()
                .collect(Collectors.groupingBy(row -> truth.schema().columns().stream()
                        .filter(column -> !(column instanceof Column.Field field && field.isMeasure()))
                        .map(Column::name)
                        .filter(row::has)
                        .toList()));
    }
}
