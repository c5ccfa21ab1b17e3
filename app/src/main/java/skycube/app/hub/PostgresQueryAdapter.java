package skycube.app.hub;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import skycube.app.http.Problem;
import skycube.app.security.AuditLog;
import skycube.app.security.TokenGrant;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SpillChecks;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.SiteShares;
import skycube.outer.OneTimeQuestion;
import skycube.outer.OneTimeSqlRunner;
import skycube.outer.UnansweredException;
import skycube.postgres.QueryBackend;
import skycube.postgres.catalog.Relation;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.SqlState;
import skycube.sql.Row;
import skycube.sql.SqlException;

/** A hub's one-time SQL, as the PostgreSQL port asks it. A question there has no {@code from} and {@code to}, so its WHERE gives its span. */
record PostgresQueryAdapter(OuterSqlComponents sql, TokenGrant grant, AuditLog audit) implements QueryBackend {
    private static final int MAX_NAMED_SITES = 20;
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
                shortfall(answer),
                tolerance -> isTolerated(typed, sql.hubCaller().hub().siteShares(), tolerance),
                remark(answer));
    }

    @Override
    public double tolerance() {
        return grant.tolerateMissing();
    }

    /** Each read of the records goes by its own sites, since one that lacks all of them must not pass beside a larger one. */
    static boolean isTolerated(OneTimeSqlRunner.TypedAnswer typed, SiteShares shares, double tolerance) {
        return typed.answer().exact()
                && Stream.concat(Stream.of(typed.answer()), typed.parts().stream())
                        .allMatch(read -> shares.tolerates(tolerance, read.missing(), read.siteNames()));
    }

    static Optional<String> shortfall(skycube.hub.model.Answer answer) {
        Stream<String> missing = answer.missing().stream()
                .map(site -> answer.missingBecause().get(site) instanceof Enum<?> why
                        ? site + " (" + why.name().toLowerCase(Locale.ROOT) + ")"
                        : site);
        return Stream.of(
                        naming("the answer lacks all or some of the records of ", missing),
                        Optional.of("the answer is not exact yet, so its values are estimates and its rows may change")
                                .filter(_ -> !answer.exact()))
                .flatMap(Optional::stream)
                .reduce((one, other) -> one + "; " + other);
    }

    /** These hold for finals too, and asking again may never change them. So they are no reason for an error. */
    static Optional<String> remark(skycube.hub.model.Answer answer) {
        return Stream.of(
                        naming("an operator has written off ", answer.writtenOff().stream()),
                        naming(
                                "an added column is null in the earlier of the records of ",
                                answer.sites().stream()
                                        .filter(site -> site.keptFrom()
                                                .isAnyAfter(answer.window().start()))
                                        .map(site -> site.site())),
                        naming(
                                "records may have been lost at ",
                                answer.sites().stream()
                                        .filter(site -> site.dataLoss())
                                        .map(site -> site.site())),
                        naming(
                                "a silent producer's records may be lacking at ",
                                answer.sites().stream()
                                        .filter(site -> site.silentProducers() > 0)
                                        .map(site -> site.site())))
                .flatMap(Optional::stream)
                .reduce((one, other) -> one + "; " + other);
    }

    private static Optional<String> naming(String lead, Stream<String> sites) {
        List<String> all = sites.toList();
        String rest = all.size() > MAX_NAMED_SITES ? " and " + (all.size() - MAX_NAMED_SITES) + " more" : "";
        return all.isEmpty()
                ? Optional.empty()
                : Optional.of(all.stream().limit(MAX_NAMED_SITES).collect(joining(", ", lead, rest)));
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
