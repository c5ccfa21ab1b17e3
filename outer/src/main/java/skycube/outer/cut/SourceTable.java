package skycube.outer.cut;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.duckdb.TypedColumn;

/**
 * {@code answers.NAME}, as a standing query sees it while it is cut. The query that has those answers is its <em>source</em>.
 *
 * @param query the source's id
 * @param layout the table's columns. The first two are the start and the end of a row's window
 * @param hasUpperLimit whether more records can make one of the source's rows vanish
 * @param seenMillis how far back from {@code now()} the reader sees it
 * @param horizon it is present if windows within that reach have expired, as before an edit made {@code keep} longer
 */
public record SourceTable(
        long query,
        List<SourceColumn> layout,
        RowLocations locations,
        boolean hasUpperLimit,
        long seenMillis,
        Optional<Horizon> horizon,
        DerivedCut.Anchor anchor)
        implements TableCatalog.Entry {
    /** The reader's windows that end at {@code since} or later see none of the source's that ended by {@code lastGoneEnd}. */
    public record Horizon(long lastGoneEnd, long since) {}

    @Override
    public List<TypedColumn> columns() {
        return layout.stream()
                .map(column -> new TypedColumn(column.name(), column.type()))
                .toList();
    }

    @Override
    public Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to) {
        throw new UnsupportedOperationException("its rows differ for each of the reader's windows");
    }

    public SourceTable withLayout(List<SourceColumn> other) {
        return new SourceTable(query, other, locations, hasUpperLimit, seenMillis, horizon, anchor);
    }
}
