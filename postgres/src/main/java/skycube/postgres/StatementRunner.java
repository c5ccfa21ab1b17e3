package skycube.postgres;

import static skycube.postgres.protocol.SqlState.QUERY_CANCELED;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSessions;
import skycube.duckdb.ResultTable;
import skycube.duckdb.TypedColumn;
import skycube.postgres.catalog.CatalogQuery;
import skycube.postgres.catalog.Relation;
import skycube.postgres.dialect.QueryTranslator;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.ParameterFiller;
import skycube.postgres.text.Statement;

/** Hands each statement to whoever answers it: the session itself, the catalog, or the database. */
record StatementRunner(
        Supplier<QueryBackend> database,
        DuckDbSessions catalogPool,
        Settings settings,
        SessionCommands commands,
        Connection connection) {
    private static final long CATALOG_MILLIS = 10_000;

    /** They get an error of their own. The database refuses whatever else is no SELECT. */
    private static final Set<String> WRITES = Set.of(
            "insert", "update", "delete", "merge", "truncate", "create", "alter", "drop", "copy", "grant", "revoke");

    private interface Work<T> {
        T run(BooleanSupplier isCancelled) throws InterruptedException;
    }

    static boolean givesRows(Statement statement) {
        return !statement.tokens().isEmpty() && !SessionCommands.isCommand(statement);
    }

    /** The catalog has no fractions or times, so one in a statement about it is a text. */
    Statement fill(Statement statement, ParameterFiller.Values values) throws InterruptedException {
        var resolver = new ParameterTypeResolver(statement, values);
        Statement quoted = resolver.withQuotes();
        if (!resolver.hasDoubts()
                || !givesRows(statement)
                || CatalogQuery.of(quoted).isPresent()) {
            return quoted;
        }
        return cancellable(isCancelled -> {
            List<Relation> relations = database.get().relations();
            try (var session = catalogPool.open(CATALOG_MILLIS, isCancelled)) {
                return resolver.resolved(session, relations);
            }
        });
    }

    StatementResult run(Statement statement) throws InterruptedException {
        if (!givesRows(statement)) {
            return statement.tokens().isEmpty() ? new StatementResult.Done("") : commands.run(statement);
        }
        return cancellable(isCancelled -> {
            Optional<StatementResult.Rows> own = withoutDatabase(statement, isCancelled);
            return own.isPresent() ? own.get() : ask(statement, isCancelled);
        });
    }

    /** @param statement one that {@link #givesRows} */
    List<Field> describe(Statement statement) throws InterruptedException {
        return cancellable(isCancelled -> {
            Optional<StatementResult.Rows> own = withoutDatabase(statement, isCancelled);
            return own.isPresent()
                    ? own.get().fields()
                    : StatementResult.Rows.fieldsOf(database.get().describe(inDuckDb(statement), isCancelled));
        });
    }

    private Optional<StatementResult.Rows> withoutDatabase(Statement statement, BooleanSupplier isCancelled)
            throws InterruptedException {
        String verb = statement.at(0).value();
        if (WRITES.contains(verb)) {
            throw SqlState.READ_ONLY_TRANSACTION.error("this port only reads, so it takes no "
                    + verb.toUpperCase(Locale.ROOT) + "; use the HTTP API to change anything");
        }
        if (statement.parameterCount() > 0) {
            throw SqlState.UNDEFINED_PARAMETER.error("only a prepared statement can have parameters");
        }
        if (statement.has(0, "show")) {
            return Optional.of(commands.show(statement));
        }
        Optional<CatalogQuery> query = CatalogQuery.of(statement);
        return query.isPresent() ? Optional.of(ask(query.get(), isCancelled)) : Optional.empty();
    }

    private StatementResult.Rows ask(CatalogQuery query, BooleanSupplier isCancelled) throws InterruptedException {
        QueryBackend allowed = database.get();
        if (query.columnsIfEmpty().orElse(null) instanceof List<TypedColumn> columns) {
            return new StatementResult.Rows(columns, List.of(), 0);
        }
        try (var session = catalogPool.open(CATALOG_MILLIS, isCancelled)) {
            ResultTable result = query.run(session, allowed::relations, settings.all());
            return new StatementResult.Rows(query.columnsOf(result), result, result.memoryBytes());
        }
    }

    private StatementResult.Rows ask(Statement statement, BooleanSupplier isCancelled) throws InterruptedException {
        QueryBackend.Answer answer = database.get().answer(inDuckDb(statement), settings.timeoutMillis(), isCancelled);
        if (answer.shortfall().isPresent()
                && !settings.allowsPartialAnswers()
                && !answer.isTolerated().test(settings.tolerance())) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.error(
                    answer.shortfall().get()
                            + ". Ask again, wait longer with SET skycube.timeout, do without a share of the records with SET "
                            + Settings.TOLERANCE + ", or take all such answers with SET "
                            + Settings.PARTIAL + " = on");
        }
        return new StatementResult.Rows(
                StatementResult.Rows.fieldsOf(answer.columns()),
                answer.rows().iterator(),
                answer.memoryBytes(),
                Stream.concat(answer.shortfall().stream(), answer.remark().stream())
                        .reduce((one, other) -> one + ". " + other));
    }

    private String inDuckDb(Statement statement) {
        return QueryTranslator.toDuckDb(statement, name -> database.get().columnsOf(name));
    }

    /** Work that is cancelled may end in any way, also with a part of its answer. Whatever it gives is then dropped. */
    private <T> T cancellable(Work<T> work) throws InterruptedException {
        BooleanSupplier isCancelled = connection.beginWork(settings.statementMillis());
        try {
            T result = work.run(isCancelled);
            requireWanted(isCancelled);
            return result;
        } catch (PostgresError | DuckDbException e) {
            requireWanted(isCancelled);
            throw e instanceof DuckDbException failure ? explain(failure) : e;
        }
    }

    private static void requireWanted(BooleanSupplier isCancelled) {
        if (isCancelled.getAsBoolean()) {
            throw QUERY_CANCELED.error("the statement was cancelled, by the client or by its statement_timeout");
        }
    }

    private static PostgresError explain(DuckDbException failure) {
        SqlState state = switch (failure.kind()) {
            case INVALID -> SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION;
            case TOO_LARGE, TOO_SLOW -> SqlState.PROGRAM_LIMIT_EXCEEDED;
            case UNAVAILABLE -> SqlState.INSUFFICIENT_RESOURCES;
        };
        return state.error(String.valueOf(failure.getMessage()));
    }
}
