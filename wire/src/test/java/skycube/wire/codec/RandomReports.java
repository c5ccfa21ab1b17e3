package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** Reports of every form that the types allow, most of them ordinary and some that no site would send. */
final class RandomReports {
    private static final long[] EXTREMES = {0, -1, Long.MAX_VALUE, Long.MAX_VALUE - 1, Long.MIN_VALUE, 1L << 40};

    private static final long TIME = 1_800_000_000_000L;

    private final RandomGenerator random;
    private final List<ViewShape> shapes;
    private List<WindowSeries> series = List.of();
    private long position;
    private boolean hasTimes;

    RandomReports(RandomGenerator random) {
        this.random = random;
        shapes = Stream.generate(this::shape).limit(6).toList();
    }

    List<Report> frame() {
        position += random.nextInt(500);
        return some(4, this::report);
    }

    private Report report() {
        hasTimes = random.nextInt(3) == 0;
        int view = random.nextInt(shapes.size());
        ViewShape shape = rarely() ? shape() : shapes.get(view);
        series = rarely() ? some(3, () -> new WindowSeries(time(), time(), time())) : series;
        return new Report(
                view * 0x9e3779b97f4a7c15L,
                shape,
                rarely() ? value() : position,
                series,
                rarely(),
                some(2, () -> new Block(some(3, this::window), partial(shape))),
                some(2, () -> status(shape)));
    }

    private ViewShape shape() {
        return new ViewShape(
                some(3, () -> Column.Type.values()[random.nextInt(2)]),
                some(4, () -> Fold.values()[random.nextInt(4)]),
                random.nextInt(3));
    }

    private Status status(ViewShape shape) {
        Coarse coarse = rarely() ? new Coarse(fill(new KeyedTotals(shape.folds()), shape.keys()), totals(shape)) : null;
        return new Status(
                window(),
                rarely(),
                random.nextBoolean() ? Status.OPEN : value(),
                rarely() ? value() : 0,
                rarely() ? 3 : 0,
                random.nextBoolean() ? new Withheld(totals(shape), totals(shape), rarely(), coarse) : null,
                some(2, () -> split(shape)));
    }

    private RangeSplit split(ViewShape shape) {
        var group = new GroupKey(key(shape.keys()).toArray());
        if (rarely()) {
            var range = new DistributionValueRange(random.nextInt(), group, value(), value());
            return new RangeSplit(range, some(5, () -> new RangeSplit.Piece(value(), value(), value())));
        }
        int bucket = random.nextInt(HistogramBuckets.COUNT);
        var range = new DistributionValueRange(0, group, HistogramBuckets.low(bucket), HistogramBuckets.high(bucket));
        var counts = new TreeMap<Long, Long>();
        some(80, () -> counts.merge(random.nextLong(range.low(), range.high() + 1), 1L + random.nextInt(9), Long::sum));
        return RangeSplit.of(range, counts);
    }

    private PartialTotals partial(ViewShape shape) {
        PartialTotals partial = PartialTotals.empty(shape);
        fill(partial.groups(), shape.keys());
        var bucketed = new ArrayList<>(shape.keys());
        bucketed.add(Column.Type.INTEGER);
        partial.histograms().forEach(histogram -> fill(histogram, bucketed));
        return partial;
    }

    private KeyedTotals fill(KeyedTotals cells, List<Column.Type> types) {
        for (int left = random.nextInt(rarely() ? 1500 : 12); left > 0; left--) {
            int row = cells.row(key(types));
            for (int measure = 0; measure < cells.width(); measure++) {
                cells.set(row, measure, value());
            }
        }
        return cells;
    }

    private GroupKeyBuilder key(List<Column.Type> types) {
        var key = new GroupKeyBuilder();
        if (rarely()) {
            byte[] noise = new byte[random.nextInt(12)];
            random.nextBytes(noise);
            return key.encoded(noise, 0, noise.length);
        }
        for (Column.Type type : types) {
            long value = random.nextLong(1L << random.nextInt(14));
            if (type == Column.Type.INTEGER) {
                key.integer(hasTimes && !rarely() ? TIME + 60_000 * (value % 5) : value);
            } else {
                key.text(value == 0 ? "" : Long.toString(value, 36) + (value % 7 == 0 ? "\0é" : ".example"));
            }
        }
        return key;
    }

    private long[] totals(ViewShape shape) {
        return LongStream.generate(this::value).limit(shape.width()).toArray();
    }

    private long value() {
        if (rarely()) {
            return random.nextBoolean()
                    ? EXTREMES[random.nextInt(EXTREMES.length)]
                    : random.nextLong() >>> random.nextInt(64);
        }
        return random.nextBoolean() ? random.nextInt(4) : 1000 + random.nextInt(30);
    }

    private Span window() {
        long start = time();
        return new Span(start, start + time());
    }

    private long time() {
        return rarely() ? value() : Span.SLICE_MILLIS * random.nextInt(5);
    }

    private boolean rarely() {
        return random.nextInt(20) == 0;
    }

    private <T> List<T> some(int most, Supplier<T> item) {
        return Stream.generate(item).limit(random.nextInt(most + 1)).toList();
    }
}
