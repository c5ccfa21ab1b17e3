package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.cube.Column.Type.INTEGER;
import static skycube.cube.Column.Type.TEXT;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.testing.Slow;

/** Ten minutes of refreshes over skewed domains, with a time key and without. Sizes do not depend on the machine. */
final class TimeSlicedBlockTest {
    private static final long START = 1_800_000_000_000L;
    private static final int REFRESH_MILLIS = 5_000;
    private static final int RECORDS = 10_000;
    private static final int DOMAINS = 5_000;
    private static final ViewShape BY_TIME = new ViewShape(List.of(INTEGER, TEXT), List.of(Fold.COUNT, Fold.SUM), 0);

    @ParameterizedTest(name = "steps of {0} ms, {1} of the records late")
    @CsvSource({"60000, 0", "5000, 0", "60000, 0.001"})
    @Slow
    void aTimeKeyThatDividesNoRefreshCostsNextToNothing(long step, double lateShare) {
        double without = bytes(Tables.SUMS, step, lateShare);

        double with = bytes(BY_TIME, step, lateShare);
        assertThat(with).isLessThan(1.03 * without);
    }

    private static long bytes(ViewShape shape, long step, double lateShare) {
        var random = new SplittableRandom(1);
        var link = new Link(new LearningCodec());
        long bytes = 0;
        for (long now = START; now < START + 600_000; now += REFRESH_MILLIS) {
            long time = now;
            bytes += link.send(List.of(Tables.report(shape, cells -> {
                        for (int record = 0; record < RECORDS; record++) {
                            long own = time - (random.nextDouble() < lateShare ? random.nextInt(3_600_000) : 0);
                            add(
                                    cells,
                                    shape == BY_TIME
                                            ? new GroupKeyBuilder().integer(own - own % step)
                                            : new GroupKeyBuilder(),
                                    random);
                        }
                    })))
                    .length;
        }
        return bytes;
    }

    private static void add(KeyedTotals cells, GroupKeyBuilder key, SplittableRandom random) {
        int row = cells.row(key.text("d" + (int) Math.pow(DOMAINS, random.nextDouble()) + ".example"));
        cells.merge(row, 0, 1);
        cells.merge(row, 1, (long) Math.exp(9 + random.nextGaussian()));
    }
}
