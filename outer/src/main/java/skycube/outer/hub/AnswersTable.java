package skycube.outer.hub;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.cube.WindowSeries;
import skycube.duckdb.TypedColumn;
import skycube.hub.Hub;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryNames;
import skycube.hub.model.QueryTimeline;
import skycube.hub.model.Retention;
import skycube.hub.model.SlidingPanePolicy;
import skycube.outer.ReaderScope;
import skycube.outer.ScanLimit;
import skycube.outer.UnansweredException;
import skycube.outer.WindowTable;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.SiteScope;
import skycube.outer.cut.SourceColumn;
import skycube.outer.cut.SourceTable;
import skycube.outer.cut.TableCatalog;
import skycube.sql.SqlException;
import skycube.wire.Feature;
import skycube.wire.QueryDefinition;

/** A standing query's answers as the table {@code answers.NAME}, for one question. It reads only what the hub has. */
public final class AnswersTable implements WindowTable {
    public static final String SCHEMA = "answers";

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final QueryHistory history;
    private final List<DefinitionPeriod> periods;
    private final Function<QueryDefinition, Optional<SharedAnswerFilter>> filters;

    /** One for each period. */
    private final List<AnswersLayout> layouts;

    private final HistoryLayout layout;

    /**
     * @param periods those of that history which may be read, the oldest first
     * @param filters gives none for a definition whose rows the reader sees whole
     */
    AnswersTable(
            HubThreadCaller hub,
            StandingAnswerService standing,
            QueryHistory history,
            List<DefinitionPeriod> periods,
            Function<QueryDefinition, Optional<SharedAnswerFilter>> filters) {
        this.filters = filters;
        this.hub = hub;
        this.standing = standing;
        this.history = history;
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
                : called(name.name(), hub, hub.ask((it, _) -> new ReadableQueries(it, standing, scope)));
    }

    /** It is empty if the reader may read none of that query's windows. */
    public static Optional<TableCatalog.Entry> of(QueryDefinition query, HubThreadCaller hub, ReadableQueries reader) {
        QueryHistory history = reader.hub().historyOf(query);
        return Optional.of(reader.periodsOf(query, history))
                .filter(periods -> !periods.isEmpty())
                .map(periods -> new AnswersTable(hub, reader.standing(), history, periods, reader::filterFor));
    }

    private static Optional<TableCatalog.Entry> called(String name, HubThreadCaller hub, ReadableQueries reader) {
        List<QueryDefinition> alike = QueryNames.spellingsOf(name, reader.hub().definitions()).stream()
                .flatMap(spelling -> reader.find(spelling).stream())
                .toList();
        return meantBy(name, alike, reader.scope())
                .or(() -> noQueryCalled(name, reader.scope()))
                .flatMap(query -> of(query, hub, reader));
    }

    /** To a reader with a condition, another's query is not found, just as by every other route. */
    private static Optional<QueryDefinition> noQueryCalled(String name, ReaderScope scope) {
        if (scope.isLimited()) {
            throw new UnansweredException(
                    UnansweredException.Reason.NOT_FOUND, "there is no query named \"" + name + "\"");
        }
        return Optional.empty();
    }

    /**
     * Names that differ only in capitals are refused, but an earlier release may have added them, or two hubs at once. The exact spelling then decides,
     * unless it would give a customer's query to another reader in place of some other owner's.
     */
    static Optional<QueryDefinition> meantBy(String name, List<QueryDefinition> alike, ReaderScope scope) {
        if (alike.size() < 2) {
            return alike.stream().findAny();
        }
        return Optional.of(alike.stream()
                .filter(query -> query.name().equals(name))
                .filter(query -> query.owner().equals(scope.owner())
                        || !ReaderScope.hasCondition(query.owner())
                        || alike.stream().allMatch(other -> other.owner().equals(query.owner())))
                .findAny()
                .orElseThrow(() -> new UnansweredException(
                        UnansweredException.Reason.CONFLICT,
                        "answers.%s may mean any of the queries %s, since SQL ignores capitals; spell it as the one that is meant, or delete the others"
                                .formatted(
                                        name,
                                        alike.stream()
                                                .map(query -> query.name() + " of " + query.owner())
                                                .toList()))));
    }

    @Override
    public List<TypedColumn> columns() {
        return layout.columns();
    }

