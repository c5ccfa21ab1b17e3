package skycube.cube.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

final class EncodedTotalsTest {
    private static final ViewShape SHAPE =
            new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.SUM, Fold.MIN, Fold.MAX, Fold.NULLS), 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChunksBoundsAreThoseOfItsTable(boolean hasLargeSum) {
        var random = new SplittableRandom(1);
        PartialTotals partial = PartialTotals.empty(SHAPE);
        KeyedTotals groups = partial.groups();
        for (int record = 0; record < 2_000; record++) {
            String name = "name" + random.nextInt(500);
            int row = groups.row(new GroupKeyBuilder().text(name));
            for (int measure = 0; measure < SHAPE.width(); measure++) {
                groups.merge(row, measure, measure == 0 ? 1 : random.nextInt(1_000));
            }
            for (KeyedTotals histogram : partial.histograms()) {
                histogram.merge(histogram.row(new GroupKeyBuilder().text(name).integer(random.nextInt(9))), 0, 1);
            }
        }
        if (hasLargeSum) {
            groups.addToSum(7, 1, BigInteger.TWO.pow(70));
        }
        var expected = new EncodedTotals.Bounds(SHAPE.identities(), SHAPE.identities());
        groups.survey(groups.allRows(), expected.caps(), expected.totals());

        assertThat(EncodedTotals.boundsOf(EncodedTotals.totalsOf(partial), SHAPE))
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }
}
