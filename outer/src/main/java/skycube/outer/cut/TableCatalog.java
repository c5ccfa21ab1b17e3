package skycube.outer.cut;

import static skycube.outer.tree.Trees.find;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;

/** The tables that a query may read besides the records. */
public interface TableCatalog {

    /** @param place by which a {@code KeyFilter} names it */
    record KeyColumn(int place, String type) {}

    /** A table that the outer SQL may read. */
    interface Entry {
        List<TypedColumn> columns();

        /**
         * The rows, in an order that is the same at both hubs, with the values that {@link Table} takes.
         *
         * @param from no row with an earlier time is needed, by the question's span and its WHERE. Likewise none from {@code to} on
         */
        Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to);

        /** The columns that follow from a row's time, each with the milliseconds by which it is later. */
        default Map<String, Long> timeColumns() {
            return Map.of();
        }

        /** The columns that are the same in all rows of one time. */
        default Set<String> columnsOfTime() {
            return timeColumns().keySet();
        }

        /** By their names in lower case, the columns by which it can skip rows. */
        default Map<String, KeyColumn> keyColumns() {
            return Map.of();
        }

        /** Once its rows have been read: false if more time alone can change them. */
        default boolean isFinal() {
            return true;
        }

        default Table asTable(TableName name, OptionalLong from, OptionalLong to) {
            return new Table(name.schema(), name.name(), columns(), rows(from, to), version());
        }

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

    static TableCatalog of(Map<TableName, Entry> tables) {
        return wanted -> tables.entrySet().stream()
                .filter(table -> table.getKey().toString().equalsIgnoreCase(wanted.toString()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    default TableCatalog or(TableCatalog other) {
        return name -> find(name).or(() -> other.find(name));
    }
}
