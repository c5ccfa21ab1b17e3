package skycube.outer.cut;

import static skycube.outer.tree.Trees.lower;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.TypedColumn;
import skycube.sql.Plan;

/**
 * A query as it is run: its parts, and the SQL above them. Standing queries store it as JSON, so a member's name and
 * meaning are a stored format.
 *
 * @param parts texts in the sites' dialect
 * @param outer it is empty if the only part's answer is the query's
 * @param boundedOuter the same with further columns for the ends of bounds, for parts that are not exact. It is empty if there are none
 * @param merges for each part, how its outputs merge. A part without any keeps all its rows
 * @param tables those that the outer SQL reads, besides the parts'
 * @param warnings what {@code explain} says of its cost
 */
public record CutQuery(
        List<String> parts,
        String outer,
        String boundedOuter,
        List<List<OutputMergeRule>> merges,
        List<Output> columns,
        Membership membership,
        List<TableName> tables,
        List<String> warnings) {

    /** The table that holds {@code now()} for the outer SQL, in its only row and column. */
    public static final String NOW_TABLE = "_now";

    /** A part's table has its outputs, and this column with each row's place from 0. */
    public static final String ROW_COLUMN = "_row";

    static final String PART_TABLE = "_part";

    /** What is known of a column's values while a part is not exact. */
    public enum Bounds {
        /** It says which row this is, and needs no bounds. */
        KEY,
        /** It is a column of the main part, with that column's bounds while all parts cover one position. */
        OF_PART,
        NONE
    }

    /**
     * @param partColumn for {@link Bounds#OF_PART}, the place among the part's outputs
     * @param endsColumn the column of {@link #boundedOuter} with its low end, before that with its high end, or -1. They hold at any positions
     */
    public record Output(String name, String type, Bounds bounds, int partColumn, int endsColumn) {}

    /**
     * What is known of the rows while a part is not exact.
     *
     * @param part the main part, which has a row for each of the query's groups
     * @param hasRowColumn whether each row stems from one row of that part. The outer SQL then gives that row's place after the query's columns
     * @param followsPart whether only the part decides which rows there are, so that a row is as sure as those that it stems from
     * @param sureColumn the column of {@link #boundedOuter} that is true for a row which is surely in the truth, or 0
     * @param hasUpperLimit whether more records may make a row of a standing query vanish, by raising a total over a limit or by bringing a new extreme
     * @param hidesGroup whether the keys of a standing query leave out a term that its rows are grouped by
     */
    public record Membership(
            int part,
            boolean hasRowColumn,
            boolean followsPart,
            int sureColumn,
            boolean hasUpperLimit,
            boolean hidesGroup) {
        static final Membership UNKNOWN = of(0, false, false);

        static Membership of(int part, boolean hasRowColumn, boolean followsPart) {
            return new Membership(part, hasRowColumn, followsPart, 0, true, false);
        }

        Membership with(int newSureColumn, boolean newHasUpperLimit, boolean newHidesGroup) {
            return new Membership(part, hasRowColumn, followsPart, newSureColumn, newHasUpperLimit, newHidesGroup);
        }
    }

    /** Reserves an unused name, adding a number if needed. {@code taken} holds names in lower case. */
    public static String freeName(String name, Set<String> taken) {
        String free = name;
        for (int number = 1; !taken.add(lower(free)); number++) {
            free = name + "_" + number;
        }
        return free;
    }

    public static String tableOfPart(int part) {
        return PART_TABLE + part;
    }

    /** The table whose only row has what the sites withhold of each of that part's counts and sums, or null. As its place it has the part's last one, if no row is unlisted. */
    public static String tableOfWithheld(int part) {
        return "_withheld" + part;
    }

    /** The cut of a text that the sites' dialect has whole. */
    public static CutQuery of(Plan plan) {
        List<Output> columns = IntStream.range(0, plan.outputs().size())
                .mapToObj(place -> new Output(
                        plan.outputs().get(place),
                        plan.fitsLong(place)
                                ? "BIGINT"
                                : typeOf(plan.outputTypes().get(place)),
                        plan.keyOutputs().contains(plan.outputs().get(place)) ? Bounds.KEY : Bounds.OF_PART,
                        place,
                        -1))
                .toList();
        return new CutQuery(
                List.of(plan.sql()), "", "", List.of(), columns, Membership.UNKNOWN, List.of(), CostWarnings.of(plan));
    }

    /** The columns of the table that has that part's rows. */
    public static List<TypedColumn> columnsOfPart(Plan plan) {
        Stream<TypedColumn> outputs = IntStream.range(0, plan.outputs().size())
                .mapToObj(place -> new TypedColumn(
                        plan.outputs().get(place), typeOf(plan.outputTypes().get(place))));
        return Stream.concat(outputs, Stream.of(new TypedColumn(ROW_COLUMN, "BIGINT")))
                .toList();
    }

    /** The type in which a part's values of that kind are given to DuckDB. */
    private static String typeOf(Plan.OutputType type) {
        return switch (type) {
            case TEXT -> "VARCHAR";
            case INTEGER -> "HUGEINT";
            case DECIMAL, DOUBLE -> "DOUBLE";
            case TIMESTAMP -> "TIMESTAMP";
        };
    }

    /** The new parts must have the same outputs. */
    public CutQuery withParts(List<String> others) {
        return new CutQuery(others, outer, boundedOuter, merges, columns, membership, tables, warnings);
    }

    public CutQuery withOuter(UnaryOperator<String> change) {
        return new CutQuery(
                parts, change.apply(outer), change.apply(boundedOuter), merges, columns, membership, tables, warnings);
    }

    CutQuery withColumns(List<Output> others) {
        return new CutQuery(parts, outer, boundedOuter, merges, others, membership, tables, warnings);
    }

    public boolean hasOuter() {
        return !outer.isEmpty();
    }

    public List<String> names() {
        return columns.stream().map(Output::name).toList();
    }

    /** The columns that say which row a row is. */
    public List<String> keyNames() {
        return columns.stream()
                .filter(column -> column.bounds() == Bounds.KEY)
                .map(Output::name)
                .toList();
    }

    public List<TypedColumn> typedColumns() {
        return columns.stream()
                .map(column -> new TypedColumn(column.name(), column.type()))
                .toList();
    }
}
