package skycube.outer.cost;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/**
 * How one site's records were spread over a view's groups during some seconds.
 *
 * @param groups the largest first
 * @param keyBytes the mean length of a group's key
 */
record KeySample(List<Group> groups, double seconds, double keyBytes) {
    /** @param weight for how many groups of that size it stands */
    record Group(long records, double weight) {}

    double size() {
        return sum(_ -> 1);
    }

    /** The sum over all groups of a function of their records. */
    double sum(DoubleUnaryOperator ofRecords) {
        return groups.stream()
                .mapToDouble(group -> group.weight * ofRecords.applyAsDouble(group.records))
                .sum();
    }

    /** The chance that a group with so many records here has one in a span of that length. */
    double chanceWithin(double span, double records) {
        return 1 - Math.pow(1 - Math.min(1, span / seconds), records);
    }

    /**
     * How many groups a span of that length has. Beyond the sample, the groups with one record tell how fast new ones come (Good and
     * Turing), and those with two how fast that falls off.
     */
    double groupsWithin(double span) {
        double once = sum(records -> records == 1 ? 1 : 0);
        if (span <= seconds || once == 0) {
            return sum(records -> chanceWithin(span, records));
        }
        double power = 1 - 2 * sum(records -> records == 2 ? 1 : 0) / once;
        double growth =
                Math.abs(power) < 1e-6 ? Math.log(span / seconds) : (Math.pow(span / seconds, power) - 1) / power;
        return size() + once * growth;
    }

    KeySample largest(double count) {
        var kept = new ArrayList<Group>();
        double left = count;
        for (int index = 0; index < groups.size() && left > 0; left -= groups.get(index++).weight) {
            kept.add(new Group(groups.get(index).records, Math.min(left, groups.get(index).weight)));
        }
        return new KeySample(kept, seconds, keyBytes);
    }
}
