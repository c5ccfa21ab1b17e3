package skycube.wire.codec;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.ViewShape;
import skycube.wire.Report;

/** Reports of one listing with thousands of keys. It has a count, one that few records pass, and one that nearly all do. */
record LargeListings(RandomGenerator random) {
    private static final int KEYS = 6_000;
    private static final ViewShape SHAPE =
            new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.COUNT, Fold.COUNT), 0);

    Report steady() {
        return report(key -> passing(200_000 / (key + 100), 0.1), records -> passing(records, 0.03));
    }

    /** Counts of any size, that nothing has foretold. */
    Report wild() {
        return report(_ -> random.nextLong() >>> random.nextInt(1, 64), _ -> random.nextInt(60));
    }

    private Report report(IntToLongFunction recordsOf, LongUnaryOperator fewOf) {
        return Tables.report(SHAPE, cells -> {
            for (int key = 0; key < KEYS; key++) {
                long records = recordsOf.applyAsLong(key);
                if (records > 0) {
                    int row = cells.row(new GroupKeyBuilder().text("d" + key));
                    long few = fewOf.applyAsLong(records);
                    cells.merge(row, 0, records);
                    cells.merge(row, 1, few);
                    cells.merge(row, 2, Math.max(0, records - few));
                }
            }
        });
    }

    private long passing(long records, double share) {
        return LongStream.range(0, records)
                .filter(_ -> random.nextDouble() < share)
                .count();
    }
}
