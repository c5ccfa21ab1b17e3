package skycube.site.uplink;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.PercentileBands;

/** The {@link PercentileBands} that the plans over one view want. Until a hub has said otherwise, every bucket crosses by itself. */
final class WantedPercentileBands {
    /** A view with more plans forgets them all, and learns again of those that miss their bands. */
    private static final int MAX_PLANS = 1_024;

    private record Order(Map<GroupKey, PercentileBands> bands, long at) {}

    private final Map<Integer, Order> byPlan = new TreeMap<>();
    private boolean isEnabled;

    private boolean areWindowsApart;

    /** The least of the demands' {@link ViewDemand#roughFrom}. */
    private double roughFrom = ViewDemand.NOT_ROUGH;

    /** A ranking or a threshold may turn on any bucket. */
    void demand(List<ViewDemand> demands) {
        areWindowsApart = demands.stream()
                .allMatch(demand -> demand.windows().slide() == demand.windows().length());
        isEnabled = areWindowsApart && demands.stream().allMatch(ViewDemand::listsAll);
        roughFrom = demands.stream().mapToDouble(ViewDemand::roughFrom).min().orElse(ViewDemand.NOT_ROUGH);
    }

    /** Whether rough histograms of the large groups will do, if there are many groups. */
    boolean needsFewBuckets() {
        return roughFrom != ViewDemand.NOT_ROUGH;
    }

    double roughFrom() {
        return roughFrom;
    }

    /** Windows that overlap get no bands, since each would have to keep the buckets that they share. */
    boolean areWindowsApart() {
        return areWindowsApart;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    void onDetail(Detail detail, Now now) {
        boolean isFull = byPlan.size() >= MAX_PLANS;
        byPlan.values().removeIf(order -> isFull || now.since(order.at) > Detail.LIFE_MILLIS);
        byPlan.put(detail.plan(), new Order(detail.bands(), now.elapsed()));
    }

    PercentileBands of(GroupKey group) {
        return byPlan.values().stream()
                .filter(_ -> isEnabled)
                .map(order -> order.bands.getOrDefault(group, PercentileBands.ALL))
                .reduce(PercentileBands::with)
                .orElse(PercentileBands.ALL);
    }
}
