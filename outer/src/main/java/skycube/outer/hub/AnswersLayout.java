package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;
import skycube.duckdb.TypedColumn;
import skycube.hub.answers.stored.StoredWindows;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.SourceColumn;
import skycube.outer.cut.SourceColumn.Role;
import skycube.outer.cut.TableCatalog.KeyColumn;
import skycube.outer.tree.Constant;
import skycube.outer.tree.Trees;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.ValueTrend;

/** The columns of {@code answers.NAME}, and where each takes its values from. */
final class AnswersLayout {
    static final List<TypedColumn> OF_THE_WINDOW = List.of(
            new TypedColumn("window_start", "TIMESTAMP"),
            new TypedColumn("window_end", "TIMESTAMP"),
            new TypedColumn("final", "BOOLEAN"),
            new TypedColumn("missing_sites", "BIGINT"));

    static final int WINDOW_START = 0;
    static final int WINDOW_END = 1;
    static final int MAYBE = OF_THE_WINDOW.size();

    /** What every row of a final has in {@code final}, {@code missing_sites} and {@code maybe}. */
    private static final List<Object> IN_FINALS = List.of(true, 0L, false);

    private static final int FIRST_OUTPUT = WINDOW_END + 1 + IN_FINALS.size();

    private final List<TypedColumn> columns = new ArrayList<>(OF_THE_WINDOW);
    private final Map<String, KeyColumn> keys = new HashMap<>();
    private final int outputs;

    /** The places of the query's columns that have bounds. Each has two more columns, behind all of the query's. */
    private final List<Integer> bounded = new ArrayList<>();

    AnswersLayout(List<CutQuery.Output> query) {
        outputs = query.size();
        columns.add(new TypedColumn("maybe", "BOOLEAN"));
        var taken = columns.stream().map(TypedColumn::name).collect(Collectors.toCollection(HashSet::new));
        query.forEach(output ->
                columns.add(new TypedColumn(CutQuery.freeName(output.name(), taken), storedType(output.type()))));
        for (int place = 0; place < outputs; place++) {
            TypedColumn column = columns.get(FIRST_OUTPUT + place);
            if (query.get(place).bounds() == CutQuery.Bounds.KEY) {
                keys.put(Trees.lower(column.name()), new KeyColumn(place, column.type()));
            } else if (Constant.isNumberType(column.type()) || Constant.isTimeType(column.type())) {
                bounded.add(place);
                for (String end : List.of("_low", "_high")) {
                    columns.add(new TypedColumn(CutQuery.freeName(column.name() + end, taken), column.type()));
                }
            }
        }
    }

    List<TypedColumn> columns() {
        return List.copyOf(columns);
    }

    Map<String, KeyColumn> keys() {
        return keys;
    }

    /** The columns of that query's table, with what a derived query must know of each. */
    static List<SourceColumn> asSource(CutQuery cut, List<Plan> plans, Optional<DerivedCut> derived) {
        List<Integer> totals = derived.map(DerivedCut::totals).orElse(List.of());
        var layout = new AnswersLayout(cut.columns());
        var described = new ArrayList<SourceColumn>();
        for (TypedColumn column : layout.columns) {
            int place = described.size();
            int ends = place - FIRST_OUTPUT - layout.outputs;
            Role role = place < FIRST_OUTPUT
                    ? (place <= WINDOW_END ? Role.TIME : Role.STATE)
                    : ends >= 0
                            ? (ends % 2 == 0 ? Role.LOW : Role.HIGH)
                            : totals.contains(place - FIRST_OUTPUT)
                                    ? Role.TOTAL
                                    : roleOf(cut.columns().get(place - FIRST_OUTPUT), cut, plans);
            described.add(new SourceColumn(
                    column.name(),
                    column.type(),
                    role,
                    ends < 0 ? place : FIRST_OUTPUT + layout.outputOf(place),
                    role == Role.VALUE
                            ? trendOf(cut.columns().get(place - FIRST_OUTPUT), cut, plans)
                            : ValueTrend.UNKNOWN));
        }
        return described;
    }

    private static Role roleOf(CutQuery.Output output, CutQuery cut, List<Plan> plans) {
        return switch (output.bounds()) {
            case KEY -> Role.KEY;
            case OF_PART -> plans.get(cut.membership().part()).isTotal(output.partColumn()) ? Role.TOTAL : Role.VALUE;
            case NONE -> Role.VALUE;
        };
    }

