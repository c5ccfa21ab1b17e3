package skycube.postgres;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.DuckDbSessions;
import skycube.postgres.protocol.PgType;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.ReplyWriter;
import skycube.postgres.protocol.ReplyWriter.Signal;
import skycube.postgres.protocol.Request;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.InlinedParameters;
import skycube.postgres.text.ParameterFiller;
import skycube.postgres.text.Statement;

/** Serves a client that has logged in, one message after another. After an error in an extended query, it skips all until the next Sync. */
final class Session implements AutoCloseable {
    private static final int MAX_PORTALS = 16;

    private final PreparedStatements prepared = new PreparedStatements();
    private final Map<String, Portal> portals = new HashMap<>();
    private final Connection connection;
    private final ReplyWriter out;
    private final Settings settings;
    private final SessionCommands commands;
    private final StatementRunner runner;
    private final ResultBudget budget;
    private boolean isSkipping;
    /** A message that was read ahead of its turn. */
    private @Nullable Request upcoming;

    /** @param database it refuses once the client's token no longer holds */
    Session(
            Connection connection,
            Settings settings,
            Supplier<QueryBackend> database,
            DuckDbSessions catalogPool,
            ResultBudget budget) {
        this.connection = connection;
        this.out = connection.out();
        this.settings = settings;
        this.commands = new SessionCommands(settings, prepared);
        this.runner = new StatementRunner(database, catalogPool, settings, commands, connection);
        this.budget = budget;
    }

    /** Returns when the client says goodbye. A {@link PostgresError} from here ends the connection. */
    void serve() throws IOException, InterruptedException {
        for (String name : Settings.REPORTED) {
            out.parameterStatus(name, settings.get(name));
        }
        ready();
        for (Request request = next(); !(request instanceof Request.Terminate); request = next()) {
            if (!isSkipping || request instanceof Request.Sync) {
                serve(request);
            }
        }
    }

    @Override
    public void close() {
        portals.values().forEach(Portal::close);
        portals.clear();
    }

    private Request next() throws IOException {
        Request request = upcoming != null ? upcoming : connection.next();
        upcoming = null;
        return request;
    }

    private void serve(Request request) throws IOException, InterruptedException {
        try (var _ = budget.reserve(memoryBytesOf(request))) {
            handle(request);
        } catch (PostgresError e) {
            if (e.state() == SqlState.INVALID_AUTHORIZATION) {
                throw e;
            }
            out.error(e, false);
            isSkipping = true;
        }
        if (request instanceof Request.Sync
                || request instanceof Request.Query
                || (request instanceof Request.Unusable unusable && unusable.isQuery())) {
            ready();
        }
    }

    private long memoryBytesOf(Request request) {
        return switch (request) {
            case Request.Query(String sql) -> StatementMemory.bytesOf(sql, List.of());
            case Request.Parse parse -> StatementMemory.bytesOf(parse.sql(), List.of());
            case Request.Bind bind ->
                StatementMemory.bytesOf(prepared.get(bind.statement()).sql(), bind.values());
            case Request.Describe(boolean isPortal, String name)
            when !isPortal -> StatementMemory.bytesOf(prepared.get(name).sql(), List.of());
            case Request.Describe _,
                    Request.Execute _,
                    Request.Close _,
                    Request.Flush _,
                    Request.Sync _,
                    Request.Terminate _,
                    Request.Unusable _ -> 0;
        };
    }

    private void handle(Request request) throws IOException, InterruptedException {
        switch (request) {
            case Request.Query(String sql) -> query(sql);
            case Request.Parse parse -> {
                prepared.add(parse);
                out.signal(Signal.PARSE_COMPLETE);
            }
            case Request.Bind bind -> bind(bind);
            case Request.Describe(boolean isPortal, String name)
            when isPortal -> portal(name).describe(out);
            case Request.Describe(var _, String name) -> describe(name);
            case Request.Execute(String name, int maxRows) -> portal(name).execute(maxRows, out);
            case Request.Close close -> close(close);
            case Request.Flush _ -> out.flush();
            case Request.Unusable(var _, PostgresError error) -> throw error;
            case Request.Sync _, Request.Terminate _ -> {}
        }
    }

