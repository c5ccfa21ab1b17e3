package skycube.site.uplink;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.Buckets;
import skycube.cube.Demand;
import skycube.cube.Name;
import skycube.cube.Shape;
import skycube.wire.Bands;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.SendThreshold;
import skycube.wire.ValuesAbove;

/** What is wanted of one view's windows of one length: first by the queries' demands, then as the hub steers. */
final class SendPolicy {

    /** A band begins one or two such steps below a threshold, so that it seldom has to follow it. */
    private static final int STEP_BUCKETS = 16;

    private final WantedBands bands;
    private final Set<Name> watched = new LinkedHashSet<>();
    private List<SendThreshold> sieves = List.of();
    private boolean whole;
    private boolean listsAll;
    private int depth;

    /** @param bands those of the whole view, whose windows share their blocks */
    SendPolicy(WantedBands bands) {
        this.bands = bands;
    }

    /** How many groups of a window should be kept so that their histograms can cross in bands. */
    int mostBandedGroups(Shape shape) {
        if (bands.isEnabled()) {
            return Detail.MAX_GROUPS;
        }
        return bands.areWindowsApart() && !highBuckets(shape).equals(Bands.ALL) ? Steer.MAX_WATCHED : 0;
    }

    Function<Name, Bands> bandsByGroup(Shape shape) {
        if (bands.isEnabled()) {
            return bands::of;
        }
        Bands high = highBuckets(shape);
        return group -> watched.contains(group) ? Bands.ALL : high;
    }

    void demand(List<Demand> demands) {
        whole = demands.stream().anyMatch(Demand::whole);
        listsAll = demands.stream().anyMatch(Demand::listsAll);
        depth = demands.stream().mapToInt(Demand::depth).max().orElse(0);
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

    boolean listsAll() {
        return listsAll;
    }

    Collection<Name> watched() {
        return watched;
    }

    /** Where groups cross only for their high values, the hub needs no more than a count of the others to rule them out. */
    private Bands highBuckets(Shape shape) {
        int lowest = sieves(true).stream()
                .mapToInt(sieve -> ValuesAbove.of(sieve.measure(), shape)
                        .map(ValuesAbove::bucket)
                        .orElse(0))
                .min()
                .orElse(0);
        return Bands.between((lowest / STEP_BUCKETS - 1) * STEP_BUCKETS, Buckets.COUNT);
    }

    /** How many of the largest groups to send when there is no send threshold. */
    int guess() {
        return (int) Math.min(Integer.MAX_VALUE, (long) depth + Math.clamp(depth, 16, 200));
    }
}
