package skycube.postgres;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;
import skycube.duckdb.TypedColumn;
import skycube.postgres.catalog.Relation;
import skycube.postgres.protocol.PostgresError;

/** What one client may ask. Its methods refuse with a {@link PostgresError}, and are safe for any thread. */
public interface QueryBackend {
    interface Login {
        /** Empty unless the token may ask questions. It is called again and again, so that a revoked token ends its sessions. */
        Optional<Access> open(String token);
    }

    /** @param owner the sessions of one owner have one share of the port's limits */
    record Access(String owner, QueryBackend backend) {}

    /**
     * @param rows they are read once. Their values are those of a {@link skycube.duckdb.ResultTable}
     * @param memoryBytes about what it costs to keep the rows until the client has read them
     * @param shortfall why the rows are not the whole truth, if they are not
     * @param isTolerated says whether a session with that {@code skycube.tolerate_missing} takes them all the same
     * @param remark what else the client should know of them
     */
    record Answer(
            List<TypedColumn> columns,
            Iterable<? extends List<?>> rows,
            long memoryBytes,
            Optional<String> shortfall,
            DoublePredicate isTolerated,
            Optional<String> remark) {}

    /** What {@code skycube.tolerate_missing} is until the client sets it. */
    default double tolerance() {
        return 0;
    }

    List<Relation> relations();

    /** The columns of the tables that have that name, in any schema. */
    default List<TypedColumn> columnsOf(String name) {
        return Relation.columnsOf(name, relations());
    }

    /** The columns that a question would have. No site is asked. */
    List<TypedColumn> describe(String sql, BooleanSupplier isCancelled) throws InterruptedException;

    /** @param timeoutMillis how long the sites may take */
    Answer answer(String sql, long timeoutMillis, BooleanSupplier isCancelled) throws InterruptedException;
}
