package skycube.outer;

import skycube.duckdb.DuckDbSession;
import skycube.outer.cut.TableCatalog;

/** A table whose rows are those of the answers for some windows. What these lack, an answer that reads them lacks too. */
public interface WindowTable extends TableCatalog.Entry {
    /**
     * The coverage of those windows that have been read and pass the condition, whether they have rows or not.
     *
     * @param condition SQL over the {@link #columnsOfTime}
     */
    WindowCoverageSum coverageWhere(String condition, DuckDbSession session);
}
