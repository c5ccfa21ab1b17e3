package skycube.hub.alerts;

import java.util.Map;
import java.util.Set;

/**
 * The sites that an alert is true for, and that must all have spoken before it ends. Most alerts of a rule share one of these. Immutable.
 *
 * @param silentBefore by site, if there are any, how many producers had fallen silent before the alert was true. They do not hold it
 */
record AlertHolders(Set<String> sites, Map<String, Integer> silentBefore) {
    static final AlertHolders NONE = new AlertHolders(Set.of(), Map.of());

    /** How many of that site's producers may be silent in a window that ends the alert. */
    int silentAt(String site) {
        return silentBefore.getOrDefault(site, 0);
    }
}
