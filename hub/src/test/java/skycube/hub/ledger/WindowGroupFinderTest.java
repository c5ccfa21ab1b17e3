package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.KeyNumbers;
import skycube.wire.NumberedCells;

final class WindowGroupFinderTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);

    private final ViewKeyNumbers numbers = new ViewKeyNumbers();
    private final SplittableRandom random = new SplittableRandom(1);
    private int namesRead;

    /** It knows so many names, from the first on and in an order of its own. */
    private final class Chain implements KeyNumbers {
        private final int first;
        private final int size;
        private final int shift;

        Chain(int first, int size) {
            this.first = first;
            this.size = size;
            shift = random.nextInt(size);
        }

        @Override
        public Object lineage() {
            return this;
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public GroupKeyBuilder key(int number, GroupKeyBuilder buffer) {
            namesRead++;
            return buffer.clear().text("name" + (first + (number + shift) % size));
        }
    }

    @Test
    void inALaterWindowOnlyTheFirstSitesNamesAreRead() {
        List<Chain> sites =
                IntStream.range(0, 20).mapToObj(_ -> new Chain(0, 500)).toList();
        fillWindow(sites, 1);

        assertThat(fillWindow(sites, 1)).isLessThanOrEqualTo(2 * 500);
    }

    @Test
    void everyCellFindsItsOwnGroupInWindowsThatHaveDifferentKeys() {
        List<Chain> sites = List.of(new Chain(0, 900), new Chain(400, 900), new Chain(700, 50));

        IntStream.range(0, 10).forEach(_ -> fillWindow(sites, 0.3));
    }

    @Test
    void aFloodUsesTheNumbersUpAndGoesOnByName() {
        fillWindow(List.of(new Chain(0, 200_000), new Chain(100_000, 200_000), new Chain(0, 310_000)), 1);

        assertThat(numbers.size()).isLessThan(300_000);
        assertThat(numbers.isWornOut()).isTrue();
    }

    @Test
    void theNumbersAreWornOutOnceMostOfTheirKeysHaveGoneOutOfUse() {
        fillWindow(List.of(new Chain(0, 2_000)), 1);
        fillWindow(List.of(new Chain(1_000, 2_000)), 1);
        assertThat(numbers.isWornOut()).isFalse();

        fillWindow(List.of(new Chain(3_000, 2_000)), 1);
        fillWindow(List.of(new Chain(5_000, 2_000)), 1);
        assertThat(numbers.isWornOut()).isTrue();
    }

    /** Each site sends that share of its keys. Returns how many names were read. */
    private int fillWindow(List<Chain> sites, double share) {
        var keys = new NumberedKeySet();
        var finder = new WindowGroupFinder(keys, SHAPE, () -> numbers);
        int read = 0;
        for (Chain site : sites) {
            int[] sent = IntStream.range(0, site.size)
                    .filter(_ -> random.nextDouble() < share)
                    .toArray();
            var cells = new NumberedCells(site, sent.length, sent, new long[1][sent.length], 0, 0, Map.of());
            long[] places = new long[sent.length];
            Arrays.fill(places, NumberedKeySet.ABSENT);
            namesRead = 0;
            if (!finder.find(cells, false, places)) {
                finder.add(cells, false, places);
            }
            read += namesRead;

            assertThat(IntStream.range(0, sent.length)
                            .filter(cell -> !Arrays.equals(
                                    keys.get((int) places[cell]),
                                    cells.key(cell, new GroupKeyBuilder()).toArray())))
                    .isEmpty();
        }
        return read;
    }
}
