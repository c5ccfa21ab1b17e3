package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Coarsener;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.uplink.BandedHistograms.Cell;
import skycube.wire.Bundle;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/** Holds the totals of one view's window that the hub has not been sent, and knows which of them the hub wants. */
final class WindowOutbox {
    /** This many groups or fewer cost less to send than to withhold. */
    static final int FEW_GROUPS = 32;
    /** A pass over this many groups is slow enough to be worth avoiding. */
    private static final int MANY_GROUPS = 200_000;

    /** Groups with this share of a window's records or of a sum decide whether its answers are of use. */
    static final double HEAVY_SHARE = 0.00005;

    /** A listing is owed its groups by their counts, and a ranking by a sum needs only far larger shares than those. */
    private static final double SUM_WEIGHT = 0.125;

    /** The most that a brief report takes, beside those that were asked for by name. */
    private static final int BRIEF_GROUPS = 5_000;

    /** A window that holds less merges quickly, so it never has {@link DeferredGroups}. */
    private static final long LEAST_DEFERRING_BYTES = 8 << 20;

    private final Span window;
    private final ViewShape shape;
    private final SendPolicy policy;
    private WithheldTotals withholding;
    private BandedHistograms histograms;

    /** The totals of all the window's records, sent or not. */
    private final long[] totals;

    private final WindowThresholds thresholds;
    private final Set<GroupKey> askedGroups = new LinkedHashSet<>();
    private BloomFilterAskHandler filters = new BloomFilterAskHandler();
    private final Deque<RangeSplit> splits = new ArrayDeque<>();

    private long sealedAt = Status.OPEN;
    private long late;
    private int silentProducers;
    /** The frame that began the window, or -1 before that. */
    private long firstFrame = -1;
    /** Whether the hub would have wrong bounds if the view's position advanced without a new status. */
    private boolean changed = true;

    private boolean asked;

    /** Wanted groups that the link had no room for; null if there are none. */
    private @Nullable RowsByWeight leftOver;

    private long usedAt;

    /** Bounds on what its load will bring. While they are present, reports have only its coverage and caps, and asks wait. */
    private @Nullable List<EncodedTotals.Bounds> unloaded;

    WindowOutbox(Span window, ViewShape shape, SendPolicy policy, Coarsener coarsener) {
        this.window = window;
        this.shape = shape;
        this.policy = policy;
        this.withholding = new WithheldTotals(shape, coarsener);
        this.histograms = new BandedHistograms(shape, policy);
        this.totals = shape.identities();
        this.thresholds = new WindowThresholds(shape, policy, this::selector);
    }

    Span window() {
        return window;
    }

    boolean isSealed() {
        return sealedAt != Status.OPEN;
    }

    boolean isChanged() {
        return changed;
    }

    boolean isPressed() {
        return leftOver != null;
    }

    /** Whether the present chain has said nothing of it yet, and is about to. */
    boolean awaitsFirstReport() {
        return firstFrame < 0 && changed;
    }

    boolean beganBefore(long frame) {
        return firstFrame >= 0 && firstFrame < frame;
    }

    int withheldGroups() {
        return withholding.groups();
    }

    /** Whether a pass over its groups is slow. */
    boolean hasManyGroups() {
        return withholding.groups() > MANY_GROUPS;
    }

    long usedAt() {
        return usedAt;
    }

    long memoryBytes() {
        return withholding.memoryBytes() + histograms.memoryBytes();
    }

    /** What those outboxes take together. An increment in which several have a lot counts once. */
    static long memoryBytesOf(List<WindowOutbox> outboxes) {
        Set<PartialTotals> counted = Collections.newSetFromMap(new IdentityHashMap<>(0));
        long bytes = 0;
        for (WindowOutbox outbox : outboxes) {
            bytes += outbox.memoryBytes();
            for (PartialTotals increment :
                    outbox.withholding.lots().map(lot -> lot.table().partial()).toList()) {
                bytes -= counted.add(increment) ? 0 : increment.memoryBytes();
            }
        }
        return bytes;
    }

    boolean isSummarized() {
        return withholding.isSummarized();
    }

    int deferredGroups() {
        return withholding.deferred().size();
    }

    /** Merges deferred groups until the time is up. After the last of them, a top-up brings the hub tight caps. */
    void mergeDeferred(BooleanSupplier hasTime) {
        withholding.mergeDeferred(isCrowded(), hasTime);
        asked |= deferredGroups() == 0;
    }

    /** Counts each group's values above those thresholds, which would take the next report seconds. */
    void prepareCountsFor(List<SendThreshold> expected) {
        for (SendThreshold threshold : expected) {
            if (threshold.measure() >= shape.width()) {
                var _ = selector()
                        .passesMoreThan(
                                Integer.MAX_VALUE,
                                threshold,
                                withholding.cells().allRows());
            }
        }
    }

