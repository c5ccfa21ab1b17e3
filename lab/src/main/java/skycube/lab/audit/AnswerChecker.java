package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.Column;
import skycube.cube.Span;
import skycube.lab.client.RegisteredQuery;

/** Checks answers against the truth. */
public final class AnswerChecker {
    public static final String FINALS_CHECKED = "final answers checked";
    public static final String OPEN_CHECKED = "open answers checked";

    private final Oracle truth;
    private final Findings findings;

    AnswerChecker(Oracle truth, Findings findings) {
        this.truth = truth;
        this.findings = findings;
    }

    public void checkFinal(ClaimedFinal claim) throws SQLException {
        findings.count(FINALS_CHECKED, 1);
        findings.count("final rows checked", claim.rows().size());
        ValueComparison.difference(truth.rows(SelectClauses.parse(claim.sql()), claim.window()), claim.rows())
                .ifPresent(difference -> findings.violation("final-wrong", claim.label() + ": " + difference));
    }

    /** Checks the first page of an answer that may be degraded, against the records that it says it covers. */
    public void checkOpen(RegisteredQuery query, JsonNode answer) throws SQLException {
        SelectClauses select = SelectClauses.parse(query.sql());
        Span window = query.window(answer.at("/window/start").asLong());
        String label = query.name() + "@" + window.start() + ": ";
        String covered = Oracle.coveredBy(answer, window);
        findings.count(OPEN_CHECKED, 1);
        if (answer.path("exact").asBoolean()) {
            checkExact(label, select, answer, covered);
        } else if (select.showsItsKeys()) {
            findings.count("degraded answers checked", 1);
            List<JsonNode> listed = answer.path("rows").valueStream().toList();
            checkRows("bounds", label, listed, select.groupsOf(listed, select.keys()), covered);
            checkMembers(label, select, answer, covered);
            for (var level : rollupsByColumns(answer).entrySet()) {
                checkRows(
                        "rollups", label, level.getValue(), select.groupsOf(level.getValue(), level.getKey()), covered);
            }
        }
    }

    private void checkExact(String label, SelectClauses select, JsonNode answer, String covered) throws SQLException {
        List<JsonNode> listed = answer.path("rows").valueStream().toList();
        long claimed = answer.hasNonNull("cursor") ? answer.path("row_count").asLong() : listed.size();
        try (ScratchDatabase.Rows expected = truth.open(select, covered)) {
            Optional<String> difference = ValueComparison.difference(expected.next(listed.size()), listed);
            long count = listed.size();
            while (expected.next() != null) {
                count++;
            }
            if (difference.isPresent() || count != claimed) {
                findings.violation(
                        "exact-wrong", label + difference.orElse("it has %d rows, not %d".formatted(claimed, count)));
            }
        }
    }

    private void checkRows(String kind, String label, List<JsonNode> rows, SelectClauses groups, String covered)
            throws SQLException {
        var byKey = new HashMap<String, JsonNode>();
        try (ScratchDatabase.Rows expected = truth.open(groups, covered)) {
            expected.next(Integer.MAX_VALUE).forEach(group -> byKey.put(groups.keyOf(group), group));
        }
        for (JsonNode row : rows) {
            JsonNode group = byKey.get(groups.keyOf(row));
            if (group != null
                    && !group.propertyStream()
                            .allMatch(value -> ValueComparison.allows(row, value.getKey(), value.getValue()))) {
                findings.violation(kind, label + row + " excludes " + group);
            }
        }
    }

    /**
     * Each sure row must be in the truth, and each true row on no page within {@code unlisted}. Where more pages
     * follow, a true row is known to be on none only if rows go by their keys, and a sure row comes after it.
     */
    private void checkMembers(String label, SelectClauses select, JsonNode answer, String covered) throws SQLException {
        Set<String> listed =
                answer.path("rows").valueStream().map(select::keyOf).collect(Collectors.toSet());
        var unconfirmed = new LinkedHashMap<String, JsonNode>();
        answer.path("rows")
                .valueStream()
                .filter(row -> !row.path("_maybe").asBoolean())
                .forEach(row -> unconfirmed.put(select.keyOf(row), row));
        if (listed.size() < answer.path("rows").size()) {
            findings.violation("bounds", label + "a group is listed twice");
        }
        boolean isWhole = !answer.hasNonNull("cursor");
        boolean checksUnlisted = isWhole || select.order().isEmpty();
        try (ScratchDatabase.Rows expected = truth.open(select, covered)) {
            for (JsonNode row; (isWhole || !unconfirmed.isEmpty()) && (row = expected.next()) != null; ) {
                String key = select.keyOf(row);
                unconfirmed.remove(key);
                if (checksUnlisted && !listed.contains(key) && !allows(answer.path("unlisted"), row)) {
                    findings.violation("unlisted", label + answer.path("unlisted") + " excludes " + row);
                    checksUnlisted = false;
                }
            }
        }
        unconfirmed.values().forEach(row -> findings.violation("bounds", label + row + " is not in the truth"));
    }

    private static boolean allows(JsonNode unlisted, JsonNode row) {
        return unlisted.isObject()
                && unlisted.propertyStream()
                        .allMatch(one -> ValueComparison.within(row.path(one.getKey()), one.getValue()));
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
