package skycube.site.uplink;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.Now;
import skycube.cube.ReportPace;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.ViewShape;
import skycube.wire.Bundle;
import skycube.wire.CountAboveBucket;
import skycube.wire.FreshnessBudget;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.PercentileBands;
import skycube.wire.RankOrder;
import skycube.wire.SendThreshold;

/** What is wanted of one view's windows of one length: first by the queries' demands, then as the hub steers. */
final class SendPolicy {

    /** A band begins one or two such steps below a threshold, so that it seldom has to follow it. */
    private static final int STEP_BUCKETS = 16;

    /** Narrow bounds are promised from 15 s into a window, and by then a later report than one of this age has come. */
    private static final long YOUNG_MILLIS = FreshnessBudget.LIMIT_MILLIS - FreshnessBudget.REPORT_GAP_MILLIS;

    /** A report of this many groups costs about as much as the heartbeats between two reports. */
    private static final int MANY_GROUPS = 200;

    /** Should the site be cut off, a hub lacks the groups of no more than this. A window of a minute is sealed before. */
    private static final long LONGEST_HOLD_MILLIS = 75_000;

    private static final SendThreshold CLOSED = new SendThreshold(0, 1L << 60, 0);

    private final WantedPercentileBands bands;
    private final Set<GroupKey> watched = new LinkedHashSet<>();
    private List<SendThreshold> sieves = List.of();
    private boolean whole;
    private boolean listsAll;
    private boolean isShortListing;
    private int depth;

    /** Whether only listings that nobody watches demand these windows. */
    private boolean isUnwatchedListing;

    private boolean arePanes;

    private boolean holdsBackOpenWindows;

    /** The wall time of the last refresh that did not hold back the open windows. */
    private long groupsSentAt = Long.MIN_VALUE;

    /** The latest end of a window that has sent many groups in one block. */
    private long manyGroupsUntil = Long.MIN_VALUE;

    private RoughHistograms lastRough = RoughHistograms.EVEN;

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

    WantedPercentileBands bands() {
        return bands;
    }

    /** Notes a block that is about to cross. Returns whether its window, or one just before it, has had many groups in one. */
    boolean hasManyGroups(Span window, int groups) {
        manyGroupsUntil = groups > RankOrder.FEW_GROUPS ? Math.max(manyGroupsUntil, window.end()) : manyGroupsUntil;
        return groups > RankOrder.FEW_GROUPS || (window.start() <= manyGroupsUntil && manyGroupsUntil <= window.end());
    }

    /** For one window. */
    RoughHistograms newRoughHistograms() {
        lastRough = bands.areWindowsApart() ? lastRough.next(bands.roughFrom()) : RoughHistograms.EVEN;
        return lastRough;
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
        isUnwatchedListing = !whole
                && demands.stream().allMatch(demand -> demand.listsAll() && demand.pace() != ReportPace.AT_REFRESH);
        arePanes = demands.stream().anyMatch(demand -> demand.reachMillis() > 0);
        holdsBackOpenWindows &= isUnwatchedListing;
    }

    /**
     * Decides whether an unwatched listing reports only the coverage and caps of its open windows. Its groups then wait for the seal or
     * for a reader. It does so in a window's first seconds, and while so many groups are large that sending only those saves little.
     */
    void beforeRefresh(Stream<WindowOutbox> open, Now now) {
        List<WindowOutbox> outboxes = isUnwatchedListing ? open.toList() : List.of();
        long oldestStart = outboxes.stream()
                .mapToLong(outbox -> outbox.window().start())
                .min()
                .orElse(now.wall());
        boolean areYoung = !arePanes && now.wall() - oldestStart < YOUNG_MILLIS;
        boolean isWorthHolding = outboxes.stream()
                .filter(outbox -> outbox.withheldGroups() > MANY_GROUPS)
                .anyMatch(outbox -> outbox.hasHighShareOfLargeGroups() || areYoung);
        holdsBackOpenWindows = isWorthHolding && now.wall() - Math.max(oldestStart, groupsSentAt) < LONGEST_HOLD_MILLIS;
        groupsSentAt = holdsBackOpenWindows ? groupsSentAt : now.wall();
    }

    boolean holdsBackOpenWindows() {
        return holdsBackOpenWindows;
    }

    private static boolean isShort(View view) {
        return view.distributions().isEmpty() && view.hasAtMostGroups(Bundle.MAX_CONSTANTS);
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
        if (whole || (sealed && listsAll)) {
            return List.of(SendThreshold.OPEN);
        }
        return holdsBackOpenWindows ? List.of(CLOSED) : sieves;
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
