package skycube.site.uplink;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Fold;
import skycube.cube.ViewShape;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.SendThreshold;

/** Keeps the caps on the groups that one window leaves in the {@link SharedSlides}, and knows which groups it must not leave there. */
final class SlideCaps {
    /**
     * A group leaves at this part of a threshold. The rest is room for the {@link UnmergedLots}, or lets a hub lower the threshold
     * without a review of all groups.
     */
    private static final double EARLY_PART = 0.625;

    /** A group with histograms costs far more in each window that has released it. */
    private static final double EARLY_PART_WITH_HISTOGRAMS = 0.875;

    /** A lower floor is not lowered further, since that would pass many times as many groups. */
    private static final long LOW_FLOOR = 8;

    /** The unmerged lots may together allow one group that much of that measure. */
    record Room(int measure, long amount) {}

    /**
     * What the window wants to send.
     *
     * @param guess how many of the largest groups by each measure it wants besides
     * @param totals of the whole window, by measure
     */
    record Wish(List<SendThreshold> thresholds, int guess, long[] totals, boolean isSealed) {}

    private static final class Cap {
        final CappedQuantity quantity;
        long greatestSeen;

        Cap(CappedQuantity quantity) {
            this.quantity = quantity;
            greatestSeen = quantity.least();
        }
    }

    private final ViewShape shape;
    /** One for each measure, and then one for each relative threshold. */
    private final List<Cap> caps = new ArrayList<>();

    private Wish wish;
    /** While there is a guess, by measure: the largest totals of the groups that have left for it. */
    private List<LongHeapPriorityQueue> largest = List.of();

    SlideCaps(ViewShape shape) {
        this.shape = shape;
        wish = new Wish(List.of(), 0, shape.identities(), false);
        shape.folds().forEach(fold -> caps.add(new Cap(CappedQuantity.plain(caps.size(), fold))));
    }

    Stream<CappedQuantity> quantities() {
        return caps.stream().map(cap -> cap.quantity);
    }

    /** It is unlimited for a quantity that is not capped here. */
    long greatestSeen(CappedQuantity quantity) {
        for (Cap cap : caps) {
            if (cap.quantity.equals(quantity)) {
                return cap.greatestSeen;
            }
        }
        return Long.MAX_VALUE;
    }

    /** By measure. */
    long[] plain() {
        return caps.stream()
                .limit(shape.width())
                .mapToLong(cap -> cap.quantity.totalOf(cap.greatestSeen))
                .toArray();
    }

    /** See {@link WithheldToSizeRatios#capLike}. */
    Optional<RelativeCap> capLike(SendThreshold threshold) {
        ProportionalLimit asked = threshold.proportion();
        var cap = new ProportionalLimit(asked.per(), asked.factor(), greatestSeen(CappedQuantity.offsetOf(threshold)));
        return Optional.of(new RelativeCap(threshold.measure(), cap))
                .filter(_ -> cap.canLimit(threshold.measure(), shape));
    }

    /** Forgets all groups. */
    void reset() {
        caps.forEach(cap -> cap.greatestSeen = cap.quantity.least());
    }

    /** Returns whether the groups seen so far must be reviewed, since it may want some of them or needs a new cap on them. */
    boolean follow(Wish next, boolean hasUnmergedLots) {
        Wish last = wish;
        wish = new Wish(
                next.thresholds.stream().filter(this::canPass).toList(), next.guess, next.totals, next.isSealed);
        largest = Stream.generate(LongHeapPriorityQueue::new)
                .limit(next.guess > 0 ? shape.width() : 0)
                .toList();
        if (wish.guess <= last.guess && wish.thresholds.equals(last.thresholds)) {
            return false;
        }
        List<CappedQuantity> offsets = wish.thresholds.stream()
                .filter(SendThreshold::isRelative)
                .map(CappedQuantity::offsetOf)
                .distinct()
                .toList();
        caps.subList(shape.width(), caps.size()).removeIf(cap -> !offsets.contains(cap.quantity));
        boolean hasNewCaps = caps.addAll(offsets.stream()
                .filter(offset -> quantities().noneMatch(offset::equals))
                .map(Cap::new)
                .toList());
        return hasNewCaps
                || wish.guess > last.guess
                || wish.thresholds.stream()
                        .anyMatch(one -> !last.thresholds.contains(one)
                                && mayPassAny(one, hasUnmergedLots ? barOf(one) : amountOf(one)));
    }

