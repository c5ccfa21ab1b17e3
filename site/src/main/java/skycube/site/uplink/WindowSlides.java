package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.RelativeCap;
import skycube.wire.SendThreshold;

/**
 * The groups that one sliding window withholds in the {@link SharedSlides}. A group is <em>released</em> into the window's own table
 * when it is named or may have to be sent, and its later totals follow it there. So no group is in two places, and the caps are as
 * tight as if the window had merged them all.
 */
final class WindowSlides {
    /** Whether the window's groups must all be looked at anew. */
    private enum Review {
        NONE,
        DUE,
        RUNNING
    }

    /** A sealed window that would have more rows merged is quicker to load whole, and the open ones need not wait for that. */
    private static final long MOST_ROWS_MERGED_WHEN_SEALED = 1_000_000;

    private final SharedSlides slides;
    private final ViewShape shape;
    private final long firstSlide;
    private final long endSlide;
    private final ObjIntConsumer<IndexedPartial> releaser;
    /** By their numbers among the {@linkplain UnmergedLots#gathered gathered} groups. */
    private final BitSet released = new BitSet();

    private final SlideCaps caps;
    private Review review = Review.NONE;

    /** The totals of additive measures are exact, unless they have saturated. */
    private long[] totals;

    /** By measure, caps that also hold for the lots that wait, and during a review. */
    private long[] trueCaps;

    /** Whether its unmerged lots may be too wide for its thresholds. */
    private boolean areLotsUnchecked;

    private boolean isSealed;
    private int waitingLots;
    private boolean hasMergedGroups;
    /** How many more groups it releases unless they are named. It is negative once one has been refused. */
    private long releasesLeft = Long.MAX_VALUE;

    /** @param releaser merges a row into the window's own table */
    WindowSlides(
            SharedSlides slides,
            ViewShape shape,
            long firstSlide,
            long endSlide,
            ObjIntConsumer<IndexedPartial> releaser) {
        this.slides = slides;
        this.shape = shape;
        this.firstSlide = firstSlide;
        this.endSlide = endSlide;
        this.releaser = releaser;
        caps = new SlideCaps(shape);
        totals = shape.identities();
        trueCaps = shape.identities();
    }

    SharedSlides slides() {
        return slides;
    }

    long firstSlide() {
        return firstSlide;
    }

    long endSlide() {
        return endSlide;
    }

    SlideCaps caps() {
        return caps;
    }

    /** It has at most so many groups, and none only if this is 0. */
    int groups() {
        return totals[0] == 0 ? 0 : (int) Math.min(totals[0], slides.groupsAround(this));
    }

    long memoryBytes() {
        return released.size() / Byte.SIZE;
    }

    /** Whether some of its totals have yet to be merged. No group can be released meanwhile. */
    boolean hasWaitingLots() {
        return waitingLots > 0;
    }

    /** Whether its caps are loose, or it has groups that should have been released, until {@link SharedSlides#catchUp} is done. */
    boolean isBehind() {
        return hasWaitingLots() || review != Review.NONE || areLotsUnchecked;
    }

    /** Sets which groups it releases from now on, and how many at most unless they are named. */
    void follow(SlideCaps.Wish wish, long mostReleases) {
        tightenCaps();
        isSealed = wish.isSealed();
        areLotsUnchecked = slides.unmerged().of(this).findAny().isPresent();
        if ((caps.follow(wish, areLotsUnchecked) || hasRefusedReleases()) && hasMergedGroups) {
            requireReview();
        }
        releasesLeft = mostReleases;
    }

    boolean hasRefusedReleases() {
        return releasesLeft < 0;
    }

    /** Widens the bounds of the window's own table, so that they hold for these groups too. Those that wait may be in that table. */
    void addBoundsTo(long[] otherCaps, long[] otherTotals) {
        long[] lotCaps = slides.unmerged().capsOf(this);
        for (int measure = 0; totals[0] > 0 && measure < totals.length; measure++) {
            Fold fold = shape.folds().get(measure);
            long cap = fold.merge(trueCaps[measure], lotCaps[measure]);
            otherCaps[measure] =
                    hasWaitingLots() ? fold.merge(otherCaps[measure], cap) : fold.furthest(otherCaps[measure], cap);
            otherTotals[measure] = fold.merge(otherTotals[measure], totals[measure]);
        }
    }

    /** See {@link WithheldToSizeRatios#capLike}. It must not be behind. */
    Optional<RelativeCap> capLike(SendThreshold threshold) {
        return caps.capLike(threshold).filter(_ -> slides.unmerged().capsOf(this)[caps.plainMeasureOf(threshold)] == 0);
    }

    BitSet released() {
        return released;
    }

    /** Takes some rows out of its unmerged lots, if those are too wide for its thresholds. */
    Optional<UnmergedLots.Lot> takeRowsToMerge() {
        UnmergedLots unmerged = slides.unmerged();
        for (SlideCaps.Room room :
                areLotsUnchecked ? caps.roomForUnmergedLots(released.cardinality()) : List.<SlideCaps.Room>of()) {
            if (isSealed && unmerged.rowsAbove(this, room.measure(), room.amount()) > MOST_ROWS_MERGED_WHEN_SEALED) {
                releasesLeft = -1;
                break;
            }
            Optional<UnmergedLots.Lot> taken = unmerged.takeRowsAbove(this, room.measure(), room.amount());
            if (taken.isPresent()) {
                return taken;
            }
        }
        areLotsUnchecked = false;
        return Optional.empty();
    }