    @Override
    public SiteScope siteScope() throws InterruptedException {
        return standing.siteScopes().of(periods, hub.ask((it, _) -> it));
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

    /** A window that has expired or cannot be had is an error, since a sum would silently lack it. Without {@code from}, the table begins at the oldest that is kept. */
    @Override
    public Scan scan(QueryCutter.TableUse use, OptionalLong from, OptionalLong to, ScanLimit limit)
            throws InterruptedException {
        Retention retention = hub.ask(Hub::retention);
        QueryTimeline timeline = timelineBy(retention);
        long time = retention.time();
        long end = to.orElse(Long.MAX_VALUE);
        long start = from.orElse(
                timeline.oldestKept().map(QueryTimeline.Stretch::from).orElse(QueryDefinition.MAX_MILLIS));
        List<QueryTimeline.Stretch> passed =
                from.isPresent() ? List.of() : timeline.goneIn(Long.MIN_VALUE, Math.min(start, end));
        // The hub itself says whether a window of a definition that it still has is there.
        if (timeline.goneIn(start, end).stream()
                        .anyMatch(gone -> from.isEmpty() || gone.state() == QueryTimeline.State.CLEARED)
                || (!passed.isEmpty() && end <= start)) {
            throw new UnansweredException(
                    UnansweredException.Reason.EXPIRED,
                    "windows of " + use.name() + " in that time have expired. Those that end after "
                            + Instant.ofEpochMilli(timeline.lastGoneEnd()) + " are kept");
        }
        var whole = new HistoryScan(use, columns(), end <= time, passed);
        try {
            for (int place = 0; place < periods.size(); place++) {
                DefinitionPeriod period = periods.get(place);
                WindowSeries windows = period.definition().windows().startingFrom(start);
                if (windows.first() < Math.min(end, period.until())) {
                    AnswersLayout own = layouts.get(place);
                    var scan = new AnswersScan(
                            hub,
                            standing,
                            period.definition(),
                            own,
                            use.withKeyFilter(layout.filterFor(own, use.keyFilter())),
                            standing.scanMemory(),
                            new AnswersScan.Listener() {
                                @Override
                                public Answer asRead(Answer answer) {
                                    return answer.withMissing(answer.lackingAt(time));
                                }
                            },
                            filters.apply(period.definition()));
                    whole.add(scan, layout.placesIn(own));
                    scan.find(windows, end, period.until(), time, limit);
                }
            }
        } catch (InterruptedException | RuntimeException e) {
            whole.close();
            throw e;
        }
        return whole;
    }

    private QueryTimeline timelineBy(Retention retention) {
        return QueryTimeline.of(history, retention).within(periods);
    }

    /**
     * The table as a standing query sees it. It does not see the oldest sixteenth of what is kept, up to a day, so that those windows are still there
     * when a late site lets its own become final.
     */
    SourceTable asSource() {
        DefinitionPeriod period = periods.getLast();
        QueryDefinition query = period.definition();
        CompiledQuery compiled = standing.compile(query);
        List<SourceColumn> own = hub.ask((it, _) -> Feature.TOTALS_OF_READERS.isOnIn(it.fleet()))
                ? compiled.asSource()
                : AnswersLayout.asSource(compiled.cut(), compiled.plans(), Optional.empty());
        Retention retention = hub.ask(Hub::retention);
        long kept = retention.keptMillis(period);
        long seen = kept
                - Math.clamp(
                        kept / 16, Math.min(kept / 2, FinalAnswerStore.HOUR_MILLIS), 24 * FinalAnswerStore.HOUR_MILLIS);
        long lastGoneEnd = timelineBy(retention).lastGoneEnd();
        return new SourceTable(
                query.queryId(),
                IntStream.range(0, own.size())
                        .mapToObj(place -> new SourceColumn(
                                own.get(place).name(),
                                columns().get(place).type(),
                                own.get(place).role(),
                                own.get(place).valuePlace(),
                                own.get(place).trend()))
                        .toList(),
                standing.locationsOf(query),
                standing.hasUpperLimit(query),
                seen,
                Optional.of(new SourceTable.Horizon(lastGoneEnd, retention.time()))
                        .filter(_ -> lastGoneEnd > Math.max(0, retention.time() - seen)),
                compiled.derived()
                        .map(cut -> cut.sources().getFirst().anchor())
                        .orElseGet(() -> new DerivedCut.Anchor(
                                SlidingPanePolicy.planFor(
                                                query, compiled.plans().getFirst())
                                        .fingerprint(),
                                query.windows().length(),
                                query.windows().slide(),
                                query.options().keepMillis().orElse(0))));
    }

    /** As {@link #catalog}, for a standing query. A reader with a condition gets only its own queries, which have that condition. */
    static TableCatalog sources(HubThreadCaller hub, StandingAnswerService standing, ReaderScope scope) {
        return name -> catalog(hub, standing, scope)
                .find(name)
                .map(AnswersTable.class::cast)
                .map(table -> {
                    if (!scope.includes(table.periods.getLast().definition())) {
                        throw new SqlException(
                                "a standing query cannot read " + name
                                        + ", which is shared with this token; ask once with POST /v1/sql, or read the records",
                                1,
                                1);
                    }
                    return table.asSource();
                });
    }
}
