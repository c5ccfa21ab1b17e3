package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.CountAboveBucket;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.SendThreshold;

/**
 * Sets what each of a window's groups withholds against its size, as a {@link ProportionalLimit} defines that. A group that was sent without
 * ever being withheld counts as smaller than it is. That makes it cross sooner, and keeps the caps true.
 */
final class WithheldToSizeRatios {
    private final ViewShape shape;
    private final IndexedPartial unsent;
    /** By the rows of {@link #unsent}, up to the last that has been sent. */
    private final Totals sent;
    /** Taking groups out keeps these offsets true, so replies by name need no pass over the table. */
    private final Map<SendThreshold, Double> offsets = new HashMap<>();

    /** The rows that have crossed since the seal, and so need not be named again. Null until then. */
    private @Nullable BitSet completed;

    /** Nothing is noted until a threshold on growth is applied, since most windows never meet one. */
    private boolean isInUse;

    WithheldToSizeRatios(ViewShape shape, IndexedPartial unsent) {
        this.shape = shape;
        this.unsent = unsent;
        sent = new Totals(shape.folds());
    }

    long memoryBytes() {
        return isInUse ? sent.memoryBytes() : 0;
    }

    void forgetOffsets() {
        offsets.clear();
    }

    /** Comes before the row is cleared. */
    void onSending(int row) {
        if (completed != null) {
            completed.set(row);
        }
        if (isInUse) {
            while (sent.size() <= row) {
                sent.ensure(sent.size());
            }
            sent.merge(row, unsent.groups(), row);
        }
    }

    /**
     * Returns those of the rows that the threshold lets through.
     *
     * @param totals of the window, by measure
     */
    BitSet passing(SendThreshold threshold, long[] totals, boolean isSealed, BitSet among) {
        var rows = new BitSet();
        int measure = threshold.measure();
        ProportionalLimit proportion = threshold.proportion();
        boolean isRelative = threshold.isRelative();
        if (isRelative ? !proportion.canLimit(measure, shape) : measure >= shape.width()) {
            return rows;
        }
        isInUse |= threshold.limitsGrowth();
        boolean completes = isSealed && threshold.limitsGrowth();
        completed = completes && completed == null ? new BitSet() : completed;
        long least = threshold.threshold(measure < shape.width() ? totals[measure] : 0);
        IntToLongFunction withheld = withheldOf(measure);
        for (int row = among.nextSetBit(0); row >= 0; row = among.nextSetBit(row + 1)) {
            long amount = withheld.applyAsLong(row);
            if (completes
                    ? amount > least
                            || (sentOf(row, 0) > 0 && !requireNonNull(completed).get(row))
                    : amount > least && (!isRelative || amount > proportion.of(sizeOf(row, threshold)))) {
                rows.set(row);
            }
        }
        return rows;
    }

    /** Returns the tightest cap on those rows with that threshold's factor, unless its numbers are too large to be exact. */
    Optional<RelativeCap> capLike(SendThreshold threshold, BitSet among) {
        ProportionalLimit proportion = threshold.proportion();
        int measure = threshold.measure();
        if (!proportion.canLimit(measure, shape)) {
            return Optional.empty();
        }
        double offset = Math.ceil(offsets.computeIfAbsent(threshold, _ -> leastOffset(threshold, among)));
        return Optional.of(new ProportionalLimit(proportion.per(), proportion.factor(), (long) offset))
                .filter(cap -> cap.canLimit(measure, shape))
                .map(cap -> new RelativeCap(measure, cap));
    }

    private double leastOffset(SendThreshold threshold, BitSet among) {
        IntToLongFunction withheld = withheldOf(threshold.measure());
        double offset = 0;
        for (int row = among.nextSetBit(0); row >= 0; row = among.nextSetBit(row + 1)) {
            long amount = withheld.applyAsLong(row);
            if (amount == Fold.UNBOUNDED) {
                return Double.POSITIVE_INFINITY;
            }
            ProportionalLimit proportion = threshold.proportion();
            long size = sizeOf(row, threshold);
            double needed = amount / (double) proportion.factor() - size;
            // Rounding must not put a group over the threshold that has just held it back, or the hub would ask for
            // ever.
            offset = Math.max(offset, amount > proportion.of(size) ? needed : Math.min(needed, proportion.offset()));
        }
        return offset;
    }

    private IntToLongFunction withheldOf(int measure) {
        KeyedTotals cells = unsent.groups();
        return CountAboveBucket.of(measure, shape)
                .<IntToLongFunction>map(values -> row -> unsent.count(row, values))
                .orElse(row -> cells.get(row, measure));
    }

    private long sizeOf(int row, SendThreshold threshold) {
        int per = threshold.proportion().per();
        return threshold.limitsGrowth() ? sentOf(row, per) : unsent.groups().get(row, per);
    }

    private long sentOf(int row, int measure) {
        return row < sent.size() ? sent.get(row, measure) : 0;
    }
}
