package skycube.site.views;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.cube.View.Measure;

/** Random records and views over few values, chosen to be awkward, so that they often meet. */
final class Draws {
    private static final List<String> DOMAINS =
            List.of("a.b.com", "c.b.com", "b.com", "", "é.b.de", "x\0y.\1.z", "😀.a.a.a", "\uffff", "api.c.de");
    private static final List<String> PATHS = List.of("/", "/a/b.ts", "/a/c.ts", "/é/😀", "/a", "", "b/a/b/a", "/%/_");
    private static final List<String> OTHER_TEXTS = List.of("fra", "europe", "asia", "b.de", "/é");
    private static final List<String> PATTERN_PARTS =
            List.of("%", "%", "%", "_", "a", "b", ".", "/", "é", "😀", "com", ".ts", "e");
    private static final List<Long> STATUSES =
            List.of(200L, 200L, 206L, 404L, 500L, 503L, 0L, 70_000L, Column.MAX_INTEGER);

    private final RandomGenerator random;

    Draws(RandomGenerator random) {
        this.random = random;
    }

    static Column column(String name) {
        return Schema.CDN.column(name).orElseThrow();
    }

    /** Counts records, and keeps their latencies. */
    static View speedBy(Filter filter, String... keys) {
        return new View(
                filter,
                Stream.of(keys).map(Draws::column).toList(),
                List.of(Measure.RECORDS),
                List.of(new View.Distribution(column("latency_us"), Filter.all())));
    }

    /** Records no two of which have the same domain or path. */
    Batch flood(int size, long time) {
        var builder = new BatchBuilder(Schema.CDN);
        for (int i = 0; i < size; i++) {
            builder.add(time, random.nextLong() + ".victim.example", "/search/" + random.nextLong(), 404, 1, measure());
        }
        return builder.build();
    }

    Batch batch(int size, LongSupplier times) {
        var builder = new BatchBuilder(Schema.CDN);
        for (int i = 0; i < size; i++) {
            builder.add(
                    times.getAsLong(), pick(DOMAINS), pick(PATHS), pick(STATUSES), measureOrNull(), measureOrNull());
        }
        return builder.build();
    }

    View view() {
        return new View(
                        maybeFilter(),
                        some(3, () -> anyColumn("domain path status parent_domain section status_class"))
                                .distinct()
                                .toList(),
                        Stream.concat(Stream.of(Measure.RECORDS), some(3, this::total))
                                .toList(),
                        some(
                                        2,
                                        () -> new View.Distribution(
                                                anyColumn("latency_us latency_us bytes status"), maybeFilter()))
                                .toList())
                .withNullCounts();
    }

    /** Around a value that is likely to occur: its bucket, part of that, or far more. */
    DistributionValueRange range(View view, List<GroupKey> groups) {
        int bucket = HistogramBuckets.of(measure());
        long low = HistogramBuckets.low(bucket);
        long high = pick(
                List.of(HistogramBuckets.high(bucket), low + (HistogramBuckets.high(bucket) - low) / 3, 2 * low + 70));
        return new DistributionValueRange(random.nextInt(view.distributions().size()), pick(groups), low, high);
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private Long measureOrNull() {
        long value = measure();
        return value % 16 == 3 ? null : Long.valueOf(value);
    }

    private long measure() {
        return switch (random.nextInt(8)) {
            case 0 -> random.nextLong(50);
            case 1 -> random.nextLong(Column.MAX_INTEGER + 1);
            case 2 -> pick(List.of(0L, Column.MAX_INTEGER));
            default -> random.nextLong(8_000, 8_300);
        };
    }

    private Measure total() {
        Fold fold = pick(List.of(Fold.COUNT, Fold.SUM, Fold.MIN, Fold.MAX));
        return new Measure(
                fold, fold == Fold.COUNT ? null : anyColumn("bytes bytes latency_us status_class"), maybeFilter());
    }

    private Filter maybeFilter() {
        return random.nextBoolean() ? Filter.all() : filter(2);
    }

    private Filter filter(int depth) {
        Column text = anyColumn("domain domain path parent_domain section site region");
        Column integer = anyColumn("status status status_class latency_us");
        long bound = random.nextBoolean() ? pick(STATUSES) : pick(List.of(2L, 5L, 8_100L, -1L, Long.MIN_VALUE));
        return switch (random.nextInt(depth > 0 ? 9 : 6)) {
            case 0, 1 -> new Filter.In(text, some(4, this::text).toList());
            case 2 -> new Filter.Before(text, text(), random.nextBoolean());
            case 3 -> new Filter.Like(text, some(4, () -> pick(PATTERN_PARTS)).collect(Collectors.joining()));
            case 4 -> new Filter.Between(integer, bound, bound);
            case 5 -> new Filter.Between(integer, bound, pick(List.of(4L, 499L, 8_200L, Long.MAX_VALUE)));
            case 6 -> new Filter.Not(filter(depth - 1));
            case 7 -> new Filter.And(some(3, () -> filter(depth - 1)).toList());
            default -> new Filter.Or(some(3, () -> filter(depth - 1)).toList());
        };
    }

    private String text() {
        return pick(pick(List.of(DOMAINS, PATHS, OTHER_TEXTS)));
    }

    private Column anyColumn(String names) {
        return column(pick(List.of(names.split(" "))));
    }

    private <T> Stream<T> some(int most, Supplier<T> draw) {
        return Stream.generate(draw).limit(random.nextInt(most + 1));
    }
}
