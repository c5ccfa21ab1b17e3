package skycube.outer;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.OutputMergeRule;
import skycube.outer.cut.PartBoundsColumns;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * A part's rows as the outer SQL reads them: their values or estimates, and then their place. Neighbours that agree on all keys among the
 * outputs become one row on the way, so a count of any number of distinct values takes no memory.
 */
final class PartRows implements Iterator<List<?>> {
    private final Iterator<Row> rows;
    private final List<OutputMergeRule> merges;
    private final boolean hasBounds;
    private @Nullable List<@Nullable Object> next;
    private long place;

    /**
     * @param merges see {@link CutQuery#merges}
     * @param hasBounds whether to add the {@link PartBoundsColumns}
     */
    PartRows(Rows part, List<OutputMergeRule> merges, boolean hasBounds) {
        this.hasBounds = hasBounds;
        this.rows = part.iterator();
        this.merges = merges;
        advance();
    }

    @Override
    public boolean hasNext() {
        return next != null;
    }

    @Override
    public List<?> next() {
        List<@Nullable Object> merged = next;
        if (merged == null) {
            throw new NoSuchElementException();
        }
        for (advance(); next != null && canMerge(merged, next); advance()) {
            for (int column = 0; column < merges.size(); column++) {
                merged.set(column, merges.get(column).merge(merged.get(column), next.get(column)));
            }
        }
        return merged;
    }

    private void advance() {
        next = rows.hasNext() ? valuesOf(rows.next()) : null;
    }

    private List<@Nullable Object> valuesOf(Row row) {
        var values = new ArrayList<@Nullable Object>(row.values().size() + 1);
        for (Row.Value value : row.values()) {
            boolean countsRows = !merges.isEmpty() && merges.get(values.size()) == OutputMergeRule.NONZERO_ROWS;
            values.add(countsRows && value.shown() instanceof Long count ? (Object) Math.min(count, 1) : value.shown());
        }
        values.add(place++);
        if (hasBounds) {
            PartBoundsColumns.addValues(row, values);
        }
        return values;
    }

    private boolean canMerge(List<@Nullable Object> one, List<@Nullable Object> other) {
        for (int column = 0; column < merges.size(); column++) {
            OutputMergeRule merge = merges.get(column);
            if (!merge.appliesToRows()
                    || (merge == OutputMergeRule.KEY && !Objects.equals(one.get(column), other.get(column)))) {
                return false;
            }
        }
        return !merges.isEmpty();
    }
}
