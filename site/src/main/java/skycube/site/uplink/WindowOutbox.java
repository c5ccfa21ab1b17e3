package skycube.site.uplink;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Coarsener;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.EncodedTotals;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.RankOrder;
import skycube.wire.RankReply;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/** Holds the totals of one view's window that the hub has not been sent, and knows which of them the hub wants. */
final class WindowOutbox {
    /** This many groups or fewer cost less to send than to withhold. */
    static final int FEW_GROUPS = 32;
    /** A pass over this many groups is slow enough to be worth avoiding. */
    static final int MANY_GROUPS = 200_000;

    /** Groups with this share of a window's records or of a sum decide whether its answers are of use. */
    static final double HEAVY_SHARE = 0.00005;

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
    private final LargeGroupShare largeGroups = new LargeGroupShare();
    private WantedGroups wanted;

    /** Null until a rank search concerns the window. */
    private @Nullable RankResponder ranks;

    private boolean hasDroppedHistograms;

    private long sealedAt = Status.OPEN;
    private long late;
    private int silentProducers;
    /** The frame that began the window, or -1 before that. */
    private long firstFrame = -1;
    /** Whether the hub would have wrong bounds if the view's position advanced without a new status. */
    private boolean changed = true;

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
        this.wanted = new WantedGroups(policy, thresholds, this::selector);
    }

    Span window() {
        return window;
    }

    /** Present if it slides, until it is summarized. */
    Optional<SharedSlides> slides() {
        return withholding.slides().map(WindowSlides::slides);
    }

    /** Tells its slides which groups it wants, before they catch up. */
    void passWishesToSlides() {
        withholding.slides().ifPresent(own -> thresholds.passOnTo(own, totals));
    }

    /** Whether its slides have yet to catch up. */
    boolean isBehind() {
        return withholding.slides().filter(WindowSlides::isBehind).isPresent();
    }

    /** Whether its reports have only its coverage and caps for now, and asks wait. */
    private boolean hasOnlyCaps() {
        return isReportedBeforeLoad() || isBehind();
    }

    boolean canNameGroups() {
        return !isReportedBeforeLoad()
                && withholding.slides().filter(WindowSlides::hasWaitingLots).isEmpty();
    }

    Collection<GroupKey> watched() {
        return policy.watched();
    }

    /** Whoever adds or takes out groups must do so through this outbox. */
    WithheldTotals withheld() {
        return withholding;
    }

    WantedGroups wanted() {
        return wanted;
    }

    boolean isSealed() {
        return sealedAt != Status.OPEN;
    }

    boolean isChanged() {
        return changed;
    }

    boolean isPressed() {
        return wanted.isPressed();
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

    /** See {@link LargeGroupShare}. */
    boolean hasHighShareOfLargeGroups() {
        return slides().isEmpty() && largeGroups.isHigh(withholding);
    }

    /** Whether a pass over its groups is slow. */
    boolean hasManyGroups() {
        return withholding.groups() > MANY_GROUPS;
    }

    long usedAt() {
        return usedAt;
    }

    long memoryBytes() {
        return withholding.memoryBytes() + histograms.memoryBytes() + (ranks == null ? 0 : ranks.memoryBytes());
    }

    boolean isSummarized() {
        return withholding.isSummarized();
    }

    int deferredGroups() {
        return withholding.deferredGroups();
    }

    /** Merges deferred groups until the time is up. After the last of them, a top-up brings the hub tight caps. */
    void mergeDeferred(BooleanSupplier hasTime) {
        withholding.mergeDeferred(isCrowded(), hasTime);
        wanted.requirePassIf(deferredGroups() == 0);
    }

    /** See {@link GroupSelector#prepareCountsFor}. */
    void prepareCountsFor(List<SendThreshold> expected) {
        expected.forEach(selector()::prepareCountsFor);
    }

    List<SendThreshold> thresholdsInForce() {
        return thresholds.inForce();
    }

    /** From now on it reports only its coverage and caps. Its groups must be loaded again once it is sealed. */
    void summarize() {
        withholding.summarize();
        wanted.forgetLeftOver();
    }

    /** About how many cells are wanted and not yet sent; 0 if there is nothing to say. */
    long backlog() {
        if (hasOnlyCaps()) {
            return changed ? 1 : 0;
        }
        return Math.max(Math.max(wanted.cells() + rankCells(), changed ? 1 : 0), isPressed() ? 0 : openingCells());
    }

    /** About how many cells it has, if they are all wanted and it has yet to be reported at all; otherwise 0. */
    long openingCells() {
        return awaitsFirstReport()
                        && !isReportedBeforeLoad()
                        && thresholds.inForce().contains(SendThreshold.OPEN)
                ? Math.max(1, wanted.cellsWith(withholding.groups()))
                : 0;
    }

    /** The part of the backlog that goes before any window's tail: what was asked for by name, and then heavy groups. */
    long urgentBacklog() {
        if (hasOnlyCaps()) {
            return backlog();
        }
        return Math.max(wanted.urgentCells() + rankCells(), changed ? 1 : 0);
    }

    private long rankCells() {
        return ranks == null ? 0 : ranks.cells();
    }

    FloodDetector flood() {
        return thresholds.flood();
    }

    /** Call it for all increments of a refresh, before any is added or passed on. */
    void watchForFlood(SharedTotalsDelta increment) {
        flood().add(increment::floodSample);
    }

    /** Whether an increment with that many groups would go out whole, so that it need not wait here first. */
    boolean passesOn(int groups) {
        return withholding.groups() == 0 && !isSummarized() && !isReportedBeforeLoad() && wantsAllOf(groups);
    }

    boolean wantsAllOf(int groups) {
        return thresholds.areFew(groups) || thresholds.inForce().contains(SendThreshold.OPEN);
    }

    /** Whether a new chain should be able to do without a load. Where every group crosses, that would take too much memory. */
    boolean keepsWhatItPassesOn() {
        return !policy.sieves(false).contains(SendThreshold.OPEN);
    }

    /** Notes an increment that goes into its slides, or in part out in a shared block. */
    void countInSlides(SharedTotalsDelta increment) {
        count(increment.totals());
        changed = true;
    }

    /** Notes an increment that goes out in a block shared with other windows. */
    void passOn(SharedTotalsDelta increment) {
        count(increment.totals());
        if (slides().isEmpty() && keepsWhatItPassesOn()) {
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
        var increment = new SharedTotalsDelta(loaded, shape);
        watchForFlood(increment);
        if (isOwned && totals[0] == 0 && !thresholds.isLimited()) {
            count(increment.totals());
            withholding.beginWith(increment.table());
        } else {
            add(increment);
        }
    }

    /** Takes all of a slide that has loaded except its groups, of which a summary keeps the bounds. */
    void countLoadedSlide(WindowOutbox slide) {
        count(slide.totals);
        flood().add(slide.flood());
        if (isSummarized()) {
            withholding.addAll(slide.withholding, () -> true);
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
        wanted.forgetLeftOver();
        wanted.requirePassIf(true);
    }

    /** Takes over the groups that another outbox has loaded or borrowed, without copying what may be millions. It has sent none of its present ones. A sliding window gets them through its slides. */
    void adopt(WindowOutbox loaded) {
        // The increments of a long load would hold up all reports for seconds.
        boolean mergesAtOnce = !isReportedBeforeLoad() || memoryBytes() < LEAST_DEFERRING_BYTES;
        if (slides().isEmpty()) {
            loaded.withholding.addAll(withholding, () -> mergesAtOnce);
            withholding = loaded.withholding;
        }
        if (hasDroppedHistograms) {
            withholding.dropHistogramsExcept(policy.watched(), 0);
        }
        thresholds.adoptFlood(loaded.flood());
        count(loaded.totals);
        changed |= !isSealed();
        wanted.requirePassIf(true);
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
        thresholds.forgetAsks();
        wanted = new WantedGroups(policy, thresholds, this::selector);
        histograms = new BandedHistograms(shape, policy);
        ranks = null;
        return !hasDroppedHistograms
                && !(isSealed() && withholding.hasSummedCaps())
                && withholding.takeBackSent(totals[0]);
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
        wanted.addNames(ask.groups());
        wanted.addFilters(isSealed() ? ask.filters() : List.of());
        List<GroupKey> inDetail = ask.ranges().stream()
                .filter(DistributionValueRange::isAll)
                .map(DistributionValueRange::group)
                .toList();
        histograms.onAsked(inDetail);
        wanted.addNames(inDetail);
        changed |= firstFrame < 0;
        // A send threshold that is no news may still have rows to pass: the last few count as wanted, but wait to be
        // asked for.
        boolean isForSplits = ask.isForPercentiles() && ask.sieves().isEmpty();
        wanted.requirePassIf(hasNews || (!isPressed() && !isForSplits));
        usedAt = now.elapsed();
    }

    /** The bands have changed. */
    void sendLackingDetail() {
        wanted.addNames(histograms.lackingDetail());
    }

    /** Call it once for each block that is leaving. */
    BandedHistograms.Form formOf(PartialTotals block) {
        return histograms.formOf(window, block);
    }

    /** Whether it has left out buckets that it cannot send later. */
    boolean lacksBuckets() {
        return histograms.isRough() || hasDroppedHistograms;
    }

    RankResponder ranks() {
        if (ranks == null) {
            ranks = new RankResponder(shape);
        }
        return ranks;
    }

    /** The {@link SendPolicy} has changed, and now watches these groups too. */
    void onSteer(List<GroupKey> watch, boolean finer) {
        if (withholding.groups() > 0 && !isSealed()) {
            wanted.addNames(watch);
            wanted.requirePassIf(finer);
        }
        if (!isSealed()) {
            sendLackingDetail();
        }
    }

    /** A hub has no room for small groups, even if a query wants them. It will fetch the tail once the window is sealed. */
    void onFull() {
        wanted.requirePassIf(thresholds.markFull() && isPressed());
    }

    /** See {@link WindowThresholds#declineLongAsks}. */
    List<SendThreshold> declineLongAsks() {
        return thresholds.declineLongAsks();
    }

    /** Takes what is wanted, as {@link WantedGroups#take} does. */
    Status drain(int maxCells, boolean hasTime, long frame, List<Block> blocks, Now now) {
        if (isSealed()
                && withholding.slides().filter(WindowSlides::hasRefusedReleases).isPresent()) {
            summarize(); // A hub's next ask then has it loaded whole, and is declined if it passes too many groups.
        }
        if (hasOnlyCaps()) {
            wanted.onCapsReported();
            return takeStatus(boundsWith(requireNonNullElse(unloaded, List.of())), List.of(), List.of(), frame, now);
        }
        if (flood().isFlooded() && policy.listsAll()) {
            withholding.nameVictims();
        }
        if (isSealed() && !thresholds.isLimited() && withholding.groups() > RankOrder.FEW_GROUPS) {
            dropHistogramsBelow(Long.MAX_VALUE);
        }
        WantedGroups.Taken taken = wanted.take(maxCells, changed, hasTime);
        PartialTotals block = taken.totals();
        largeGroups.onReport(block.size(), withholding.groups());
        if (withholding.groups() == 0 && !isSummarized()) {
            histograms.lackingDetail().forEach(name -> block.groups().row(name.bytes(), 0, name.bytes().length));
        }
        if (block.size() > 0) {
            blocks.add(new Block(List.of(window), formOf(block).applyTo(block, shape)));
        }
        List<RankReply> replies = ranks == null ? List.of() : ranks.take(maxCells, frame);
        return takeStatus(taken.withheld(), taken.splits(), replies, frame, now);
    }

    /** Call it before an increment is added. Merging the buckets of many small groups would take most of the uplink's time. */
    void dropSmallHistogramsOf(SharedTotalsDelta increment) {
        if (hasDroppedHistograms || increment.groups().size() > RankOrder.FEW_GROUPS) {
            dropHistogramsBelow((long) (HEAVY_SHARE * increment.totals()[0]));
        }
    }

    /** A rank search will find the percentiles. Only the large groups, and those that a hub watches, have bounds until then. */
    private void dropHistogramsBelow(long records) {
        if (histograms.needsFewBuckets()) {
            withholding.dropHistogramsExcept(policy.watched(), records);
            if (!hasDroppedHistograms) {
                ranks().announceLackOfHistograms();
            }
            hasDroppedHistograms = true;
        }
    }

    private @Nullable Withheld boundsWith(List<EncodedTotals.Bounds> more) {
        var sum = new WithheldSummary(shape);
        more.forEach(part -> sum.add(part.caps(), part.totals()));
        if (withholding.quickBounds() instanceof Withheld own) {
            sum.add(own.caps(), own.totals());
        }
        return sum.bounds();
    }

    private Status takeStatus(
            @Nullable Withheld withheld, List<RangeSplit> splits, List<RankReply> replies, long frame, Now now) {
        var status = new Status(window, firstFrame < 0, sealedAt, late, silentProducers, withheld, splits, replies);
        firstFrame = firstFrame < 0 ? frame : firstFrame;
        changed = false;
        usedAt = now.elapsed();
        return status;
    }

    private GroupSelector selector() {
        return new GroupSelector(withholding, totals, isSealed());
    }
}
