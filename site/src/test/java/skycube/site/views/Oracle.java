package skycube.site.views;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.RangeSplit;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;

/** What a view means, worked out record by record with strings and sorted maps. It shares no logic with the cube. */
final class Oracle {
    static final SiteLocation PLACE = new SiteLocation("fra", "europe");

    record Saved(
            long position, long time, long ownTime, String domain, String path, long status, long bytes, long latency) {
        Object get(Column column) {
            if (column instanceof Column.Time(boolean isBooked, long step, long offset)) {
                return ((isBooked ? time : ownTime) - offset) / step * step + offset;
            }
            if (column instanceof Column.Computed(var scalar)) {
                return evaluate(
                        scalar.sql(), scalar.columns().stream().map(this::get).toList());
            }
            int secondSlash = path.indexOf('/', path.indexOf('/') + 1);
            return switch (column.name()) {
                case "domain" -> domain;
                case "path" -> path;
                case "status" -> status;
                case "bytes" -> bytes;
                case "latency_us" -> latency;
                case "parent_domain" ->
                    domain.indexOf('.') == domain.lastIndexOf('.') ? domain : domain.substring(domain.indexOf('.') + 1);
                case "section" -> secondSlash < 0 ? path : path.substring(0, secondSlash);
                case "status_class" -> status / 100;
                case "site" -> PLACE.site();
                case "region" -> PLACE.region();
                default -> throw new IllegalArgumentException(column.name());
            };
        }
    }

    private final List<Saved> saved = new ArrayList<>();

    /** Here an expression is a number. It stands for so many code points of its arguments, one after another. */
    static String evaluate(String expression, List<?> arguments) {
        return arguments.stream()
                .flatMapToInt(argument -> argument.toString().codePoints())
                .limit(Long.parseLong(expression))
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }

    void add(PositionedBatch booked) {
        Batch batch = booked.batch();
        var fields = Schema.CDN.fields();
        for (int i = 0; i < batch.size(); i++) {
            saved.add(new Saved(
                    booked.position(),
                    booked.time(i),
                    batch.times()[i],
                    batch.texts(fields.get(0)).text(i),
                    batch.texts(fields.get(1)).text(i),
                    batch.integers(fields.get(2))[i],
                    batch.integers(fields.get(3))[i],
                    batch.integers(fields.get(4))[i]));
        }
    }

    /** Those booked in the span, after one position and through another. */
    List<Saved> records(Span span, long after, long through) {
        return saved.stream()
                .filter(record -> span.contains(record.time) && after < record.position && record.position <= through)
                .toList();
    }

    /** The groups, then each histogram, in the form of {@link #tables(Partial)}. */
    static List<Map<GroupKey, List<Long>>> tables(View view, List<Saved> records) {
        var tables = new ArrayList<Map<GroupKey, List<Long>>>(List.of(new TreeMap<>()));
        groups(view, records)
                .forEach((group, members) -> tables.getFirst()
                        .put(
                                group,
                                view.measures().stream()
                                        .map(measure -> total(measure, members))
                                        .toList()));
        for (View.Distribution distribution : view.distributions()) {
            var histogram = new TreeMap<GroupKey, List<Long>>();
            groups(view, records)
                    .forEach((group, members) -> values(distribution, members)
                            .forEach(value -> histogram.merge(
                                    new GroupKey(new GroupKeyBuilder()
                                            .encoded(group.bytes(), 0, group.bytes().length)
                                            .integer(HistogramBuckets.of(value))
                                            .toArray()),
                                    List.of(1L),
                                    (count, _) -> List.of(count.getFirst() + 1))));
            tables.add(histogram);
        }
        return tables;
    }

    static List<Map<GroupKey, List<Long>>> tables(PartialTotals partial) {
        return Stream.concat(Stream.of(partial.groups()), partial.histograms().stream())
                .map(cells -> {
                    Map<GroupKey, List<Long>> table = new TreeMap<>();
                    IntStream.range(0, cells.size())
                            .forEach(row -> table.put(
                                    new GroupKey(cells.keys().get(row)),
                                    IntStream.range(0, cells.width())
                                            .mapToObj(measure -> cells.get(row, measure))
                                            .toList()));
                    return table;
                })
                .toList();
    }

    static RangeSplit split(View view, List<Saved> records, DistributionValueRange range) {
        var counts = new TreeMap<Long, Long>();
        values(
                        view.distributions().get(range.distribution()),
                        groups(view, records).getOrDefault(range.group(), List.of()))
                .filter(value -> range.low() <= value && value <= range.high())
                .forEach(value -> counts.merge(value, 1L, Long::sum));
        return RangeSplit.of(range, counts);
    }

    static SortedMap<GroupKey, List<Saved>> groups(View view, List<Saved> records) {
        return records.stream()
                .filter(record -> passes(view.filter(), record))
                .collect(Collectors.groupingBy(record -> name(view, record), TreeMap::new, Collectors.toList()));
    }

    private static GroupKey name(View view, Saved record) {
        var key = new GroupKeyBuilder();
        for (Column column : view.keys()) {
            key = record.get(column) instanceof String text ? key.text(text) : key.integer((Long) record.get(column));
        }
        return new GroupKey(key.toArray());
    }

    private static LongStream values(View.Distribution distribution, List<Saved> records) {
        return records.stream()
                .filter(record -> passes(distribution.filter(), record))
                .mapToLong(record -> (Long) record.get(distribution.column()))
                .filter(value -> value != Column.NULL);
    }

    private static long total(View.Measure measure, List<Saved> records) {
        LongStream values = records.stream()
                .filter(record -> passes(measure.filter(), record))
                .mapToLong(record -> measure.column() == null ? 1 : (Long) record.get(measure.column()));
        return switch (measure.fold()) {
            case COUNT, SUM -> values.filter(value -> value != Column.NULL).sum();
            case NULLS -> values.filter(value -> value == Column.NULL).count();
            case MIN -> values.filter(value -> value != Column.NULL).min().orElse(Long.MAX_VALUE);
            case MAX -> values.max().orElse(-1);
        };
    }

    private static boolean passes(Filter filter, Saved record) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().allMatch(term -> passes(term, record));
            case Filter.Or(var terms) -> terms.stream().anyMatch(term -> passes(term, record));
            case Filter.Not(var term) -> !passes(term, record);
            case Filter.Between(var column, long low, long high) ->
                low <= (Long) record.get(column) && (Long) record.get(column) <= high;
            case Filter.In(var column, var values) -> values.contains(record.get(column));
            case Filter.Before(var column, var limit, boolean orEqual) ->
                Arrays.compare(
                                ((String) record.get(column)).codePoints().toArray(),
                                limit.codePoints().toArray())
                        < (orEqual ? 1 : 0);
            case Filter.Like(var column, var pattern) ->
                like(pattern).matcher((String) record.get(column)).matches();
        };
    }

    private static Pattern like(String pattern) {
        return Pattern.compile(
                pattern.codePoints()
                        .mapToObj(c -> c == '%' ? ".*" : c == '_' ? "." : Pattern.quote(Character.toString(c)))
                        .collect(Collectors.joining()),
                Pattern.DOTALL);
    }
}
