package skycube.site.uplink;

import java.util.stream.IntStream;
import skycube.cube.Fold;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.CountAboveBucket;

/** Adds up one group's measures, and those {@linkplain CountAboveBucket counts of its high values} that are asked for. */
final class GroupSums {
    private final Fold[] folds;
    private final int[] countMeasures;
    private final CountAboveBucket[] counts;
    /** The view's measures, and then the counts. */
    private final long[] sums;

    /** @param wanted the numbers of the measures that will be read */
    GroupSums(ViewShape shape, IntStream wanted) {
        folds = shape.folds().toArray(Fold[]::new);
        countMeasures =
                wanted.filter(measure -> measure >= folds.length).distinct().toArray();
        counts = IntStream.of(countMeasures)
                .mapToObj(measure -> CountAboveBucket.of(measure, shape).orElseThrow())
                .toArray(CountAboveBucket[]::new);
        sums = new long[folds.length + counts.length];
    }

    long of(int measure) {
        if (measure < folds.length) {
            return sums[measure];
        }
        int count = 0;
        while (countMeasures[count] != measure) {
            count++;
        }
        return sums[folds.length + count];
    }

    void clear() {
        for (int at = 0; at < sums.length; at++) {
            sums[at] = at < folds.length ? folds[at].identity() : 0;
        }
    }

    void set(IndexedPartial table, int row) {
        for (int at = 0; at < sums.length; at++) {
            sums[at] = at < folds.length ? table.groups().get(row, at) : table.count(row, counts[at - folds.length]);
        }
    }

    void add(SlideTable table, int entry) {
        addMeasures(table.entries(), entry);
        for (int count = 0; count < counts.length; count++) {
            int at = folds.length + count;
            int above = counts[count].bucket();
            table.forEachBucket(
                    entry, counts[count].distribution(), (bucket, values) -> sums[at] += bucket > above ? values : 0);
        }
    }

    /** Adds a row whose histograms are not known, as if all its values were high. */
    void addAtMost(Totals table, int row) {
        addMeasures(table, row);
        for (int at = folds.length; at < sums.length; at++) {
            sums[at] = sums[0];
        }
    }

    private void addMeasures(Totals table, int row) {
        for (int measure = 0; measure < folds.length; measure++) {
            sums[measure] = folds[measure].merge(sums[measure], table.get(row, measure));
        }
    }
}
