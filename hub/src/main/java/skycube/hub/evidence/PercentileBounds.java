package skycube.hub.evidence;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.NumberedKeySet;
import skycube.cube.RangeSplit;
import skycube.cube.RangeSplit.Piece;
import skycube.hub.ledger.HistogramCells;
import skycube.hub.ledger.Histograms;
import skycube.hub.ledger.Histograms.End;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SiteTotalsByRow;
import skycube.sql.Plan;

/**
 * Bounds percentiles by rank. If a group may have {@code n} values of which {@code u} are unknown, the value at rank
 * {@code r} lies between the known values at ranks {@code r - u} and {@code r}. Buckets tell roughly where those are,
 * and the sites' {@link RangeSplit}s of a bucket tell exactly.
 */
public final class PercentileBounds {
    private final int distribution;
    private final List<SiteTotals> allSiteTotals;
    private final NumberedKeySet keys;
    private final Histograms histograms;

    /** The group in hand: its values by bucket, in all, and the buckets between which they lie. */
    private final long[] histogram = new long[HistogramBuckets.COUNT];

    private long known;
    private int firstBucket;
    private int lastBucket = -1;

    private PercentileBounds(int distribution, List<SiteTotals> allSiteTotals, NumberedKeySet keys) {
        this.distribution = distribution;
        this.allSiteTotals = allSiteTotals;
        this.keys = keys;
        histograms = new Histograms(
                allSiteTotals.stream().map(site -> site.histogram(distribution)).toList());
    }

    /** Fills the percentiles' slots, given the measures'. */
    static void bound(Plan plan, List<SiteTotals> allSiteTotals, NumberedKeySet keys, GroupBounds intervals) {
        int firstSlot = plan.view().measures().size();
        for (int slot = firstSlot; slot < intervals.high().length; slot++) {
            intervals.high()[slot] = new long[keys.size()];
        }
        for (int distribution = 0; distribution < plan.view().distributions().size(); distribution++) {
            var values = new PercentileBounds(distribution, allSiteTotals, keys);
            for (int group = 0; group < keys.size(); group++) {
                values.bound(plan, group, End.LOWEST, intervals);
                values.bound(plan, group, End.HIGHEST, intervals);
            }
        }
    }

    /** The finest pieces in which a site has sent one bucket of one group. */
    public static List<Piece> pieces(SiteTotals siteTotals, int distribution, int group, GroupKey name, int bucket) {
        SiteTotalsByRow tally = siteTotals.histogram(distribution);
        int row = tally.find(HistogramCells.cellOf(group, bucket));
        var pieces = new ArrayList<Piece>();
        if (row != NumberedKeySet.ABSENT) {
            expand(
                    siteTotals,
                    new DistributionValueRange(
                            distribution, name, HistogramBuckets.low(bucket), HistogramBuckets.high(bucket)),
                    tally.known(row, 0),
                    pieces);
        }
        return pieces;
    }

    private static void expand(SiteTotals siteTotals, DistributionValueRange range, long count, List<Piece> pieces) {
        RangeSplit split = range.low() == range.high() ? null : siteTotals.split(range);
        if (split == null || split.pieces().stream().mapToLong(Piece::count).sum() != count) {
            pieces.add(new Piece(range.low(), range.high(), count));
            return;
        }
        for (Piece piece : split.pieces()) {
            expand(
                    siteTotals,
                    new DistributionValueRange(range.distribution(), range.group(), piece.low(), piece.high()),
                    piece.count(),
                    pieces);
        }
    }

    /** Fills one end of that group's percentiles of this distribution. */
    private void bound(Plan plan, int group, End end, GroupBounds intervals) {
        take(group, end);
        for (int i = 0; i < plan.percentiles().size(); i++) {
            Plan.Percentile percentile = plan.percentiles().get(i);
            if (percentile.distribution() == distribution) {
                int slot = plan.view().measures().size() + i;
                long most = Math.max(known, percentile.values().most(intervals.low(), intervals.high(), group));
                if (end == End.LOWEST) {
                    intervals.low()[slot][group] = at(group, percentile.rank(most) - (most - known), Piece::low);
                } else {
                    intervals.high()[slot][group] = at(group, percentile.rank(most), Piece::high);
                }
            }
        }
    }

    private void take(int group, End end) {
        Arrays.fill(histogram, Math.min(firstBucket, lastBucket + 1), lastBucket + 1, 0);
        firstBucket = HistogramBuckets.COUNT;
        lastBucket = -1;
        known = 0;
        histograms.place(group, end, (bucket, values) -> {
            histogram[bucket] = Fold.add(histogram[bucket], values);
            known = Fold.add(known, values);
            firstBucket = Math.min(firstBucket, bucket);
            lastBucket = Math.max(lastBucket, bucket);
        });
    }

    /** One end of the known value at that rank. Ranks beyond the known values could have any. */
    private long at(int group, long rank, ToLongFunction<Piece> end) {
        if (rank < 1 || rank > known) {
            return rank < 1 ? 0 : Fold.UNBOUNDED;
        }
        int bucket = firstBucket;
        long left = rank;
        for (; histogram[bucket] < left; bucket++) {
            left -= histogram[bucket];
        }
        if (allSiteTotals.stream().noneMatch(SiteTotals::isComplete)) {
            return end.applyAsLong(new Piece(HistogramBuckets.low(bucket), HistogramBuckets.high(bucket), 0));
        }
        var name = new GroupKey(keys.get(group));
        var pieces = new ArrayList<Piece>();
        for (SiteTotals siteTotals : allSiteTotals) {
            pieces.addAll(pieces(siteTotals, distribution, group, name, bucket));
        }
        // The values of longer runs that were placed here may lie anywhere in the bucket.
        long unsplit =
                histogram[bucket] - pieces.stream().mapToLong(Piece::count).reduce(0, Fold::add);
        pieces.add(new Piece(HistogramBuckets.low(bucket), HistogramBuckets.high(bucket), unsplit));
        pieces.sort(Comparator.comparingLong(end));
        int piece = 0;
        for (; pieces.get(piece).count() < left; piece++) {
            left -= pieces.get(piece).count();
        }
        return end.applyAsLong(pieces.get(piece));
    }
}
