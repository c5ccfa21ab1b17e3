package skycube.postgres;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import skycube.duckdb.TypedColumn;
import skycube.postgres.catalog.Relation;

/** Answers each question with its own text. One that holds the word "many" gets a million rows of it, which pass for 40 MB. */
final class EchoDatabase implements QueryBackend {
    private static final List<TypedColumn> COLUMNS = List.of(new TypedColumn("question", "VARCHAR"));

    @Override
    public List<Relation> relations() {
        return List.of(new Relation(Relation.PUBLIC, "requests", COLUMNS));
    }

    @Override
    public List<TypedColumn> describe(String sql, BooleanSupplier isCancelled) {
        return COLUMNS;
    }

    @Override
    public Answer answer(String sql, long timeoutMillis, BooleanSupplier isCancelled) {
        int rows = sql.contains("many") ? 1_000_000 : 1;
        return new Answer(
                COLUMNS,
                Collections.nCopies(rows, List.of(sql)),
                40L * rows,
                Optional.empty(),
                _ -> true,
                Optional.empty());
    }
}
