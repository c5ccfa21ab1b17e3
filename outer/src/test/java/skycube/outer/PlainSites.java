package skycube.outer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.Formula;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NullText;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.Answer;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;

/** Answers parts from a list of records in the plainest way, and can be told to know less than all. */
public final class PlainSites implements PartAnswerSource {
    static final long END = 1_799_020_860_000L;
    public static final Span SPAN = new Span(END - 180_000, END);

    private static final List<String> DOMAINS =
            List.of("a.com", "a.b.com", "www.b.com", "B.com", "\uff21.de", "\ud83d\ude00.de", "it's.x.org", "", "17");
    private static final List<String> PATHS =
            List.of("/", "/a", "/a/b?x=1", "/video/1", "/video/\u00e9", "/%ff", "/a_b/%20");
    private static final List<SiteLocation> PLACES = List.of(
            new SiteLocation("fra", "europe"), new SiteLocation("ams", "europe"), new SiteLocation("gru", "america"));

    final List<Map<String, Object>> records;
    final List<Span> askedSpans = new ArrayList<>();
    final List<Plan> askedPlans = new ArrayList<>();
    /** If it is set, totals are blurred and some groups are withheld. */
    SplittableRandom blur;

    public PlainSites(int count, long seed) {
        var random = new SplittableRandom(seed);
        records = new ArrayList<>(
                Stream.generate(() -> record(random)).limit(count).toList());
    }

    /** Takes a quarter of all fields out of the records, and their levels with them. */
    void makeNulls(SplittableRandom random) {
        records.replaceAll(HashMap::new);
        for (Map<String, Object> record : records) {
            Schema.CDN.fields().stream()
                    .filter(_ -> random.nextInt(4) == 0)
                    .forEach(field -> record.remove(field.name()));
            Schema.CDN.levels().stream()
                    .filter(level -> !record.containsKey(level.source().name()))
                    .forEach(level -> record.remove(level.name()));
        }
    }

    /** The span has a Sunday's midnight in it, so that every unit of time has a boundary among the records. */
    private static Map<String, Object> record(SplittableRandom random) {
        long booked = SPAN.start() + random.nextInt(360) * 500L + random.nextInt(2);
        String domain = DOMAINS.get(random.nextInt(1 + random.nextInt(DOMAINS.size())));
        String path = PATHS.get(random.nextInt(PATHS.size()));
        long status = new long[] {200, 200, 200, 204, 404, 500, 503, 20}[random.nextInt(8)];
        SiteLocation place = PLACES.get(random.nextInt(PLACES.size()));
        return Map.ofEntries(
                Map.entry("ts", booked),
                Map.entry("event_ts", booked - (random.nextInt(4) == 0 ? random.nextLong(4_000_000_000L) : 0)),
                Map.entry("domain", domain),
                Map.entry("path", path),
                Map.entry("status", status),
                Map.entry("bytes", random.nextInt(4) == 0 ? 0 : random.nextLong(1 + (1L << random.nextInt(41)))),
                Map.entry("latency_us", random.nextLong(3_000)),
                Map.entry("parent_domain", domain.replaceFirst("^[^.]*\\.(?=.*\\.)", "")),
                Map.entry("section", path.replaceFirst("^([^/]*/[^/]*)/.*", "$1")),
                Map.entry("status_class", status / 100),
                Map.entry("site", place.site()),
                Map.entry("region", place.region()));
    }

    @Override
    public long newestSealed() {
        return END;
    }

