package skycube.wire;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.Span;

/** The messages that tell a site which groups and windows a hub wants. {@link OrderMessageFormats} has their bytes. */
public sealed interface OrderMessage extends Message {
    /**
     * What a hub wants. Orders may be lost; a hub that still lacks something says so again.
     *
     * @param seen the number of the first frame that the hub had not yet applied
     */
    record Orders(FrameChainId chain, long seen, List<Steer> steers, List<Ask> asks, List<Detail> details)
            implements OrderMessage, ToSite {
        public Orders(FrameChainId chain, long seen, List<Steer> steers, List<Ask> asks) {
            this(chain, seen, steers, asks, List.of());
        }

        /** What the orders about each view take before compression. */
        public SortedMap<Long, Long> plainBytesByView() {
            return OrderFormat.bytesByView(this);
        }
    }

    /**
     * Where one plan's percentiles lie, in all of a view's windows. Of a group that it does not name, the plan wants every bucket.
     *
     * @param plan tells the view's plans apart; a clash costs only repeated orders
     */
    record Detail(long view, int plan, SortedMap<GroupKey, PercentileBands> bands) {
        /** A site forgets an order that is not given again within this time. */
        public static final long LIFE_MILLIS = 1_200_000;

        /** Only so many groups of a window have bands. */
        public static final int MAX_GROUPS = 32;

        public static final int MAX_NAME_BYTES = 256;
        public static final int PLAN_MASK = (1 << 21) - 1;
    }

    /**
     * What to send of a view's windows of one length, from now on.
     *
     * @param sieves replace the earlier ones; with none, the site sends its largest groups
     * @param anew whether to forget the watched groups first
     * @param watch groups to keep current in every report
     * @param watchByTag more of them, which the site looks for among those that it withholds. The hub names any that it does not find.
     * @param unwatch by {@link #tagOf}; a clash of tags costs only a repeated order
     * @param awaited whether an answer is running out of time for the replies, so that the site should make way for them
     */
    record Steer(
            long view,
            long length,
            List<SendThreshold> sieves,
            boolean anew,
            List<GroupKey> watch,
            List<Integer> watchByTag,
            List<Integer> unwatch,
            boolean awaited) {
        /** How long {@code awaited} holds, if the order that ends it is lost or never given. */
        public static final long AWAITED_MILLIS = 4_000;

        /** What a tag takes on the link. */
        public static final int TAG_BYTES = 3;

        /** The most groups that a hub has a site watch. Tags can match some more, and at twice as many the site forgets them all. */
        public static final int MAX_WATCHED = 20_000;

        public static int tagOf(GroupKey group) {
            return group.hashCode() * 0x9e3779b9 >>> 11;
        }
    }

    /**
     * What to send of one window, which need not be one that the site follows.
     *
     * @param restart whether the hub lacks this chain's earlier reports of the window
     * @param ranges to split. One that {@linkplain DistributionValueRange#isAll has all values} asks for each of the group's buckets instead.
     * @param filters for a sealed window. An empty one asks for a filter of that size over the withheld keys, and any other for the groups that it passes.
     * @param ranks the last orders of one rank search, or all of them. Only the last is to be answered.
     */
    record Ask(
            long view,
            Span window,
            boolean restart,
            List<SendThreshold> sieves,
            List<GroupKey> groups,
            List<DistributionValueRange> ranges,
            List<KeyBloomFilter> filters,
            List<RankOrder> ranks) {
        public Ask(
                long view,
                Span window,
                boolean restart,
                List<SendThreshold> sieves,
                List<GroupKey> groups,
                List<DistributionValueRange> ranges,
                List<KeyBloomFilter> filters) {
            this(view, window, restart, sieves, groups, ranges, filters, List.of());
        }

        public Ask(
                long view,
                Span window,
                boolean restart,
                List<SendThreshold> sieves,
                List<GroupKey> groups,
                List<DistributionValueRange> ranges) {
            this(view, window, restart, sieves, groups, ranges, List.of());
        }

        /** Whether it asks for anything but a restart. */
        public boolean hasItems() {
            return !sieves.isEmpty() || !groups.isEmpty() || isForPercentiles() || !filters.isEmpty();
        }

        public boolean isForPercentiles() {
            return !ranges.isEmpty() || !ranks.isEmpty();
        }

        public Ask withRanks(List<RankOrder> others) {
            return new Ask(view, window, restart, sieves, groups, ranges, filters, others);
        }

        public Ask withRestart(boolean restarts) {
            return new Ask(view, window, restarts, sieves, groups, ranges, filters, ranks);
        }

        public long nameBytes() {
            return Stream.concat(groups.stream(), ranges.stream().map(DistributionValueRange::group))
                    .mapToLong(name -> name.bytes().length)
                    .sum();
        }
    }

    /** The site no longer has the records of a window that was asked for. */
    record Gone(long view, Span window) implements OrderMessage, FromSite {}

    /** The site cannot give a window at present, because an expression of its view needs too much time or memory. */
    record TooCostly(long view, Span window) implements OrderMessage, FromSite {}
}
