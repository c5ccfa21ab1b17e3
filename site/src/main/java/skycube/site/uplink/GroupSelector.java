package skycube.site.uplink;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.wire.SendThreshold;

/**
 * Finds the withheld groups of one window that are to be sent, as rows of its table. It releases those that were cold.
 *
 * @param totals of the whole window, by measure
 */
record GroupSelector(WithheldTotals withholding, long[] totals, boolean isSealed) {
    /** It releases nothing, and stops counting at the limit. */
    boolean passesMoreThan(int limit, SendThreshold threshold, BitSet among) {
        long count =
                withholding.sizes().passing(threshold, totals, isSealed, among).cardinality();
        Iterator<ColdGroupRows> lots = withholding
                .cold()
                .lotsAbove(threshold.measure(), amountOf(threshold))
                .iterator();
        while (count <= limit && lots.hasNext()) {
            count += passingIn(lots.next(), threshold).cardinality();
        }
        return count > limit;
    }

    /** Counts each group's values above that threshold, which would take the next report seconds. */
    void prepareCountsFor(SendThreshold threshold) {
        if (threshold.measure() >= totals.length) {
            var _ = passesMoreThan(
                    Integer.MAX_VALUE, threshold, withholding.cells().allRows());
        }
    }

    BitSet passing(SendThreshold threshold, Supplier<BitSet> among) {
        withholding
                .cold()
                .releaseAbove(
                        threshold.measure(), amountOf(threshold), coldRows -> passingIn(coldRows, threshold).stream());
        return withholding.sizes().passing(threshold, totals, isSealed, among.get());
    }

    /** The site cannot tell which measure ranks the groups, so this gives so many of the largest by each. */
    BitSet largest(int count, Supplier<BitSet> among) {
        var rows = new BitSet();
        for (int measure = 0; measure < totals.length; measure++) {
            if (withholding.cells().fold(measure) != Fold.MIN) {
                releaseLargest(count, measure, among.get());
                largestOf(withholding.cells(), among.get(), count, measure).forEach(rows::set);
            }
        }
        return rows;
    }

    private void releaseLargest(int count, int measure, BitSet among) {
        if (withholding.cold().size() > 0) {
            KeyedTotals table = withholding.cells();
            LongSummaryStatistics known = largestOf(table, among, count, measure)
                    .mapToLong(row -> table.get(row, measure))
                    .summaryStatistics();
            long least = known.getCount() < count ? 0 : known.getMin();
            withholding
                    .cold()
                    .releaseAbove(
                            measure,
                            least,
                            coldRows -> largestOf(coldRows.table().groups(), coldRows.rows(), count, measure));
        }
    }

    private static IntStream largestOf(KeyedTotals cells, BitSet among, int count, int measure) {
        var held = new BitSet();
        among.stream().filter(row -> cells.get(row, measure) > 0).forEach(held::set);
        return Arrays.stream(RowsByWeight.largest(held, count, row -> cells.get(row, measure)));
    }

    private BitSet passingIn(ColdGroupRows coldRows, SendThreshold threshold) {
        return coldRows.sizes().passing(threshold, totals, isSealed, coldRows.rows());
    }

    private long amountOf(SendThreshold threshold) {
        return threshold.threshold(threshold.measure() < totals.length ? totals[threshold.measure()] : 0);
    }
}
