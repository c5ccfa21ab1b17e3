package skycube.hub.alerts;

import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What an Alertmanager says that it holds.
 *
 * @param names it has all firing alerts of these names
 * @param lapseTimes by an alert's labels, when it ends unless it is renewed
 * @param uptimeMillis the least time for which the Alertmanager has been running; 0 if it does not say
 */
public record AlertmanagerListing(
        Set<String> names, Map<SortedMap<String, String>, Long> lapseTimes, long uptimeMillis) {
    /** It is empty if the alert is not listed. Alertmanager drops a label whose value is empty. */
    OptionalLong lapseTimeOf(Alert alert) {
        var labels = new TreeMap<>(alert.labels());
        labels.values().removeIf(String::isEmpty);
        return lapseTimes.get(labels) instanceof Long time ? OptionalLong.of(time) : OptionalLong.empty();
    }
}
