package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * What one pass over an answer's rows found: the rows of the groups that have an alert, and the first of those that have none.
 * It keeps a few thousand rows at most, however many the answer has.
 *
 * <p>Rows may have equal group columns, as from two sides of a UNION ALL. The second such row, and each later one, then has its number as a
 * further text of its group. Sure rows are numbered first, so the n-th alert fires while n of them are surely true, in whatever order they come.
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
    private final Map<List<String>, Sighting> numberedNewcomers = new LinkedHashMap<>();
    private final Map<List<String>, Sighting> doubtfulNewcomers = new LinkedHashMap<>();

    /** By the texts of the group columns, the highest number of a row that has an alert. */
    private final Map<List<String>, Integer> lastTracked = new HashMap<>();

    /** Likewise, how many rows this pass has numbered. */
    private final Map<List<String>, Integer> numbered = new HashMap<>();

    /** Likewise, the rows in doubt, until the pass has seen all sure ones. */
    private final Map<List<String>, List<Sighting>> doubtful = new LinkedHashMap<>();

    private int doubtfulRowsOfNewcomers;
    private int sureRowsOfNewcomers;

    /** @param mayRaise says which groups without an alert can get one from this answer */
    AlertRowScan(
            Answer answer, List<String> groupColumns, Set<List<String>> tracked, Predicate<List<String>> mayRaise) {
        columns = answer.columns();
        groupPlaces = groupColumns.stream().map(columns::indexOf).toList();
        this.tracked = tracked;
        this.mayRaise = mayRaise;
        int width = groupColumns.size();
        tracked.forEach(group -> lastTracked.merge(
                group.subList(0, width), group.size() > width ? Integer.parseInt(group.getLast()) : 1, Math::max));
        Rows rows = answer.rows();
        scan(rows.page(0, Math.min(rows.count(), ORDERED_ROWS))::forEach);
        if (rows.count() > ORDERED_ROWS) {
            scan(rows::forEachInAnyOrder);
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

    /** The sure rows that have a number. They are not among the {@link #sureNewcomers}. */
    Map<List<String>, Sighting> numberedNewcomers() {
        return numberedNewcomers;
    }

    Map<List<String>, Sighting> doubtfulNewcomers() {
        return doubtfulNewcomers;
    }

    /** How many groups without an alert are surely in the answer, beyond the newcomers that it has kept. */
    int furtherNewcomers() {
        return Math.max(sureNewcomers.size(), numberedNewcomers.size()) < RuleState.MAX_ALERTS
                ? 0
                : sureRowsOfNewcomers - sureNewcomers.size() - numberedNewcomers.size();
    }

    private void scan(Consumer<Consumer<Row>> rows) {
        numbered.clear();
        doubtful.clear();
        doubtfulRowsOfNewcomers = 0;
        sureRowsOfNewcomers = 0;
        rows.accept(this::see);
        doubtful.forEach((texts, sightings) -> sightings.forEach(sighting -> addNext(texts, false, () -> sighting)));
    }

    private void see(Row row) {
        var texts = new ArrayList<String>(groupPlaces.size());
        groupPlaces.forEach(
                place -> texts.add(LabelSanitizer.textOf(row.values().get(place))));
        if (!row.maybe()) {
            addNext(texts, true, () -> sighting(row));
        } else if (doubtful.getOrDefault(texts, List.of()).size() < lastTracked.getOrDefault(texts, 0)
                || (mayRaise.test(texts) && doubtfulRowsOfNewcomers++ < RuleState.MAX_ALERTS)) {
            doubtful.computeIfAbsent(texts, _ -> new ArrayList<>()).add(sighting(row));
        }
    }

    /** Beyond a few thousand groups, only the rows of groups with an alert are still numbered. */
    private void addNext(List<String> texts, boolean isSure, Supplier<Sighting> sighting) {
        int number = numbered.size() < ORDERED_ROWS || lastTracked.containsKey(texts)
                ? numbered.merge(texts, 1, Integer::sum)
                : 1;
        List<String> group = number == 1
                ? texts
                : Stream.concat(texts.stream(), Stream.of(Integer.toString(number)))
                        .toList();
        if (tracked.contains(group)) {
            known.merge(group, sighting.get(), (first, second) -> first.isSure() ? first : second);
        } else if (mayRaise.test(group)) {
            sureRowsOfNewcomers += isSure ? 1 : 0;
            Map<List<String>, Sighting> newcomers =
                    !isSure ? doubtfulNewcomers : number == 1 ? sureNewcomers : numberedNewcomers;
            if (newcomers.size() < RuleState.MAX_ALERTS) {
                newcomers.computeIfAbsent(group, _ -> sighting.get());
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
