package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Buckets;
import skycube.cube.Cells;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Name;
import skycube.cube.Partial;
import skycube.cube.Range;
import skycube.cube.Series;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.cube.Split;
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
    private final List<Shape> shapes;
    private List<Series> series = List.of();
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
        Shape shape = rarely() ? shape() : shapes.get(view);
        series = rarely() ? some(3, () -> new Series(time(), time(), time())) : series;
        return new Report(
                view * 0x9e3779b97f4a7c15L,
                shape,
                rarely() ? value() : position,
                series,
                rarely(),
                some(2, () -> new Block(some(3, this::window), partial(shape))),
                some(2, () -> status(shape)));
    }

    private Shape shape() {
        return new Shape(
                some(3, () -> Column.Type.values()[random.nextInt(2)]),
                some(4, () -> Fold.values()[random.nextInt(4)]),
                random.nextInt(3));
    }

    private Status status(Shape shape) {
        Coarse coarse = rarely() ? new Coarse(fill(new Cells(shape.folds()), shape.keys()), totals(shape)) : null;
        return new Status(
                window(),
                rarely(),
                random.nextBoolean() ? Status.OPEN : value(),
                rarely() ? value() : 0,
                rarely() ? 3 : 0,
                random.nextBoolean() ? new Withheld(totals(shape), totals(shape), rarely(), coarse) : null,
                some(2, () -> split(shape)));
    }

    private Split split(Shape shape) {
        var group = new Name(key(shape.keys()).toArray());
        if (rarely()) {
            var range = new Range(random.nextInt(), group, value(), value());
            return new Split(range, some(5, () -> new Split.Piece(value(), value(), value())));
        }
        int bucket = random.nextInt(Buckets.COUNT);
        var range = new Range(0, group, Buckets.low(bucket), Buckets.high(bucket));
        var counts = new TreeMap<Long, Long>();
        some(80, () -> counts.merge(random.nextLong(range.low(), range.high() + 1), 1L + random.nextInt(9), Long::sum));
        return Split.of(range, counts);
    }

    private Partial partial(Shape shape) {
        Partial partial = Partial.empty(shape);
        fill(partial.groups(), shape.keys());
        var bucketed = new ArrayList<>(shape.keys());
        bucketed.add(Column.Type.INTEGER);
        partial.histograms().forEach(histogram -> fill(histogram, bucketed));
        return partial;
    }

    private Cells fill(Cells cells, List<Column.Type> types) {
        for (int left = random.nextInt(rarely() ? 1500 : 12); left > 0; left--) {
            int row = cells.row(key(types));
            for (int measure = 0; measure < cells.width(); measure++) {
                cells.set(row, measure, value());
            }
        }
        return cells;
    }

    private Key key(List<Column.Type> types) {
        var key = new Key();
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

    private long[] totals(Shape shape) {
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
