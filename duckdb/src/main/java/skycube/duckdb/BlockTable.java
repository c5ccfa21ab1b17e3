package skycube.duckdb;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import skycube.cube.columns.ColumnBlock;

/**
 * A table that is never loaded. The child asks for its blocks while it scans them, so it may be larger than any memory.
 *
 * @param rows about how many it has, for DuckDB's choice of joins
 * @param scan it gives the same rows each time, with the columns at those places. Their values are those of a {@link Table}. The session's
 *     thread calls it during a query, and what it throws ends the session
 */
public record BlockTable(
        String schema,
        String name,
        List<TypedColumn> columns,
        long rows,
        Function<List<Integer>, Iterator<ColumnBlock>> scan) {}