    List<SendThreshold> thresholdsInForce() {
        return thresholds.inForce();
    }

    /** From now on it reports only its coverage and caps. Its groups must be loaded again once it is sealed. */
    void summarize() {
        withholding.summarize();
        leftOver = null;
    }

    /** About how many cells are wanted and not yet sent; 0 if there is nothing to say. */
    long backlog() {
        if (isReportedBeforeLoad()) {
            return changed ? 1 : 0;
        }
        return leftOver == null ? Math.max(cellsWith(0), openingCells()) : cellsWith(leftOver.size());
    }

    /** About how many cells it has, if they are all wanted and it has yet to be reported at all; otherwise 0. */
    long openingCells() {
        return awaitsFirstReport()
                        && !isReportedBeforeLoad()
                        && thresholds.inForce().contains(SendThreshold.OPEN)
                ? cellsWith(withholding.groups())
                : 0;
    }

    /** The part of the backlog that goes before any window's tail: what was asked for by name, and then heavy groups. */
    long urgentBacklog() {
        if (isReportedBeforeLoad()) {
            return backlog();
        }
        return cellsWith(leftOver == null || !askedGroups.isEmpty() ? 0 : leftOver.heavierThan(HEAVY_SHARE));
    }

    FloodDetector flood() {
        return thresholds.flood();
    }

    /** Call it for all increments of a refresh, before any is added or passed on. */
    void watchForFlood(PartialTotals increment) {
        flood().add(increment.groups());
    }

    /** Whether an increment with that many groups would go out whole, so that it need not wait here first. */
    boolean passesOn(int groups) {
        return withholding.groups() == 0
                && !isSummarized()
                && !isReportedBeforeLoad()
                && (thresholds.areFew(groups) || thresholds.inForce().contains(SendThreshold.OPEN));
    }

    /** Notes an increment that goes out in a block shared with other windows. */
    void passOn(SharedTotalsDelta increment) {
        count(increment.totals());
        if (!policy.sieves(false).contains(SendThreshold.OPEN)) {
            withholding.noteSent(increment.table().partial());
        }
    }

    private void count(long[] incrementTotals) {
        for (int measure = 0; measure < totals.length; measure++) {
            totals[measure] = shape.folds().get(measure).merge(totals[measure], incrementTotals[measure]);
        }
    }

    void add(SharedTotalsDelta increment) {
        add(increment, () -> true);
    }

    /** @param hasTime once it is false, a large window defers the increment's remaining small groups */
    void add(SharedTotalsDelta increment, BooleanSupplier hasTime) {
        count(increment.totals());
        withholding.add(increment, isCrowded(), () -> hasTime.getAsBoolean() || memoryBytes() < LEAST_DEFERRING_BYTES);
        changed = true;
    }

    private boolean isCrowded() {
        return thresholds.isLimited() || withholding.groups() - deferredGroups() > MANY_GROUPS;
    }

    /** @param isOwned whether it may write to them */
    void addLoaded(PartialTotals loaded, boolean isOwned) {
        watchForFlood(loaded);
        var increment = new SharedTotalsDelta(loaded, shape);
        if (isOwned && totals[0] == 0 && !thresholds.isLimited()) {
            count(increment.totals());
            withholding.beginWith(increment.table());
        } else {
            add(increment);
        }
    }

    /** Moves all its groups to a blank outbox, for another thread to work on. It must not be reported before it has {@linkplain #adopt adopted} them again. */
    void lendGroupsTo(WindowOutbox blank) {
        WithheldTotals none = blank.withholding;
        withholding.cold().forgetCoarse();
        blank.withholding = withholding;
        blank.thresholds.adoptFlood(flood());
        blank.count(totals);
        withholding = none;
        System.arraycopy(shape.identities(), 0, totals, 0, totals.length);
        leftOver = null;
        asked = true;
    }

    /** Takes over the groups that another outbox has loaded or borrowed, without copying what may be millions. It has sent none of its present ones. */
    void adopt(WindowOutbox loaded) {
        // The increments of a long load would hold up all reports for seconds.
        boolean mergesAtOnce = !isReportedBeforeLoad() || memoryBytes() < LEAST_DEFERRING_BYTES;
        loaded.withholding.addAll(withholding, () -> mergesAtOnce);
        withholding = loaded.withholding;
        thresholds.adoptFlood(loaded.flood());
        count(loaded.totals);
        changed |= !isSealed();
        asked = true;
        unloaded = null;
    }

    /** Lets it be reported although its load has not ended. */
    void reportBeforeLoad(List<EncodedTotals.Bounds> onLoad) {
        unloaded = onLoad;
    }

