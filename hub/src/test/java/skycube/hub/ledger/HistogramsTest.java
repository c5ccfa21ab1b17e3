package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import skycube.cube.Fold;
import skycube.cube.Totals;
import skycube.hub.ledger.Histograms.End;
import skycube.wire.BucketRangeNumbering;
import skycube.wire.PercentileBands;

final class HistogramsTest {
    private static final int GROUP = 3;
    private static final int BUCKETS = 40;

    @Test
    void overlappingRunsBoundEveryRankAndMoreOfThemOnlyNarrowTheBounds() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            int[] values = random.ints(200, 0, BUCKETS).toArray();
            var tally = new SiteTotalsByRow(new Totals(List.of(Fold.COUNT)));
            send(tally, Arrays.copyOf(values, 120), randomBands(random));
            send(tally, values, randomBands(random));
            for (int round = 0; round < 4; round++) {
                var before = new Histograms(List.of(tally));
                if (random.nextBoolean()) {
                    tally.startOver();
                }
                PercentileBands bands = randomBands(random);
                send(tally, values, bands);
                assertNarrowedAroundTheTruth(before, new Histograms(List.of(tally)), values, bands);
            }
        }
    }

    @Test
    void aBucketWithinALongerRunIsNotResolved() {
        var tally = new SiteTotalsByRow(new Totals(List.of(Fold.COUNT)));
        send(tally, new int[] {5, 9, 10, 20}, PercentileBands.between(10, 12));
        var histograms = new Histograms(List.of(tally));

        assertThat(List.of(0, 5, 9, 13, 20)).noneMatch(bucket -> histograms.resolves(GROUP, bucket));
    }

    private static void assertNarrowedAroundTheTruth(
            Histograms before, Histograms after, int[] values, PercentileBands bands) {
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            int limit = bucket;
            long truth = Arrays.stream(values).filter(value -> value > limit).count();
            assertThat(after.countAbove(GROUP, bucket, End.LOWEST))
                    .isBetween(before.countAbove(GROUP, bucket, End.LOWEST), truth);
            assertThat(after.countAbove(GROUP, bucket, End.HIGHEST))
                    .isBetween(truth, before.countAbove(GROUP, bucket, End.HIGHEST));
            assertThat(after.resolves(GROUP, bucket) || !bands.buckets().get(bucket))
                    .isTrue();
        }
    }

    private static PercentileBands randomBands(Random random) {
        int one = random.nextInt(BUCKETS);
        int other = random.nextInt(BUCKETS);
        return PercentileBands.between(one, one + random.nextInt(6)).with(PercentileBands.between(other, other + 2));
    }

    /** Brings each run of those bands up to all that the values have in it. */
    private static void send(SiteTotalsByRow tally, int[] values, PercentileBands bands) {
        bands.runs().forEach(run -> {
            int row = tally.row(HistogramCells.cellOf(GROUP, run));
            long count = Arrays.stream(values)
                    .filter(value ->
                            BucketRangeNumbering.first(run) <= value && value <= BucketRangeNumbering.last(run))
                    .count();
            tally.add(row, 0, count - tally.own(row, 0));
        });
    }
}
