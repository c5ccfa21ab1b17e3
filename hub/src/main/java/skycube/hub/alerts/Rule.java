package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Column;
import skycube.cube.WindowSeries;
import skycube.wire.AlertRule;

/**
 * What decides the alerts of the windows that have one definition of a query.
 *
 * @param name the query's, which is the label {@code alertname}
 * @param windows {@linkplain RuleHistory#windowsUpTo with those of the earlier definitions} that have the same rhythm
 * @param createdAt windows that had ended by then raise no alert
 * @param earlierEnds for each of the query's earlier rhythms, by the start of its first window, the end of its last
 */
record Rule(
        String name,
        AlertRule settings,
        AnswerFeed.Shape shape,
        WindowSeries windows,
        long createdAt,
        Map<Long, Long> earlierEnds) {
    private static final String ROW_NUMBER = "row";

    /** That of a query whose windows have always had that rhythm. */
    Rule(String name, AlertRule settings, AnswerFeed.Shape shape, WindowSeries windows, long createdAt) {
        this(name, settings, shape, windows, createdAt, Map.of());
    }

    /** The same for a query whose rows may be there for want of any site's records. */
    Rule withUpperLimit() {
        return new Rule(
                name,
                settings,
                new AnswerFeed.Shape(shape.groupColumns(), true, Map.of(), shape.knowsSites()),
                windows,
                createdAt,
                earlierEnds);
    }

    /** The last end of the query's windows that began before these, or else the least long. */
    long earlierEnd() {
        return earlierEnds.values().stream().reduce(Long.MIN_VALUE, Math::max);
    }

    /** Whether those can be the texts of one of its groups, as {@link #labelsOf} takes them. */
    boolean canHave(List<String> group) {
        int width = shape.groupColumns().size();
        return group.size() == width
                || (group.size() == width + 1 && group.getLast().matches("[2-9]|[1-9][0-9]{1,8}"));
    }

    /** The group to which this rule gives the labels that the other gives that group. It is empty if there can be none. */
    Optional<List<String>> translate(List<String> group, Rule other) {
        if (shape.groupColumns().equals(other.shape.groupColumns())
                && settings.labels().equals(other.settings.labels())) {
            return Optional.of(group);
        }
        SortedMap<String, String> labels = other.labelsOf(group);
        var rest = new TreeMap<>(labels);
        rest.keySet().removeAll(settings.labels().keySet());
        rest.remove(LabelSanitizer.ALERT_NAME);
        var own = new ArrayList<String>();
        shape.groupColumns()
                .forEach(column -> own.add(Objects.requireNonNullElse(rest.remove(LabelSanitizer.nameOf(column)), "")));
        own.addAll(rest.values());
        return Optional.<List<String>>of(own)
                .filter(_ -> canHave(own) && labelsOf(own).equals(labels));
    }

    /** The place of a group column that gives the row's site or region, or -1. */
    int placeOf(Column.Location location) {
        List<String> names = shape.groupColumns();
        for (int place = 0; place < names.size(); place++) {
            if (shape.locations().get(names.get(place)) == location) {
                return place;
            }
        }
        return -1;
    }

    /** @param group the texts of the group columns, and then the row's number if {@linkplain AlertRowScan it has one} */
    SortedMap<String, String> labelsOf(List<String> group) {
        var labels = new TreeMap<>(settings.labels());
        for (int column = 0; column < shape.groupColumns().size(); column++) {
            labels.put(LabelSanitizer.nameOf(shape.groupColumns().get(column)), group.get(column));
        }
        if (group.size() > shape.groupColumns().size()) {
            String free = ROW_NUMBER;
            while (labels.containsKey(free)) {
                free += "_";
            }
            labels.put(free, group.getLast());
        }
        labels.put(LabelSanitizer.ALERT_NAME, name);
        return labels;
    }
}