    boolean isReportedBeforeLoad() {
        return unloaded != null;
    }

    /**
     * Withholds again all that it has sent, for a new chain. Returns false if it does not know all that, and must be loaded
     * again. A sealed window then waits until a hub asks for it.
     */
    boolean startOver() {
        firstFrame = -1;
        changed |= !isSealed();
        asked = false;
        leftOver = null;
        thresholds.forgetAsks();
        askedGroups.clear();
        splits.clear();
        filters = new BloomFilterAskHandler();
        histograms = new BandedHistograms(shape, policy);
        return !(isSealed() && withholding.hasSummedCaps()) && withholding.takeBackSent(totals[0]);
    }

    /** Notes what the log knows of the window besides its totals. */
    void annotate(long lateRecords, int silent) {
        changed |= lateRecords != late || silent != silentProducers;
        late = lateRecords;
        silentProducers = silent;
    }

    void seal(long position) {
        if (!isSealed() && thresholds.isLimited()) {
            thresholds.forgetAsks(); // They were served only in part, and a hub that still needs them asks again.
        }
        changed |= !isSealed();
        sealedAt = position;
    }

    void onAsk(Ask ask, Now now) {
        boolean hasNews = thresholds.onAsk(ask.sieves());
        askedGroups.addAll(ask.groups());
        filters.add(isSealed() ? ask.filters() : List.of());
        List<GroupKey> inDetail = ask.ranges().stream()
                .filter(DistributionValueRange::isAll)
                .map(DistributionValueRange::group)
                .toList();
        histograms.onAsked(inDetail);
        askedGroups.addAll(inDetail);
        changed |= firstFrame < 0;
        // A send threshold that is no news may still have rows to pass: the last few count as wanted, but wait to be
        // asked for.
        boolean isForSplits = !ask.ranges().isEmpty() && ask.sieves().isEmpty();
        asked |= hasNews || (leftOver == null && !isForSplits);
        usedAt = now.elapsed();
    }

    /** The bands have changed. */
    void sendLackingDetail() {
        askedGroups.addAll(histograms.lackingDetail());
    }

    /** Returns what crosses in place of the histograms of a block that is leaving, unless they cross as they are. */
    Optional<List<Cell>> inBands(PartialTotals block) {
        return histograms.admits(block) ? Optional.of(histograms.cellsOf(block)) : Optional.empty();
    }

    /** Returns the groups of its table that have one of those tags, but not many more than there are tags. */
    List<GroupKey> groupsWith(IntSet tags) {
        NumberedKeySet keys = withholding.cells().keys();
        return IntStream.range(0, Math.min(keys.size(), MANY_GROUPS))
                .mapToObj(row -> new GroupKey(keys.get(row)))
                .filter(group -> tags.contains(Steer.tagOf(group)))
                .limit(2L * tags.size())
                .toList();
    }

    /** The {@link SendPolicy} has changed, and now watches these groups too. */
    void onSteer(List<GroupKey> watch, boolean finer) {
        if (withholding.groups() > 0 && !isSealed()) {
            askedGroups.addAll(watch);
            asked |= finer;
        }
        if (!isSealed()) {
            sendLackingDetail();
        }
    }

    /** A hub has no room for small groups, even if a query wants them. It will fetch the tail once the window is sealed. */
    void onFull() {
        asked |= thresholds.markFull() && isPressed();
    }

    /** See {@link WindowThresholds#declineLongAsks}. */
    List<SendThreshold> declineLongAsks() {
        return thresholds.declineLongAsks();
    }

    void onSplits(List<RangeSplit> more) {
        splits.addAll(more);
    }

    /**
     * Takes what is wanted, the largest groups first, up to about that many cells. If there is no time for a pass over a
     * large table, the report is <em>brief</em>: it looks only at the groups that have grown, and a top-up follows.
     */
    Status drain(int maxCells, boolean hasTime, long frame, List<Block> blocks, Now now) {
        if (unloaded != null) {
            return takeStatus(boundsWith(unloaded), List.of(), frame, now);
        }
        if (flood().isFlooded() && policy.listsAll()) {
            withholding.nameVictims();
        }
        boolean isBrief = !hasTime && hasLargeTable();
        boolean isLongBacklog = !changed && !asked && leftOver != null && leftOver.heavierThan(HEAVY_SHARE) == 0;
        boolean isFewOfMany = !changed && !asked && leftOver == null && hasLargeTable();
        List<SendThreshold> inForce = thresholds.inForce();
        filters.read(withholding, askedGroups::add);
        List<GroupKey> names = takeNames(maxCells);
        double cellsLeft =
                maxCells - names.stream().mapToDouble(withholding::cellsOf).sum() / 2;
        PartialTotals taken = withholding.take(isBrief ? takeGrownRows(cellsLeft) : takeRows(cellsLeft), names);
        if (withholding.groups() == 0 && !isSummarized()) {
            histograms.lackingDetail().forEach(name -> taken.groups().row(name.bytes(), 0, name.bytes().length));
        }
        if (taken.size() > 0) {
            blocks.add(new Block(List.of(window), BandedHistograms.replace(taken, inBands(taken), shape)));
        }
        if (withholding.groups() == 0) {
            askedGroups.clear();
            leftOver = null;
        }
        Withheld withheld = withholding.withRelativeCaps(
                isBrief
                        ? withholding.quickBounds()
                        : withholding.bounds(isPressed(), isFewOfMany || (isLongBacklog && isPressed())),
                inForce);
        if (withheld != null && askedGroups.isEmpty() && !isSummarized()) {
            withheld = withheld.within(filters.takeReply());
        }
        asked = isBrief;
        return takeStatus(withheld, takeSplits(1 + maxCells / RangeSplit.WAYS), frame, now);
    }

