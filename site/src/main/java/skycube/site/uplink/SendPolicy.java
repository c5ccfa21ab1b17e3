package skycube.site.uplink;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.ViewShape;
import skycube.wire.Bundle;
import skycube.wire.CountAboveBucket;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.PercentileBands;
import skycube.wire.SendThreshold;

/** What is wanted of one view's windows of one length: first by the queries' demands, then as the hub steers. */
final class SendPolicy {

    /** A band begins one or two such steps below a threshold, so that it seldom has to follow it. */
    private static final int STEP_BUCKETS = 16;

    private final WantedPercentileBands bands;
    private final Set<GroupKey> watched = new LinkedHashSet<>();
    private List<SendThreshold> sieves = List.of();
    private boolean whole;
    private boolean listsAll;
    private boolean isShortListing;
    private int depth;

    /** @param bands those of the whole view, whose windows share their blocks */
    SendPolicy(WantedPercentileBands bands) {
        this.bands = bands;
    }

    /** How many groups of a window should be kept so that their histograms can cross in bands. */
    int mostBandedGroups(ViewShape shape) {
        if (bands.isEnabled()) {
            return Detail.MAX_GROUPS;
        }
        return bands.areWindowsApart() && !highBuckets(shape).equals(PercentileBands.ALL) ? Steer.MAX_WATCHED : 0;
    }

    Function<GroupKey, PercentileBands> bandsByGroup(ViewShape shape) {
        if (bands.isEnabled()) {
            return bands::of;
        }
        PercentileBands high = highBuckets(shape);
        return group -> watched.contains(group) ? PercentileBands.ALL : high;
    }

    void demand(List<ViewDemand> demands) {
        whole = demands.stream().anyMatch(ViewDemand::whole);
        listsAll = demands.stream().anyMatch(ViewDemand::listsAll);
        isShortListing = !demands.isEmpty() && isShort(demands.getFirst().view());
        depth = demands.stream().mapToInt(ViewDemand::depth).max().orElse(0);
    }

    private static boolean isShort(View view) {
        return view.distributions().isEmpty() && view.mostGroups().orElse(Integer.MAX_VALUE) <= Bundle.MAX_CONSTANTS;
    }

    void steer(Steer steer) {
        sieves = steer.sieves();
        if (steer.anew() || watched.size() > 2 * Steer.MAX_WATCHED) {
            watched.clear();
        }
        Set<Integer> tags = Set.copyOf(steer.unwatch());
        if (!tags.isEmpty()) {
            watched.removeIf(group -> tags.contains(Steer.tagOf(group)));
        }
        watched.addAll(steer.watch());
    }

    /** Empty if nobody has said. */
    List<SendThreshold> sieves(boolean sealed) {
        return whole || (sealed && listsAll) ? List.of(SendThreshold.OPEN) : sieves;
    }

    /** The hub's send thresholds, with that one in place of what the queries demand. */
    List<SendThreshold> sievesWith(SendThreshold own) {
        return Stream.concat(sieves.stream(), Stream.of(own)).toList();
    }

    /** Whether every report has all its groups, as it must for a bundle: each member's few groups would cross if it were alone. */
    boolean isShortListing() {
        return isShortListing;
    }

    boolean listsAll() {
        return listsAll;
    }

    Collection<GroupKey> watched() {
        return watched;
    }

    /** Where groups cross only for their high values, the hub needs no more than a count of the others to rule them out. */
    private PercentileBands highBuckets(ViewShape shape) {
        int lowest = sieves(true).stream()
                .mapToInt(sieve -> CountAboveBucket.of(sieve.measure(), shape)
                        .map(CountAboveBucket::bucket)
                        .orElse(0))
                .min()
                .orElse(0);
        return PercentileBands.between((lowest / STEP_BUCKETS - 1) * STEP_BUCKETS, HistogramBuckets.COUNT);
    }

    /** How many of the largest groups to send when there is no send threshold. */
    int guess() {
        return (int) Math.min(Integer.MAX_VALUE, (long) depth + Math.clamp(depth, 16, 200));
    }
}
