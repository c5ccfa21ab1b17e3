package skycube.postgres;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import skycube.duckdb.TypedColumn;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.PgType;

/** What a statement has given. */
sealed interface StatementResult {
    /** @param tag names what was done, and is empty for a statement without any text */
    record Done(String tag) implements StatementResult {}

    /** @param notice what the client is told before the first row */
    record Rows(List<Field> fields, Iterator<? extends List<?>> rows, long memoryBytes, Optional<String> notice)
            implements StatementResult {
        Rows(List<TypedColumn> columns, List<? extends List<?>> rows, long memoryBytes) {
            this(fieldsOf(columns), rows.iterator(), memoryBytes, Optional.empty());
        }

        Rows withoutNotice() {
            return new Rows(fields, rows, memoryBytes, Optional.empty());
        }

        static List<Field> fieldsOf(List<TypedColumn> columns) {
            return columns.stream()
                    .map(column -> new Field(column.name(), PgType.of(column.type())))
                    .toList();
        }
    }
}
