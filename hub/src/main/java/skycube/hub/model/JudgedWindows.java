package skycube.hub.model;

import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The windows of one rule that a hub has judged, and whose pages its Alertmanagers have taken. Windows are known by their starts.
 *
 * @param finalsBefore it has judged the final answers of all windows before this one
 * @param settledBefore it has judged all windows before this one at least on exact answers that were complete but for the lacking sites
 * @param lackingSites in the order of their names
 */
public record JudgedWindows(long finalsBefore, long settledBefore, List<String> lackingSites) {
    public static final JudgedWindows NONE = new JudgedWindows(Long.MIN_VALUE, Long.MIN_VALUE, List.of());

    /** Whether it has judged all that those sites have for that window. */
    public boolean covers(long window, Set<String> sites) {
        return window < finalsBefore || (window < settledBefore && Collections.disjoint(lackingSites, sites));
    }

    /** Without the windows that start after that time. */
    public JudgedWindows upTo(long time) {
        if (finalsBefore > time) {
            return new JudgedWindows(time + 1, time + 1, List.of());
        }
        return settledBefore > time ? new JudgedWindows(finalsBefore, time + 1, lackingSites) : this;
    }

    /** A hub that has restarted may report less than before, but what it has judged stays judged. */
    public JudgedWindows updatedBy(JudgedWindows newer) {
        JudgedWindows further = newer.settledBefore >= settledBefore ? newer : this;
        return new JudgedWindows(
                Math.max(finalsBefore, newer.finalsBefore), further.settledBefore, further.lackingSites);
    }
}
