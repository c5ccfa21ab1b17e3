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
import skycube.hub.model.DefinitionPeriod;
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
    private final List<DefinitionPeriod> periods;

    /** One for each period. */
    private final List<AnswersLayout> layouts;

    private final HistoryLayout layout;

    /** @param periods those of one query, the oldest first */
    public AnswersTable(HubThreadCaller hub, StandingAnswerService standing, List<DefinitionPeriod> periods) {
        this.hub = hub;
        this.standing = standing;
        this.periods = periods;
        layouts = periods.stream()
                .map(period ->
                        new AnswersLayout(standing.cutOf(period.definition()).columns()))
                .toList();
        layout = new HistoryLayout(layouts);
    }

    /** A query's name may have capitals, which SQL ignores unless that leaves two to choose from. */
    public static TableCatalog catalog(HubThreadCaller hub, StandingAnswerService standing, ReaderScope scope) {
        return name -> !name.schema().equalsIgnoreCase(SCHEMA)
                ? Optional.empty()
                : hub.ask((it, _) -> it.definition(name.name()).or(() -> onlyOneCalled(name.name(), it.definitions())))
                        .filter(scope::includes)
                        .or(() -> noQueryCalled(name.name(), scope))
                        .map(query -> hub.ask((it, _) -> it.historyOf(query)).periods())
                        .filter(periods -> !periods.isEmpty())
                        .map(periods -> new AnswersTable(hub, standing, periods));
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
        List<Long> lengths = periods.stream()
                .map(period -> period.definition().windows().length())
                .distinct()
                .toList();
        return lengths.size() == 1
                ? Map.of("window_start", 0L, "window_end", lengths.getFirst())
                : Map.of("window_start", 0L);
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
        long fleetMillis = hub.ask(Hub::finalsKeptMillis);
        long time = hub.ask(Hub::time);
        long end = to.orElse(Long.MAX_VALUE);
        var whole = new HistoryScan(use.name(), columns(), end <= time);
        try {
            for (int place = 0; place < periods.size(); place++) {
                DefinitionPeriod period = periods.get(place);
                WindowSeries windows = from.isPresent()
                        ? period.definition().windows().startingFrom(from.getAsLong())
                        : keptWindows(period, fleetMillis, time);
                if (windows.first() < Math.min(end, period.until())) {
                    AnswersLayout own = layouts.get(place);
                    var scan = new AnswersScan(
                            hub,
                            standing,
                            period.definition(),
                            own,
                            use.withKeyFilter(layout.filterFor(own, use.keyFilter())));
                    whole.add(scan, layout.placesIn(own));
                    scan.find(windows, end, period.until(), time);
                }
            }
        } catch (InterruptedException | RuntimeException e) {
            whole.close();
            throw e;
        }
        return whole;
    }

    private static WindowSeries keptWindows(DefinitionPeriod period, long fleetMillis, long time) {
        long keptMillis = period.keep(fleetMillis).orElse(fleetMillis);
        QueryDefinition query = period.definition();
        return query.windows()
                .endingAfter(Math.max(
                        period.expiredBeforeEdits(fleetMillis),
                        query.createdAt() + keptMillis > time ? 0 : time - keptMillis));
    }
}
