package skycube.site.uplink;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Demand;
import skycube.cube.Name;
import skycube.cube.Now;
import skycube.wire.Bands;
import skycube.wire.OrderMessage.Detail;

/** The {@link Bands} that the plans over one view want. Until a hub has said otherwise, every bucket crosses by itself. */
final class WantedBands {
    /** A view with more plans forgets them all, and learns again of those that miss their bands. */
    private static final int MAX_PLANS = 1_024;

    private record Order(Map<Name, Bands> bands, long at) {}

    private final Map<Integer, Order> byPlan = new TreeMap<>();
    private boolean isEnabled;

    private boolean areWindowsApart;

    /** A ranking or a threshold may turn on any bucket. */
    void demand(List<Demand> demands) {
        areWindowsApart = demands.stream()
                .allMatch(demand -> demand.windows().slide() == demand.windows().length());
        isEnabled = areWindowsApart && demands.stream().allMatch(Demand::listsAll);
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

    Bands of(Name group) {
        return byPlan.values().stream()
                .filter(_ -> isEnabled)
                .map(order -> order.bands.getOrDefault(group, Bands.ALL))
                .reduce(Bands::with)
                .orElse(Bands.ALL);
    }
}