    @Override
    public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned) {
        askedSpans.add(span);
        askedPlans.addAll(plans);
        return plans.stream().map(plan -> answer(plan, span)).toList();
    }

    Answer answer(Plan plan, Span span) {
        BoundedGroups groups = totals(plan, span);
        Result result = plan.evaluate(blur == null ? groups : blurred(plan, groups));
        var sites = List.of(new Answer.Coverage("fra", 7, true, 0, Set.of()));
        return new Answer(
                span,
                "r",
                result.exact(),
                result.exact(),
                sites,
                List.of(),
                List.of(),
                plan.outputs(),
                result,
                result.unlisted(),
                List.of(),
                List.of());
    }

    /** The same rows in an open answer with that coverage. */
    public static Answer covering(Answer answer, Answer.Coverage site) {
        return new Answer(
                answer.window(),
                "open",
                false,
                answer.exact(),
                List.of(site),
                List.of(),
                List.of(),
                answer.columns(),
                answer.rows(),
                answer.unlisted(),
                List.of(),
                List.of());
    }

    private BoundedGroups totals(Plan plan, Span span) {
        var keys = new NumberedKeySet();
        var members = new ArrayList<List<Map<String, Object>>>();
        for (Map<String, Object> record : withComputedColumns(plan.view())) {
            long booked = (Long) record.get("ts");
            var place = new SiteLocation((String) record.get("site"), (String) record.get("region"));
            if (span.start() <= booked
                    && booked < span.end()
                    && plan.covers(place)
                    && passes(record, plan.view().filter())) {
                var key = new GroupKeyBuilder();
                for (Column column : plan.groupBy()) {
                    key = column.type() == Column.Type.TEXT
                            ? (text(record, column) instanceof String text
                                    ? key.text(text)
                                    : key.text(NullText.bytes(), 0, 1))
                            : key.integer(integer(record, column));
                }
                int row = keys.add(key.toArray());
                if (row == members.size()) {
                    members.add(new ArrayList<>());
                }
                members.get(row).add(record);
            }
        }
        long[][] totals = Stream.concat(
                        plan.view().measures().stream()
                                .map(measure -> members.stream().mapToLong(group -> total(measure, group))),
                        plan.percentiles().stream()
                                .map(percentile -> members.stream().mapToLong(group -> value(plan, percentile, group))))
                .map(LongStream::toArray)
                .toArray(long[][]::new);
        return new BoundedGroups(keys, totals, totals, null);
    }

    private List<Map<String, Object>> withComputedColumns(View view) {
        List<Map<String, Object>> wider =
                records.stream().<Map<String, Object>>map(HashMap::new).toList();
        for (Column.Computed computed : view.computedColumns().toList()) {
            List<Column> read = computed.scalar().columns();
            try (var session = Oracle.POOL.open(60_000, () -> false)) {
                session.load(new Table(
                        "",
                        "arguments",
                        read.stream()
                                .map(column -> new TypedColumn(column.name(), column.sqlType()))
                                .toList(),
                        records.stream()
                                .map(record -> read.stream()
                                        .map(column -> record.get(column.name()))
                                        .toList())
                                .toList()));
                var values = session.query("SELECT " + computed.scalar().sql() + " FROM arguments")
                        .iterator();
                wider.forEach(
                        record -> record.put(computed.name(), values.next().getFirst()));
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
        return wider;
    }

    /** Some groups have withheld a part of their counts and sums, or all, and know their percentiles only roughly. */
    private BoundedGroups blurred(Plan plan, BoundedGroups exact) {
        long[][] low = Stream.of(exact.low()).map(long[]::clone).toArray(long[][]::new);
        long[][] high = Stream.of(exact.low()).map(long[]::clone).toArray(long[][]::new);
        List<Fold> folds = plan.view().shape().folds();
        long[] least = new long[low.length];
        long[] most = new long[low.length];
        Arrays.setAll(least, slot -> slot < folds.size() && folds.get(slot) == Fold.MAX ? -1 : 0);
        for (int row = 0; row < exact.keys().size(); row++) {
            boolean isBlurred = blur.nextInt(3) == 0;
            for (int slot = 0; slot < low.length; slot++) {
                if (isBlurred && slot < folds.size() && folds.get(slot).isAdditive()) {
                    low[slot][row] = Math.max(0, low[slot][row] - blur.nextInt(3));
                    high[slot][row] += blur.nextInt(4);
                }
                if (isBlurred && slot >= folds.size()) {
                    low[slot][row] -= low[slot][row] / 8;
                    high[slot][row] += high[slot][row] / 8;
                }
                most[slot] = low[0][row] == 0 ? Math.max(most[slot], high[slot][row]) : most[slot];
            }
        }
        return new BoundedGroups(exact.keys(), low, high, most[0] == 0 ? null : new BoundedGroups.Bounds(least, most))
                .withTotals(Stream.of(exact.low())
                        .mapToLong(column -> LongStream.of(column).sum())
                        .toArray());
    }

    private static long total(View.Measure measure, List<Map<String, Object>> group) {
        return group.stream()
                .filter(record -> passes(record, measure.filter()))
                .mapToLong(record -> measure.column() == null ? 1 : integer(record, measure.column()))
                .filter(value -> (value == Column.NULL) == (measure.fold() == Fold.NULLS))
                .map(Math::abs)
                .reduce(measure.fold().identity(), measure.fold()::merge);
    }

    private static long value(Plan plan, Plan.Percentile percentile, List<Map<String, Object>> group) {
        View.Distribution values = plan.view().distributions().get(percentile.distribution());
        long[] sorted = group.stream()
                .filter(record -> passes(record, values.filter()))
                .mapToLong(record -> integer(record, values.column()))
                .filter(value -> value != Column.NULL)
                .sorted()
                .toArray();
        return sorted.length == 0 ? 0 : sorted[(int) percentile.rank(sorted.length) - 1];
    }

    private static long valueOf(Formula formula, Map<String, Object> record) {
        return switch (formula) {
            case Formula.Input(Column column) -> (Long) record.getOrDefault(column.name(), Formula.NULL);
            case Formula.Whole(long value) -> value;
            case Formula.Real(double value) -> Double.doubleToLongBits(value);
            case Formula.Apply(var operator, var operands, var _) ->
                operator.apply(
                        operands.getFirst().isDouble(),
                        valueOf(operands.getFirst(), record),
                        valueOf(operands.getLast(), record));
        };
    }

    private static long integer(Map<String, Object> record, Column column) {
        if (column instanceof Column.Derived(var encoding)) {
            return encoding.encoder()
                    .applyAsLong(
                            valueOf(encoding.formulas().getFirst(), record),
                            valueOf(encoding.formulas().getLast(), record));
        }
        return column instanceof Column.Time time
                ? time.stepOf((Long) record.get(time.isBooked() ? "ts" : "event_ts"))
                : (Long) record.getOrDefault(column.name(), Column.NULL);
    }

    private static String text(Map<String, Object> record, Column column) {
        return (String) record.get(column.name());
    }

    private static boolean passes(Map<String, Object> record, Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().allMatch(term -> passes(record, term));
            case Filter.Or(var terms) -> terms.stream().anyMatch(term -> passes(record, term));
            case Filter.Not(var term) -> !passes(record, term);
            case Filter.Between(var column, long low, long high) ->
                low <= integer(record, column) && integer(record, column) <= high;
            case Filter.In _, Filter.Like _, Filter.Before _
            when filter.columns().anyMatch(column -> text(record, column) == null) -> false;
            case Filter.In(var column, var values) -> values.contains(text(record, column));
            case Filter.Like(var column, var pattern) ->
                text(record, column)
                        .matches(Pattern.quote(pattern).replace("%", "\\E.*\\Q").replace("_", "\\E.\\Q"));
            case Filter.Before(var column, var limit, boolean orEqual) ->
                Arrays.compareUnsigned(text(record, column).getBytes(UTF_8), limit.getBytes(UTF_8)) < (orEqual ? 1 : 0);
        };
    }
}
