package skycube.outer.cut;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import skycube.duckdb.TypedColumn;

/**
 * What a <em>derived</em> query, which is a standing query over answers, has besides its {@link CutQuery}. It is stored as JSON, so a
 * member's name and meaning are a stored format.
 *
 * @param now the text that stands for {@code now()} in all of the query's SQL
 */
public record DerivedCut(String now, List<Source> sources, RowLocations locations) {
    /**
     * How the query reads one source.
     *
     * @param columns as they were when the query was cut
     * @param read the places of those of the source's own columns that the query reads
     * @param merges for each column, how rows of several windows merge without changing the result. It is empty if they cannot
     * @param groupedKeys the places of the keys that every aggregation over the source groups by
     * @param summedOutputs the places of the reader's outputs that are plain sums of this source's totals. It is empty unless every group is a row
     * @param bands SQL that cuts time into <em>bands</em>, within which all the query's tests of a window's time come out alike. Each
     *     row has a window's end from which on it holds, those outcomes, and whether the query needs such windows. {@code %1$d} is their length
     * @param seenMillis windows that ended this long before {@code now()}, or earlier, are not seen
     */
    public record Source(
            long query,
            String name,
            List<SourceColumn> columns,
            List<Integer> read,
            List<OutputMergeRule> merges,
            List<Integer> groupedKeys,
            List<Integer> summedOutputs,
            String bands,
            long seenMillis,
            Anchor anchor) {
        /** Release 0.4.0 stored no {@code summedOutputs}. */
        public Source {
            summedOutputs = Objects.requireNonNullElse(summedOutputs, List.of());
        }

        /** Merged sums may outgrow their column's type. */
        public List<TypedColumn> columnsOfRows() {
            return IntStream.range(0, columns.size())
                    .mapToObj(place -> new TypedColumn(
                            SourceColumn.nameAt(place),
                            !merges.isEmpty() && merges.get(columns.get(place).valuePlace()) == OutputMergeRule.SUM
                                    ? "HUGEINT"
                                    : columns.get(place).type()))
                    .toList();
        }

        public List<TypedColumn> columnsOfInexactWindows() {
            return Lists.concat(
                    columnsOfRows(),
                    List.of(new TypedColumn("has_unlisted", "BOOLEAN"), new TypedColumn("one_per_group", "BOOLEAN")));
        }
    }

    /**
     * The stored finals beside which release 0.4.0 put those of a reader.
     *
     * @param keepMillis their query's own {@code keep}, or 0
     */
    public record Anchor(long plan, long windowMillis, long slideMillis, long keepMillis) {}

    /** The table with that source's rows. */
    public static String tableOfRows(int source) {
        return "_source" + source;
    }

    /**
     * The table with a row for each of that source's windows which is not exact. It has the source's columns, with the bounds of the
     * unlisted rows. Then {@code has_unlisted} says whether there may be any, and {@code one_per_group} whether a group of the reader has one at most.
     */
    public static String tableOfInexactWindows(int source) {
        return "_inexact" + source;
    }

    /** The places of the outputs that are counts or sums of records, because they add up those of a source. */
    public List<Integer> totals() {
        return sources.size() == 1 ? sources.getFirst().summedOutputs() : List.of();
    }

    /** That SQL, for the window with that end. */
    public String at(long end, String sql) {
        return sql.replace(now, "epoch_ms(" + end + ")");
    }
}
