package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * What one pass over an answer's rows found: the rows of the groups that have an alert, and the first of those that have none.
 * It keeps a few thousand rows at most, however many the answer has.
 */
final class AlertRowScan {
    /** Newcomers are taken in the query's order from this many rows. The rest are read as they lie, which spares a sort. */
    private static final int ORDERED_ROWS = 4 * RuleState.MAX_ALERTS;

    /** @param values those that are no group columns, by the names that labels would have */
    record Sighting(boolean isSure, SortedMap<String, String> values) {}

    private final List<String> columns;
    private final List<Integer> groupPlaces;
    private final Set<List<String>> tracked;
    private final Predicate<List<String>> mayRaise;
    private final Map<List<String>, Sighting> known = new HashMap<>();
    private final Map<List<String>, Sighting> sureNewcomers = new LinkedHashMap<>();
    private final Map<List<String>, Sighting> doubtfulNewcomers = new LinkedHashMap<>();
    private int sureRowsOfNewcomers;

    /** @param mayRaise says which groups without an alert can get one from this answer */
    AlertRowScan(
            Answer answer, List<String> groupColumns, Set<List<String>> tracked, Predicate<List<String>> mayRaise) {
        columns = answer.columns();
        groupPlaces = groupColumns.stream().map(columns::indexOf).toList();
        this.tracked = tracked;
        this.mayRaise = mayRaise;
        Rows rows = answer.rows();
        if (rows.count() > ORDERED_ROWS) {
            rows.page(0, ORDERED_ROWS).forEach(this::see);
            sureRowsOfNewcomers = 0;
            rows.forEachInAnyOrder(this::see);
        } else {
            rows.page(0, rows.count()).forEach(this::see);
        }
    }

    /** Null if the answer does not list that group, which must have an alert. */
    @Nullable
    Sighting of(List<String> group) {
        return known.get(group);
    }

    Map<List<String>, Sighting> sureNewcomers() {
        return sureNewcomers;
    }

    Map<List<String>, Sighting> doubtfulNewcomers() {
        return doubtfulNewcomers;
    }

    /** How many groups without an alert are surely in the answer, beyond the {@link #sureNewcomers}. */
    int furtherNewcomers() {
        return sureNewcomers.size() < RuleState.MAX_ALERTS ? 0 : sureRowsOfNewcomers - sureNewcomers.size();
    }

    private void see(Row row) {
        var group = new ArrayList<String>(groupPlaces.size());
        groupPlaces.forEach(
                place -> group.add(LabelSanitizer.textOf(row.values().get(place))));
        if (tracked.contains(group)) {
            // Two rows have equal labels if one has a null where the other has the text "null".
            known.merge(group, sighting(row), (first, second) -> first.isSure() ? first : second);
        } else if (mayRaise.test(group)) {
            Map<List<String>, Sighting> newcomers = row.maybe() ? doubtfulNewcomers : sureNewcomers;
            sureRowsOfNewcomers += row.maybe() ? 0 : 1;
            if (newcomers.size() < RuleState.MAX_ALERTS) {
                newcomers.computeIfAbsent(group, _ -> sighting(row));
            }
        }
    }

    private Sighting sighting(Row row) {
        var values = new TreeMap<String, String>();
        for (int place = 0; place < columns.size(); place++) {
            if (!groupPlaces.contains(place)) {
                values.putIfAbsent(
                        LabelSanitizer.nameOf(columns.get(place)),
                        LabelSanitizer.textOf(row.values().get(place)));
            }
        }
        return new Sighting(!row.maybe(), values);
    }
}
