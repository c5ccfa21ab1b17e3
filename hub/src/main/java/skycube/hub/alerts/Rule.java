package skycube.hub.alerts;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Column;
import skycube.cube.WindowSeries;
import skycube.wire.AlertRule;

/**
 * What decides the alerts of one query.
 *
 * @param name the query's, which is the label {@code alertname}
 * @param createdAt windows that had ended by then raise no alert
 */
record Rule(String name, AlertRule settings, AnswerFeed.Shape shape, WindowSeries windows, long createdAt) {
    private static final String ROW_NUMBER = "row";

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
