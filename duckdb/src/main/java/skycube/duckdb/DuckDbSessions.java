package skycube.duckdb;

import java.util.function.BooleanSupplier;

/** Opens sessions in the children of a {@link DuckDbPool}. */
public interface DuckDbSessions {
    /**
     * @param timeoutMillis how long to wait for a child, and then how long the session may last
     * @param isAbandoned another thread tests it, and kills the child once it holds
     * @throws DuckDbException if no child is to be had
     */
    DuckDbSession open(long timeoutMillis, BooleanSupplier isAbandoned) throws InterruptedException;
}
