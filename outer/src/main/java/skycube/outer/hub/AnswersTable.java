package skycube.outer.hub;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.WindowSeries;
import skycube.duckdb.TypedColumn;
import skycube.hub.Hub;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.WindowTable;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.TableCatalog;
import skycube.wire.QueryDefinition;

/** A standing query's answers as the table {@code answers.NAME}, for one question. It reads only what the hub has. */
public final class AnswersTable implements WindowTable {
    public static final String SCHEMA = "answers";

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final QueryDefinition query;
    private final AnswersLayout layout;

    public AnswersTable(HubThreadCaller hub, StandingAnswerService standing, QueryDefinition query) {
        this.hub = hub;
        this.standing = standing;
        this.query = query;
        layout = new AnswersLayout(standing.cutOf(query).columns());
    }

    /** A query's name may have capitals, which SQL ignores unless that leaves two to choose from. */
    public static TableCatalog catalog(HubThreadCaller hub, StandingAnswerService standing, ReaderScope scope) {
        return name -> !name.schema().equalsIgnoreCase(SCHEMA)
                ? Optional.empty()
                : hub.ask((it, _) -> it.definition(name.name()).or(() -> onlyOneCalled(name.name(), it.definitions())))
                        .filter(scope::includes)
                        .or(() -> noQueryCalled(name.name(), scope))
                        .map(query -> new AnswersTable(hub, standing, query));
    }

    /** To a reader with a condition, another's query is not found, just as by every other route. */
    private static Optional<QueryDefinition> noQueryCalled(String name, ReaderScope scope) {
        if (scope.isLimited()) {
            throw new UnansweredException(
                    UnansweredException.Reason.NOT_FOUND, "there is no query named \"" + name + "\"");
        }
        return Optional.empty();
    }

    private static Optional<QueryDefinition> onlyOneCalled(String name, Map<String, QueryDefinition> queries) {
        List<String> alike =
                queries.keySet().stream().filter(name::equalsIgnoreCase).toList();
        return alike.size() == 1 ? Optional.ofNullable(queries.get(alike.getFirst())) : Optional.empty();
    }

    @Override
    public List<TypedColumn> columns() {
        return layout.columns();
    }

    @Override
    public Map<String, Long> timeColumns() {
        return Map.of("window_start", 0L, "window_end", query.windows().length());
    }

    @Override
    public Set<String> columnsOfTime() {
        return AnswersLayout.OF_THE_WINDOW.stream().map(TypedColumn::name).collect(Collectors.toSet());
    }

    @Override
    public Map<String, TableCatalog.KeyColumn> keyColumns() {
        return layout.keys();
    }

    /** A window that has expired or cannot be had is an error, since a sum would silently lack it. Without {@code from}, the table begins after the expired ones. */
    @Override
    public Scan scan(QueryCutter.TableUse use, OptionalLong from, OptionalLong to) throws InterruptedException {
        long keptMillis = query.options().keepMillis().orElseGet(() -> hub.ask(Hub::finalsKeptMillis));
        long time = hub.ask(Hub::time);
        WindowSeries all = query.windows();
        WindowSeries windows = from.isPresent()
                ? all.startingFrom(from.getAsLong())
                : query.createdAt() + keptMillis > time ? all : all.endingAfter(time - keptMillis);
        var scan = new AnswersScan(hub, standing, query, layout, use);
        try {
            scan.find(windows, to.orElse(Long.MAX_VALUE), time);
        } catch (InterruptedException | RuntimeException e) {
            scan.close();
            throw e;
        }
        return scan;
    }
}