    private static ValueTrend trendOf(CutQuery.Output output, CutQuery cut, List<Plan> plans) {
        return output.bounds() == CutQuery.Bounds.OF_PART && Constant.isNumberType(output.type())
                ? plans.get(cut.membership().part()).trendOf(output.partColumn())
                : ValueTrend.UNKNOWN;
    }

    /** A row without keys or values, which has that answer's window, and the bounds of its unlisted rows. */
    @Nullable
    Object[] unlistedRowOf(Answer answer) {
        Map<String, Row.Bounded> unlisted = Objects.requireNonNullElse(answer.unlisted(), Map.of());
        List<Row.Value> values = answer.columns().stream()
                .<Row.Value>map(name -> new Row.Bounded(
                        null, null, unlisted.get(name) instanceof Row.Bounded bounds ? bounds.high() : null))
                .toList();
        return rowOf(new Row(values, true), answer);
    }

    /** The values for {@link #OF_THE_WINDOW}. */
    static List<Object> valuesOf(Span window, boolean isFinal, long missingSites) {
        return List.of(window.start(), window.end(), isFinal, missingSites);
    }

    static @Nullable Object shown(Row.Value value) {
        return value.shown() instanceof Row.Json(String text) ? text : value.shown();
    }

    /** All columns of a row of any answer. */
    @Nullable
    Object[] rowOf(Row row, Answer answer) {
        var values = new ArrayList<@Nullable Object>(
                valuesOf(answer.window(), answer.isFinal(), answer.missing().size()));
        values.add(row.maybe());
        row.values().forEach(value -> values.add(shown(value)));
        for (int place : bounded) {
            Row.Value value = row.values().get(place);
            values.add(value instanceof Row.Bounded bounds ? bounds.low() : value.shown());
            values.add(value instanceof Row.Bounded bounds ? bounds.high() : value.shown());
        }
        return values.toArray();
    }

    /** The places among the query's columns from which those columns of a final's row take their values. */
    int[] outputsBehind(List<Integer> wanted) {
        return wanted.stream()
                .filter(column -> column >= FIRST_OUTPUT)
                .mapToInt(this::outputOf)
                .distinct()
                .toArray();
    }

    /** A final's row with the columns of a stored block. Only its window's start and the needed outputs have values. */
    @Nullable
    Object[] storedRowOf(@Nullable Object[] values, Long windowStart, int[] needed) {
        @Nullable Object[] row = new Object[StoredWindows.FIRST_OUTPUT + outputs];
        row[StoredWindows.START_COLUMN] = windowStart;
        for (int output : needed) {
            row[StoredWindows.FIRST_OUTPUT + output] = values[output];
        }
        return row;
    }

    /** The wanted columns of a block of finals that has a stored block's columns. It decodes none of them. */
    ColumnBlock blockOf(ColumnBlock stored, long windowMillis, List<Integer> wanted) {
        byte[] starts = stored.chunks().get(StoredWindows.START_COLUMN);
        return new ColumnBlock(
                stored.rows(),
                wanted.stream()
                        .map(column -> switch (column) {
                            case WINDOW_START -> starts;
                            case WINDOW_END -> ValueColumn.shifted(starts, windowMillis);
                            default ->
                                column < FIRST_OUTPUT
                                        ? ValueColumn.constant(IN_FINALS.get(column - WINDOW_END - 1))
                                        : stored.chunks().get(StoredWindows.FIRST_OUTPUT + outputOf(column));
                        })
                        .toList());
    }

    /** In a final, both bounds of a value are that value. */
    private int outputOf(int column) {
        int place = column - FIRST_OUTPUT;
        return place < outputs ? place : bounded.get((place - outputs) / 2);
    }

    /** An answer has decimals as doubles, and lists and the like as JSON. */
    private static String storedType(String type) {
        if (type.matches(".*[\\[(].*")) {
            return type.matches("DECIMAL\\([\\d,]+\\)") ? "DOUBLE" : type.startsWith("ENUM") ? "VARCHAR" : "JSON";
        }
        return Constant.isIntegerType(type) && !type.equals("BIGINT")
                ? "HUGEINT"
                : type.matches("TIMESTAMP_\\w+") ? "TIMESTAMP" : type;
    }
}