    private @Nullable Withheld boundsWith(List<EncodedTotals.Bounds> more) {
        var sum = new WithheldSummary(shape);
        more.forEach(part -> sum.add(part.caps(), part.totals()));
        if (withholding.quickBounds() instanceof Withheld own) {
            sum.add(own.caps(), own.totals());
        }
        return sum.bounds();
    }

    private Status takeStatus(@Nullable Withheld withheld, List<RangeSplit> takenSplits, long frame, Now now) {
        var status = new Status(window, firstFrame < 0, sealedAt, late, silentProducers, withheld, takenSplits);
        firstFrame = firstFrame < 0 ? frame : firstFrame;
        changed = false;
        usedAt = now.elapsed();
        return status;
    }

    private long cellsWith(int rows) {
        long cells = splits.size() + filters.backlog();
        if (rows > 0 || !askedGroups.isEmpty()) {
            cells += (long)
                    (askedGroups.stream().mapToDouble(withholding::cellsOf).sum() + rows * withholding.cellsPerGroup());
        }
        return Math.max(cells, changed || asked ? 1 : 0);
    }

    private boolean hasLargeTable() {
        return withholding.mergedGroups() > MANY_GROUPS;
    }

    private int groupsWithin(double cells) {
        return (int) Math.max(policy.isShortListing() ? Bundle.MAX_CONSTANTS : 1, cells / withholding.cellsPerGroup());
    }

    private int[] takeGrownRows(double cells) {
        leftOver = null;
        return RowsByWeight.largest(
                thresholds.wantedOf(withholding::grownRows, changed),
                Math.min(groupsWithin(cells), BRIEF_GROUPS),
                this::weight);
    }

    private int[] takeRows(double cells) {
        if (changed || asked) {
            BitSet wanted = thresholds.wantedOf(() -> withholding.cells().allRows(), changed || isPressed());
            leftOver = wanted.cardinality() > groupsWithin(cells) ? new RowsByWeight(wanted, this::weight) : null;
            if (leftOver == null) {
                return wanted.stream().toArray();
            }
        }
        int[] rows = leftOver == null ? new int[0] : leftOver.take(groupsWithin(cells));
        leftOver = leftOver == null || leftOver.size() == 0 ? null : leftOver;
        return rows;
    }

    /**
     * Each name is counted by its own length: a flood's long names must not ration the short ones that readers watch.
     */
    private List<GroupKey> takeNames(int maxCells) {
        if (changed) {
            askedGroups.addAll(policy.watched());
        }
        var names = new ArrayList<GroupKey>();
        double cells = 0;
        for (var queue = askedGroups.iterator(); queue.hasNext() && cells < maxCells; queue.remove()) {
            names.add(queue.next());
            cells += withholding.cellsOf(names.getLast());
        }
        return names;
    }

    private List<RangeSplit> takeSplits(int most) {
        var taken = new ArrayList<RangeSplit>();
        for (long bytes = 0; !splits.isEmpty() && taken.size() < most && bytes < Status.MAX_DETAIL_BYTES / 2; ) {
            taken.add(splits.remove());
            bytes += taken.getLast().bytes();
        }
        return taken;
    }

    private GroupSelector selector() {
        return new GroupSelector(withholding, totals, isSealed());
    }

    /** How much sending a group would tighten the answer: its greatest share of the window's records or of any sum. */
    private double weight(int row) {
        double weight = 0;
        for (int measure = 0; measure < totals.length; measure++) {
            if (measure == 0 || shape.folds().get(measure) == Fold.SUM) {
                double share = withholding.cells().get(row, measure) / (1.0 + totals[measure]);
                weight = Math.max(weight, measure == 0 ? share : SUM_WEIGHT * share);
            }
        }
        return weight;
    }
}
