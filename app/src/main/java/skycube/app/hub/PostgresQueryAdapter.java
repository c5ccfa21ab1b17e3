package skycube.app.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.StreamSupport;
import skycube.app.http.Problem;
import skycube.app.security.AuditLog;
import skycube.app.security.TokenGrant;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SpillChecks;
import skycube.duckdb.TypedColumn;
import skycube.outer.OneTimeQuestion;
import skycube.outer.OneTimeSqlRunner;
import skycube.outer.UnansweredException;
import skycube.outer.cut.SiteScope;
import skycube.postgres.QueryBackend;
import skycube.postgres.catalog.Relation;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.SqlState;
import skycube.sql.Row;
import skycube.sql.SqlException;
import skycube.wire.Fleet;

/** A hub's one-time SQL, as the PostgreSQL port asks it. A question there has no {@code from} and {@code to}, so its WHERE gives its span. */
record PostgresQueryAdapter(OuterSqlComponents sql, TokenGrant grant, AuditLog audit) implements QueryBackend {

    private static final int ROWS_PER_SPILL_CHECK = 256;

    private interface Work<T> {
        T run() throws InterruptedException;
    }

    @Override
    public List<Relation> relations() {
        String records = sql.schema().table();
        var relations = new ArrayList<>(List.of(new Relation(Relation.PUBLIC, records, columnsOf(records))));
        try {
            sql.tables(grant.scope())
                    .forEach((name, columns) -> relations.add(new Relation(
                            name.schema().isEmpty() ? Relation.PUBLIC : name.writtenSchema(), name.name(), columns)));
            return relations;
        } catch (Problem e) {
            throw refusal(e);
        }
    }

    /** Most statements read only the records, and so need not have the hub list its queries. */
    @Override
    public List<TypedColumn> columnsOf(String name) {
        Schema schema = sql.schema();
        return name.equalsIgnoreCase(schema.table())
                ? schema.columnsWithTimes().stream()
                        .map(PostgresQueryAdapter::typed)
                        .toList()
                : QueryBackend.super.columnsOf(name);
    }

    @Override
    public List<TypedColumn> describe(String text, BooleanSupplier isCancelled) throws InterruptedException {
        return refusing(() -> sql.oneTime(grant.scope())
                .describe(question(text, 0), isCancelled)
                .typedColumns());
    }

    @Override
    public Answer answer(String text, long timeoutMillis, BooleanSupplier isCancelled) throws InterruptedException {
        audit.accept(new AuditLog.Entry(grant.name(), "postgres", "SQL", text, 0));
        OneTimeSqlRunner.TypedAnswer typed =
                refusing(() -> sql.answer(question(text, timeoutMillis), grant.scope(), isCancelled));
        var answer = typed.answer();
        PostgresCoverage coverage = coverageOf(typed, text, isCancelled);
        Iterable<Row> rows = answer.rows()::iterator;
        Iterable<List<?>> values = () -> StreamSupport.stream(rows.spliterator(), false)
                .<List<?>>map(row -> row.values().stream().map(Row.Value::shown).toList())
                .gather(Gatherers.windowFixed(ROWS_PER_SPILL_CHECK))
                .flatMap(some -> {
                    SpillChecks.beforeOutput();
                    return some.stream();
                })
                .iterator();
        SpillChecks.beforeOutput(); // An answer without rows may rest on the spill too.
        return new Answer(
                typed.columns(),
                values,
                answer.rows().memoryBytes(),
                coverage.shortfall(),
                tolerance -> coverage.isTolerated(sql.hubCaller().hub().siteShares(), tolerance),
                coverage.remark());
    }

    @Override
    public double tolerance() {
        return grant.tolerateMissing();
    }

    /** Which sites can be in the rows is worked out only if one is lacking. */
    private PostgresCoverage coverageOf(OneTimeSqlRunner.TypedAnswer typed, String text, BooleanSupplier isCancelled)
            throws InterruptedException {
        Fleet fleet = sql.hubCaller().hub().fleet();
        SiteScope scope = PostgresCoverage.lackingIn(typed).isEmpty()
                ? SiteScope.ALL
                : refusing(() -> sql.oneTime(grant.scope()).siteScopeOf(text, typed, fleet.places(), isCancelled));
        return new PostgresCoverage(typed, scope, fleet.sites());
    }

    private static OneTimeQuestion question(String text, long timeoutMillis) {
        return new OneTimeQuestion(text, OptionalLong.empty(), OptionalLong.empty(), timeoutMillis, false, true);
    }

    private static TypedColumn typed(Column column) {
        return new TypedColumn(column.name(), column.sqlType());
    }

    private static <T> T refusing(Work<T> work) throws InterruptedException {
        try {
            return work.run();
        } catch (SqlException e) {
            throw refusal(Problem.of(e));
        } catch (UnansweredException e) {
            throw refusal(Problem.of(e));
        } catch (Problem e) {
            throw refusal(e);
        }
    }

    private static PostgresError refusal(Problem problem) {
        SqlState state = switch (problem.status()) {
            case 404 -> SqlState.UNDEFINED_OBJECT;
            case 410 -> SqlState.SNAPSHOT_TOO_OLD;
            case 422 -> SqlState.PROGRAM_LIMIT_EXCEEDED;
            case 429, 503 -> SqlState.INSUFFICIENT_RESOURCES;
            default -> SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION;
        };
        return state.error(String.valueOf(problem.getMessage()));
    }
}
