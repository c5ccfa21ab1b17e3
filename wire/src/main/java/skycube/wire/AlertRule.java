package skycube.wire;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The part of a {@link QueryDefinition} that makes each row of its answers an alert.
 *
 * @param forMillis how long a row must have been there before its alert fires
 * @param labels what every alert of the rule carries, beside its name and its group columns
 * @param annotations fixed texts that its pages carry, such as a runbook's link
 * @param tolerateMissing the share of the records that the sites which an answer lacks may have had, or 0 to wait for every site
 */
public record AlertRule(
        long forMillis,
        SortedMap<String, String> labels,
        SortedMap<String, String> annotations,
        double tolerateMissing) {
    /** The most labels, and the most annotations. */
    public static final int MAX_LABELS = 32;

    public AlertRule {
        labels = Collections.unmodifiableSortedMap(new TreeMap<>(labels));
        annotations = Collections.unmodifiableSortedMap(new TreeMap<>(annotations));
    }

    public AlertRule(long forMillis, SortedMap<String, String> labels) {
        this(forMillis, labels, new TreeMap<>(), 0);
    }

    /** Whether a share may be tolerated. All of the records cannot be, since nothing would be left to judge by. */
    public static boolean isTolerance(double share) {
        return share >= 0 && share < 1;
    }
}
