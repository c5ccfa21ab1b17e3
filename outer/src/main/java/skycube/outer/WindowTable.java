package skycube.outer;

import java.util.List;
import java.util.OptionalLong;
import skycube.duckdb.BlockTable;
import skycube.duckdb.DuckDbSession;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.SiteScope;
import skycube.outer.cut.TableCatalog;

/** A table whose rows are those of the answers for some windows. What these lack, an answer that reads them lacks too. */
public interface WindowTable extends TableCatalog.Entry {
    /** The windows that one question reads. */
    interface Scan extends AutoCloseable {
        BlockTable table() throws InterruptedException;

        /** How many rows the hub must look at for one pass. */
        long rowsToRead();

        /** @throws UnansweredException if the question asks for windows that have expired, in a way that only its SQL shows */
        default void requireNoneExpired(DuckDbSession session) {}

        /** False if more time alone can change the rows. */
        boolean isFinal();

        /** The coverage of the windows that pass the question's condition on time, whether they have rows or not. */
        WindowCoverageSum coverage(DuckDbSession session);

        @Override
        void close();
    }

    /** Finds the windows that start in that range. It needs no child for that. */
    Scan scan(QueryCutter.TableUse use, OptionalLong from, OptionalLong to, ScanLimit limit)
            throws InterruptedException;

    /** Which sites can be in its rows. It may wait for a child. */
    SiteScope siteScope() throws InterruptedException;

    @Override
    default Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to) {
        throw new UnsupportedOperationException("it may be larger than any memory, so it is scanned and never loaded");
    }
}
