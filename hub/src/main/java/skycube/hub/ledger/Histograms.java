package skycube.hub.ledger;

import java.util.Arrays;
import java.util.List;
import skycube.cube.Fold;
import skycube.wire.BucketRangeNumbering;

/**
 * Some sites' histograms of one distribution, sorted by group. A cell says that at least so many values lie in a
 * {@linkplain BucketRangeNumbering run of buckets}. Runs may overlap, so of one site's cells only those that lie apart
 * add up. From them it places each value in the lowest or the highest bucket that it can be in. More cells, or greater
 * counts, only ever bring the two placings closer.
 */
public final class Histograms {
    public enum End {
        LOWEST,
        HIGHEST
    }

    public interface Placing {
        void add(int bucket, long values);
    }

    interface Count {
        long of(SiteTotalsByRow tally, int row, int measure);
    }

    /** The cells of group {@code g} lie from {@code starts[g]} to {@code starts[g + 1]}, site after site. */
    private final int[] starts;

    private final char[] sites;
    private final int[] runs;
    private final long[] counts;

    /** @param tallies one for each site */
    public Histograms(List<SiteTotalsByRow> tallies) {
        this(tallies, SiteTotalsByRow::known);
    }

    Histograms(List<SiteTotalsByRow> tallies, Count count) {
        starts = endsOfGroups(tallies);
        runs = new int[starts[starts.length - 1]];
        sites = new char[runs.length];
        counts = new long[runs.length];
        for (int site = 0; site < tallies.size(); site++) {
            SiteTotalsByRow tally = tallies.get(site);
            for (int row = 0; row < tally.size(); row++) {
                int at = --starts[HistogramCells.groupOf(tally.number(row))];
                sites[at] = (char) site;
                runs[at] = HistogramCells.runOf(tally.number(row));
                counts[at] = count.of(tally, row, 0);
            }
        }
    }

    /** Places all of a group's known values, in no order. */
    public void place(int group, End end, Placing placing) {
        int last = starts.length - 1;
        for (int from = starts[Math.min(last, group)], to = from; from < starts[Math.min(last, group + 1)]; from = to) {
            boolean areSingle = true;
            for (; to < starts[group + 1] && sites[to] == sites[from]; to++) {
                areSingle &= BucketRangeNumbering.isSingle(runs[to]);
            }
            for (int at = from; areSingle && at < to; at++) {
                placing.add(runs[at], counts[at]);
            }
            if (!areSingle) {
                RunPlacer.ofThisThread().place(runs, counts, from, to, end, placing);
            }
        }
    }

    /** Returns how many of a group's known values lie above that bucket, if they are placed at that end. */
    public long countAbove(int group, int bucket, End end) {
        long[] count = {0};
        place(group, end, (at, values) -> count[0] = at > bucket ? Fold.add(count[0], values) : count[0]);
        return count[0];
    }

    /** Whether it is known of each of a group's values if it lies below, in or above that bucket. */
    public boolean resolves(int group, int bucket) {
        return countAbove(group, bucket, End.LOWEST) == countAbove(group, bucket, End.HIGHEST)
                && countAbove(group, bucket - 1, End.HIGHEST)
                        == countAbove(group, bucket, End.LOWEST) + countIn(group, bucket);
    }

    private long countIn(int group, int bucket) {
        long count = 0;
        for (int at = group + 1 < starts.length ? starts[group] : 0;
                group + 1 < starts.length && at < starts[group + 1];
                at++) {
            count += runs[at] == bucket ? counts[at] : 0;
        }
        return count;
    }

    /** By group, how many cells it and the groups before it have. The last entry is of no group. */
    private static int[] endsOfGroups(List<SiteTotalsByRow> tallies) {
        int[] ends = new int[2];
        for (SiteTotalsByRow tally : tallies) {
            for (int row = 0; row < tally.size(); row++) {
                int group = HistogramCells.groupOf(tally.number(row));
                ends = group + 1 < ends.length ? ends : Arrays.copyOf(ends, group + group / 2 + 2);
                ends[group]++;
            }
        }
        for (int group = 1; group < ends.length; group++) {
            ends[group] += ends[group - 1];
        }
        return ends;
    }
}
