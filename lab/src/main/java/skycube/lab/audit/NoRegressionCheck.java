package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The four rules from one answer for a window to the next, as far as their first pages show. */
final class NoRegressionCheck {
    private NoRegressionCheck() {}

    /** The first rule that is broken. */
    static Optional<String> check(SelectClauses select, JsonNode before, JsonNode after) {
        boolean hasEqualCoverage =
                before.path("sites").size() == after.path("sites").size();
        for (var site : before.path("sites").properties()) {
            JsonNode was = site.getValue();
            JsonNode is = after.path("sites").path(site.getKey());
            long advance = is.path("through").asLong(-1) - was.path("through").asLong();
            if (advance < 0
                    || (was.path("complete").asBoolean() && !is.path("complete").asBoolean())) {
                return Optional.of("%s went from %s to %s".formatted(site.getKey(), was, is));
            }
            hasEqualCoverage &= advance == 0;
        }
        if (hasEqualCoverage
                && before.path("exact").asBoolean()
                && !after.path("exact").asBoolean()) {
            return Optional.of("it is no longer exact, with equal coverage");
        }
        return select.showsItsKeys() ? checkRows(select, before, after, hasEqualCoverage) : Optional.empty();
    }

    private static Optional<String> checkRows(
            SelectClauses select, JsonNode before, JsonNode after, boolean hasEqualCoverage) {
        var rows = new HashMap<String, JsonNode>();
        after.path("rows").forEach(row -> rows.put(select.keyOf(row), row));
        List<String> totals = select.totals();
        for (JsonNode was : before.path("rows")) {
            JsonNode is = rows.get(select.keyOf(was));
            if (is == null) {
                if (select.listsEveryGroup()
                        && !after.hasNonNull("cursor")
                        && !was.path("_maybe").asBoolean()) {
                    return Optional.of(was + " is no longer listed");
                }
            } else if (!totals.stream()
                            .allMatch(total -> ValueComparison.atMost(
                                    ValueComparison.end(was, total, 0), ValueComparison.end(is, total, 0)))
                    || (hasEqualCoverage
                            && !select.outputs().stream().allMatch(output -> narrows(was, is, output.name())))) {
                return Optional.of(was + " became " + is);
            }
        }
        return Optional.empty();
    }

    private static boolean narrows(JsonNode was, JsonNode is, String column) {
        boolean opens = IntStream.of(0, 1)
                .anyMatch(end -> ValueComparison.end(was, column, end).isNumber()
                        && is.path("_bounds").path(column).path(end).isNull());
        return !opens
                && ValueComparison.atMost(ValueComparison.end(was, column, 0), ValueComparison.end(is, column, 0))
                && ValueComparison.atMost(ValueComparison.end(is, column, 1), ValueComparison.end(was, column, 1));
    }
}