    private void query(String sql) throws IOException, InterruptedException {
        List<Statement> statements = Statement.allIn(sql);
        for (Statement statement : statements.isEmpty() ? List.of(Statement.EMPTY) : statements) {
            try (var portal = new Portal(withExactNumbers(statement), Request.Formats.TEXT, null, runner, budget)) {
                if (StatementRunner.givesRows(statement)) {
                    portal.describe(out);
                }
                portal.execute(0, out);
            }
        }
    }

    private Statement withExactNumbers(Statement statement) throws InterruptedException {
        if (statement.parameterCount() > 0 || !StatementRunner.givesRows(statement)) {
            return statement;
        }
        var inlined = InlinedParameters.of(statement);
        return runner.fill(inlined.statement(), inlined);
    }

    private void bind(Request.Bind bind) throws IOException, InterruptedException {
        if (bind.portal().isEmpty()) {
            closePortal("");
        }
        if (portals.containsKey(bind.portal())) {
            throw SqlState.DUPLICATE_CURSOR.error("the portal " + bind.portal() + " is open already");
        }
        if (portals.size() >= MAX_PORTALS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error(
                    "a session may have " + MAX_PORTALS + " portals open; close some, or commit");
        }
        PreparedStatements.Prepared statement = prepared.get(bind.statement());
        ParameterFiller.Values values = statement.valuesOf(bind);
        Statement filled = runner.fill(statement.statement(), values);
        if (statement.described == null && !bind.statement().isEmpty() && statement.mayMislead(bind)) {
            fixColumns(statement, Optional.of(values));
        }
        portals.put(bind.portal(), new Portal(filled, bind.results(), statement, runner, budget));
        out.signal(Signal.BIND_COMPLETE);
    }

    /** A client awaits no reply before its Sync or Flush, so the next message can be read first. Most drivers send the values in it. */
    private void describe(String name) throws IOException, InterruptedException {
        PreparedStatements.Prepared statement = prepared.get(name);
        upcoming = connection.next();
        if (upcoming instanceof Request.Bind bind && bind.statement().equals(name)) {
            try (var _ = budget.reserve(memoryBytesOf(bind) - StatementMemory.bytesOf(statement.sql(), List.of()))) {
                fixColumns(statement, Optional.of(statement.valuesOf(bind)));
            }
        } else {
            fixColumns(statement, Optional.empty());
        }
        out.parameterTypes(statement.types().stream()
                .map(oid -> oid == 0 ? PgType.TEXT.oid() : oid)
                .toList());
        if (statement.described == null) {
            out.signal(Signal.NO_DATA);
        } else {
            out.rowDescription(statement.described, Request.Formats.TEXT);
        }
    }

    /** Chooses columns that hold for all runs of the statement. */
    private void fixColumns(PreparedStatements.Prepared statement, Optional<ParameterFiller.Values> given)
            throws InterruptedException {
        statement.described = StatementRunner.givesRows(statement.statement())
                ? new StatementDescriber(runner, statement, given).fields()
                : null;
    }

    private void close(Request.Close close) throws IOException {
        if (close.isPortal()) {
            closePortal(close.name());
        } else {
            prepared.remove(close.name());
        }
        out.signal(Signal.CLOSE_COMPLETE);
    }

    private void closePortal(String name) {
        if (portals.remove(name) instanceof Portal portal) {
            portal.close();
        }
    }

    private Portal portal(String name) {
        if (portals.get(name) instanceof Portal portal) {
            return portal;
        }
        throw SqlState.INVALID_CURSOR_NAME.error("there is no portal \"" + name + "\"; one ends with its transaction");
    }

    /** Outside a transaction, all that came since the last time counts as one. */
    private void ready() throws IOException {
        if (!commands.isInTransaction()) {
            close();
            settings.endTransaction();
        }
        isSkipping = false;
        out.ready(commands.isInTransaction());
    }
}