    /** A guess leaves no room until so many groups have been released, and a relative cap says nothing of unmerged groups. */
    List<Room> roomForUnmergedLots(int releasedGroups) {
        return releasedGroups < wish.guess
                ? List.of(new Room(0, 0))
                : wish.thresholds.stream()
                        .filter(one -> shape.folds().get(plainMeasureOf(one)) != Fold.MIN)
                        .map(one -> new Room(
                                plainMeasureOf(one),
                                one.isRelative() || isAdditive(one) ? amountOf(one) - barOf(one) : amountOf(one)))
                        .toList();
    }

    boolean areExceededBy(GroupSums group) {
        for (Cap cap : caps) {
            if (cap.quantity.valueOf(group) > cap.greatestSeen) {
                return true;
            }
        }
        return false;
    }

    void raiseTo(GroupSums group) {
        for (Cap cap : caps) {
            cap.greatestSeen = Math.max(cap.greatestSeen, cap.quantity.valueOf(group));
        }
    }

    /** Whether the group should leave for the window's own table, which decides whether it is sent. */
    boolean wants(GroupSums group) {
        for (SendThreshold one : wish.thresholds) {
            if (group.of(one.measure()) > barOf(one)
                    && (!one.isRelative()
                            || CappedQuantity.offsetOf(one).valueOf(group)
                                    > one.proportion().offset())) {
                return true;
            }
        }
        return IntStream.range(0, largest.size())
                        .filter(measure -> entersLargest(measure, group.of(measure)))
                        .count()
                > 0;
    }

    private boolean entersLargest(int measure, long total) {
        LongHeapPriorityQueue heap = largest.get(measure);
        boolean isFull = heap.size() >= wish.guess;
        if (shape.folds().get(measure) == Fold.MIN || total <= (isFull ? heap.firstLong() : 0)) {
            return false;
        }
        if (isFull) {
            heap.dequeueLong();
        }
        heap.enqueue(total);
        return true;
    }

    private boolean canPass(SendThreshold threshold) {
        return threshold.isRelative()
                ? threshold.proportion().canLimit(threshold.measure(), shape)
                : threshold.measure() < shape.width();
    }

    private boolean mayPassAny(SendThreshold threshold, long amount) {
        Cap cap = caps.get(plainMeasureOf(threshold));
        return cap.greatestSeen > amount
                && (!threshold.isRelative()
                        || greatestSeen(CappedQuantity.offsetOf(threshold))
                                > threshold.proportion().offset());
    }

    private long amountOf(SendThreshold threshold) {
        return threshold.threshold(threshold.measure() < shape.width() ? wish.totals[threshold.measure()] : 0);
    }

    /** A group leaves once it has more of the threshold's measure. */
    private long barOf(SendThreshold threshold) {
        long amount = amountOf(threshold);
        double part = shape.distributions() == 0 ? EARLY_PART : EARLY_PART_WITH_HISTOGRAMS;
        return threshold.isRelative() || !isAdditive(threshold)
                ? amount
                : Math.max(Math.min(threshold.floor(), LOW_FLOOR), (long) (part * (double) amount));
    }

    private boolean isAdditive(SendThreshold threshold) {
        return shape.folds().get(threshold.measure()).isAdditive();
    }

    /** The measure of the view that a threshold limits, or that is at least as large. */
    int plainMeasureOf(SendThreshold threshold) {
        return threshold.measure() < shape.width() ? threshold.measure() : 0;
    }
}