    /** What waits of those groups follows them later. */
    void release(Collection<GroupKey> names) {
        if (totals[0] > 0 && !names.isEmpty()) {
            slides.gather(names);
            GroupHistory group = slides.historyAt(firstSlide);
            for (GroupKey name : names) {
                if (!hasReleased(name) && group.moveTo(name.bytes()) && has(group)) {
                    release(group);
                }
            }
        }
    }

    /** Removes the names of the groups that it has. No lots may be waiting. */
    void removeOwn(Collection<GroupKey> names) {
        if (totals[0] > 0) {
            slides.gather(names);
            GroupHistory group = slides.historyAt(firstSlide);
            names.removeIf(name -> !hasReleased(name) && group.moveTo(name.bytes()) && has(group));
        }
    }

    /** Shows some of its tables' keys, which may be of other windows. */
    Stream<NumberedKeySet> keys() {
        return slides.historiesOf(this).stream()
                .map(group -> group.middle().groups().keys());
    }

    /** No lots may be waiting. */
    void releaseAll() {
        var names = new ArrayList<GroupKey>();
        forEachKey(key -> names.add(new GroupKey(key.toArray())));
        release(names);
    }

    /** Shows the key of each group at least once. No lots may be waiting. */
    void forEachKey(Consumer<GroupKeyBuilder> reader) {
        forEachGroup(group -> reader.accept(group.key()));
        var key = new GroupKeyBuilder();
        slides.unmerged()
                .of(this)
                .forEach(lot -> lot.rows.stream()
                        .forEach(row -> reader.accept(
                                key.clear().encoded(lot.table.groups().keys(), row))));
    }

    /** One of its slides has gained those totals. */
    void onWithheld(long[] more) {
        Arrays.setAll(totals, measure -> shape.folds().get(measure).merge(totals[measure], more[measure]));
    }

    /** A lot with those caps now waits to be merged into one of its slides. */
    void onWaiting(long[] lotCaps) {
        waitingLots++;
        Arrays.setAll(trueCaps, measure -> shape.folds().get(measure).merge(trueCaps[measure], lotCaps[measure]));
    }

    /** That row has been merged into one of its slides. */
    void passOnIfReleased(GroupHistory group, IndexedPartial table, int row) {
        if (hasReleased(group)) {
            handOver(table, row);
        }
    }

    /** Releases a group that has those sums in this window, or else sees to it that the caps hold for it. */
    void consider(GroupHistory group, GroupSums sums) {
        if (sums.of(0) == 0 || hasReleased(group) || !caps.areExceededBy(sums)) {
            return;
        }
        UnmergedLots unmerged = slides.unmerged();
        if (!caps.wants(sums) || releasesLeft-- <= 0) {
            caps.raiseTo(sums);
        } else if (unmerged.all().isEmpty()
                || unmerged.isGathered(group.key().bytes(), group.key().length())) {
            release(group);
        } else {
            slides.releaseSoon(this, new GroupKey(group.key().toArray()));
        }
    }

    void onMerging() {
        hasMergedGroups = true;
    }

    void onLotMerged() {
        waitingLots--;
        tightenCaps();
    }

    /** Until the review begins, the window need not be shown any group. */
    void requireReview() {
        review = Review.DUE;
    }

    boolean isReviewDue() {
        return review == Review.DUE;
    }

    boolean isInReview() {
        return review == Review.RUNNING;
    }

    void onReviewBegun() {
        review = Review.RUNNING;
        caps.reset();
    }

    void onReviewEnded() {
        review = Review.NONE;
        tightenCaps();
    }

    void tightenCaps() {
        if (!hasWaitingLots() && review == Review.NONE) {
            if (totals[0] == 0) {
                caps.reset();
                hasMergedGroups = false;
                totals = shape.identities();
            }
            trueCaps = caps.plain();
        }
    }

    private void forEachGroup(Consumer<GroupHistory> action) {
        for (GroupHistory group : slides.historiesOf(this)) {
            for (int row = 0; totals[0] > 0 && row < group.middle().groups().size(); row++) {
                group.moveTo(row);
                if (has(group) && !hasReleased(group)) {
                    action.accept(group);
                }
            }
        }
    }

    private boolean has(GroupHistory group) {
        boolean[] isFound = {false};
        group.forEachEntry(firstSlide, endSlide, (_, _) -> isFound[0] = true);
        return isFound[0];
    }

    private boolean hasReleased(GroupKey name) {
        return hasReleased(slides.unmerged().gathered().find(name.bytes()));
    }

    private boolean hasReleased(GroupHistory group) {
        return hasReleased(group.numberIfReleased(slides.unmerged().gathered()));
    }

    private boolean hasReleased(int number) {
        return number != NumberedKeySet.ABSENT && released.get(number);
    }

    private void release(GroupHistory group) {
        released.set(
                slides.unmerged().markGathered(group.key().bytes(), group.key().length()));
        group.markReleased();
        handOver(new IndexedPartial(group.totalsIn(firstSlide, endSlide, shape), shape), 0);
    }

    /** Minima and maxima stay: they are still of the window's records. */
    private void handOver(IndexedPartial table, int row) {
        releaser.accept(table, row);
        for (int measure = 0; measure < totals.length; measure++) {
            if (shape.folds().get(measure).isAdditive() && totals[measure] != Fold.UNBOUNDED) {
                totals[measure] -= table.groups().get(row, measure);
            }
        }
    }
}
