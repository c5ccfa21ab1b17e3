package skycube.outer.cut;

import static skycube.outer.tree.Trees.find;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.duckdb.TypedColumn;

/** The tables that a query may read besides the records. */
public interface TableCatalog {
    TableCatalog EMPTY = _ -> Optional.empty();

    /** A table that the outer SQL may read. */
    interface Entry {
        List<TypedColumn> columns();

        /**
         * The rows, in an order that is the same at both hubs, with the values that {@link Table} takes.
         *
         * @param from the question's own, if it gave one. Likewise {@code to}
         */
        Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to);

        /** See {@link Table#version}. */
        default Optional<String> version() {
            return Optional.empty();
        }

        /** Whether no two rows have the same value in that column. A join on it then repeats no record. */
        default boolean isUnique(String column) {
            return false;
        }
    }

    /** @param name as the query has it. SQL ignores its case */
    Optional<Entry> find(TableName name);

    default TableCatalog or(TableCatalog other) {
        return name -> find(name).or(() -> other.find(name));
    }
}
