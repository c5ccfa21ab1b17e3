package skycube.site.uplink;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.ViewShape;
import skycube.wire.Bundle;
import skycube.wire.SendThreshold;

/**
 * Decides which groups of one window may cross in frames. It starts from what the queries demand and the hubs have asked for, and
 * raises those thresholds while the window is flooded or full.
 */
final class WindowThresholds {
    private final ViewShape shape;
    private final SendPolicy policy;
    private final Supplier<GroupSelector> selectors;
    private final List<SendThreshold> asked = new ArrayList<>();
    private FloodDetector flood = new FloodDetector();
    private boolean full;
    private boolean areTooLowForSlides;

    /** Whether the window has proved far cheaper in frames than as a tail, although it is full. */
    private boolean goesWholeInFrames;

    /** @param selectors gives a selector over the window as it is at that moment */
    WindowThresholds(ViewShape shape, SendPolicy policy, Supplier<GroupSelector> selectors) {
        this.shape = shape;
        this.policy = policy;
        this.selectors = selectors;
    }

    FloodDetector flood() {
        return flood;
    }

    /** Takes over the detector that has seen the window's loaded groups, unless its own has fired. */
    void adoptFlood(FloodDetector loaded) {
        flood = flood.isFlooded() ? flood : loaded;
    }

    /** Returns whether those thresholds may pass groups that the ones in force do not. */
    boolean onAsk(List<SendThreshold> thresholds) {
        List<SendThreshold> known = inForce();
        asked.addAll(thresholds.stream().filter(one -> !asked.contains(one)).toList());
        return !known.contains(SendThreshold.OPEN) && !known.containsAll(thresholds);
    }

    void forgetAsks() {
        asked.clear();
    }

    /** Notes that a hub has no room for small groups, and returns whether that is news. */
    boolean markFull() {
        if (full) {
            return false;
        }
        full = true;
        asked.remove(SendThreshold.OPEN);
        return true;
    }

    /** Takes out the asked thresholds that pass more of a sealed window's groups than frames should carry. */
    List<SendThreshold> declineLongAsks() {
        List<SendThreshold> declined =
                asked.stream().filter(this::passesTooMany).toList();
        asked.removeAll(declined);
        return declined;
    }

    /** A group is wanted if it passes any of these. They are empty if nobody has said what is wanted. */
    List<SendThreshold> inForce() {
        if (withheld().groups() > 0 && areFew(withheld().groups())) {
            return List.of(SendThreshold.OPEN);
        }
        Stream<SendThreshold> wished =
                full ? heavyOnly(policy.sievesWith(SendThreshold.OPEN)) : withoutFlood(policy.sieves(isSealed()));
        Stream<SendThreshold> inOpenWindow = full ? heavyOnly(asked) : withoutFlood(asked);
        return Stream.concat(wished, isSealed() ? asked.stream() : inOpenWindow).toList();
    }

    /** Whether its small groups stay out of frames, and cross only in its tail. */
    boolean isLimited() {
        return full || flood.isFlooded() || withheld().isSummarized();
    }

    /**
     * @param among the rows of the table that are looked at, as cold groups are released into it
     * @param mayGuess whether the largest groups are wanted if there is no threshold
     */
    BitSet wantedOf(Supplier<BitSet> among, boolean mayGuess) {
        List<SendThreshold> thresholds = inForce();
        GroupSelector selector = selectors.get();
        if (thresholds.isEmpty()) {
            return mayGuess ? selector.largest(policy.guess(), among) : new BitSet();
        }
        var rows = new BitSet();
        for (SendThreshold threshold : thresholds) {
            // An ask for too many of a sealed window has been declined instead.
            boolean isTooLow = flood.isFlooded()
                    && !(isSealed() && asked.contains(threshold))
                    && selector.passesMoreThan(FloodDetector.FLOOD_GROUPS, threshold, among.get());
            (isTooLow ? heavyOnly(List.of(threshold)) : Stream.of(threshold))
                    .forEach(one -> rows.or(selector.passing(one, among)));
        }
        return rows;
    }

    /** Tells the window's slides which groups to release. In a limited window they release a flood's worth at most. */
    void passOnTo(WindowSlides slides, long[] totals) {
        areTooLowForSlides |= slides.hasRefusedReleases();
        List<SendThreshold> thresholds = inForce();
        if (thresholds.isEmpty() && policy.listsAll()) {
            thresholds = heavyOnly(List.of(SendThreshold.OPEN)).toList(); // A listing's guess is thousands of groups.
        }
        List<SendThreshold> bearable = thresholds.stream()
                .flatMap(one -> areTooLowForSlides && !(isSealed() && asked.contains(one))
                        ? heavyOnly(List.of(one))
                        : Stream.of(one))
                .toList();
        slides.follow(
                new SlideCaps.Wish(bearable, thresholds.isEmpty() ? policy.guess() : 0, totals, isSealed()),
                isLimited() ? FloodDetector.FLOOD_GROUPS : Long.MAX_VALUE);
    }

    /** One group's histogram costs more than a cap, so even that is withheld if all that the hub wants is a cap on its high values. */
    boolean areFew(int groups) {
        List<SendThreshold> wished = policy.sieves(true);
        return groups <= fewGroups()
                && (wished.isEmpty() || wished.stream().anyMatch(threshold -> threshold.measure() < shape.width()));
    }

    private int fewGroups() {
        return policy.isShortListing() ? Bundle.MAX_CONSTANTS : WindowOutbox.FEW_GROUPS;
    }

    /** In a flooded window no threshold passes a single record, and a listing gets only the heavy groups. */
    private Stream<SendThreshold> withoutFlood(List<SendThreshold> thresholds) {
        if (!policy.listsAll()) {
            return thresholds.stream().map(one -> flood.isLikelyFlooded() ? one.aboveOneRecord() : one);
        }
        return thresholds.stream()
                .flatMap(one ->
                        flood.isFlooded() && one.equals(SendThreshold.OPEN) ? heavyOnly(List.of(one)) : Stream.of(one));
    }

    private boolean passesTooMany(SendThreshold threshold) {
        if (!isLimited() || (withheld().groups() <= fewGroups() && !withheld().isSummarized())) {
            return false;
        }
        if (threshold.equals(SendThreshold.OPEN)) {
            if (!goesWholeInFrames && withheld().groups() <= FloodDetector.FLOOD_GROUPS) {
                withheld().releaseAll();
                goesWholeInFrames = FloodDetector.haveRecurringNames(withheld().cells(), shape);
            }
            return !goesWholeInFrames;
        }
        return selectors
                .get()
                .passesMoreThan(
                        FloodDetector.FLOOD_GROUPS,
                        threshold,
                        withheld().cells().allRows());
    }

    /** Raises the send thresholds so that each lets at most 20,000 groups through. No send threshold on a maximum can promise that. */
    private Stream<SendThreshold> heavyOnly(List<SendThreshold> thresholds) {
        return thresholds.stream()
                .filter(sendThreshold -> sendThreshold.measure() < shape.width()
                        && shape.folds().get(sendThreshold.measure()).isAdditive())
                .map(sendThreshold -> new SendThreshold(
                        sendThreshold.measure(),
                        Math.max(1, sendThreshold.floor()),
                        Math.max(sendThreshold.share(), (float) WindowOutbox.HEAVY_SHARE)));
    }

    private boolean isSealed() {
        return selectors.get().isSealed();
    }

    private WithheldTotals withheld() {
        return selectors.get().withholding();
    }
}
