package skycube.outer.hub;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.cube.columns.ColumnBlock;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.Hub;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryTimeline;
import skycube.hub.model.ReaderBacklog;
import skycube.hub.model.Retention;
import skycube.outer.ScanLimit;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.SourceColumn;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;

/** Gathers what a derived query reads of its sources for one window. It is safe for any thread. */
final class SourceReader {
    private static final long BANDS_MILLIS = 10_000;

    /** Sites take records that are up to ten minutes ahead of their clocks. */
    private static final long AHEAD_MILLIS = 660_000;

    /**
     * What the hub's thread has said for one read.
     *
     * @param endedBy see {@link Hub#endedBy}
     * @param madeBefore see {@link ReaderBacklog#madeBefore}
     * @param ownsFinals whether {@link Feature#OWNED_READER_FINALS} is on
     * @param limit that of the question for which the read is made
     * @param roots by the id of each definition of a source
     */
    record HubState(
            Retention retention,
            long endedBy,
            long madeBefore,
            boolean ownsFinals,
            ScanLimit limit,
            Fleet fleet,
            QueryHistories histories,
            Map<Long, SourceChanges.Roots> roots) {
        long time() {
            return retention.time();
        }
    }

    /**
     * @param newest those of the windows that end within the reader's own, or else of the last one
     * @param neededUntil by definition of a source, the end of its last window that the reader needs, whether or not that has begun
     */
    record Summaries(WindowsSummary all, WindowsSummary newest, Map<QueryDefinition, Long> neededUntil) {
        /** The sites that are drained in the newest windows, and that no window from before the drain's own first one waits for. */
        List<String> drainedSites(Fleet fleet) {
            return newest.coverage().drained().stream()
                    .filter(name ->
                            fleet.site(name).filter(all::waitsOnlyFromDrainOf).isPresent())
                    .toList();
        }
    }

    /** The windows that end from that time on, up to the next band's. */
    private record Band(long firstEnd, boolean isNeeded) {}

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final DuckDbPool pool;
    private final SourceChanges changes;
    private final ScanMemory memory;
    private final MergedWindowsCache merged;

    /** By their SQL. Each window of a query has its own. */
    private final Cache<String, List<Band>> bands = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofMinutes(2))
            .maximumWeight(8 << 20)
            .weigher((String sql, List<Band> _) -> sql.length())
            .build();

    SourceReader(
            HubThreadCaller hub,
            StandingAnswerService standing,
            DuckDbPool pool,
            SourceChanges changes,
            long memoryBytes) {
        this.hub = hub;
        this.standing = standing;
        this.pool = pool;
        this.changes = changes;
        memory = new ScanMemory(memoryBytes);
        merged = new MergedWindowsCache(hub, changes, this::newScan, memoryBytes);
    }

    /** It is for the hub's thread. */
    HubState stateFor(QueryDefinition query, ScanLimit limit, Hub it, Now now) {
        var roots = new HashMap<Long, SourceChanges.Roots>();
        query.sources().stream()
                .flatMap(source -> it.histories().of(source).periods().stream())
                .map(DefinitionPeriod::definition)
                .forEach(source -> roots.put(
                        source.id(), changes.follow(it, source, query.windows().slide())));
        return new HubState(
                it.retention(now),
                it.endedBy(now),
                it.readerProgress().madeBefore(query),
                it.readerProgress().isOn(),
                limit,
                it.fleet(),
                it.histories(),
                roots);
    }

    /** Adds the rows to those tables. */
    Summaries read(DerivedCut cut, Span window, HubState state, SourceTables tables) throws InterruptedException {
        var summaries = new Summaries(WindowsSummary.NO_WINDOWS, WindowsSummary.NO_WINDOWS, Map.of());
        for (int number = 0; number < cut.sources().size(); number++) {
            DerivedCut.Source source = cut.sources().get(number);
            QueryHistory history = state.histories().of(source.query());
            if (history.cleared().isPresent()
                    && needsCleared(cut, source, window, QueryTimeline.of(history, state.retention()))) {
                summaries = new Summaries(
                        summaries.all().plus(WindowsSummary.EXPIRED), summaries.newest(), summaries.neededUntil());
            }
            for (DefinitionPeriod period : history.periods()) {
                var read = new DefinitionRead(source, number, period, state, tables);
                summaries = read.addTo(summaries, cut, window);
            }
        }
        return summaries;
    }

    /** By source, a time. That window reads none that ends by then. */
    Map<Long, Long> readsAfter(DerivedCut cut, Span window) throws InterruptedException {
        var times = new HashMap<Long, Long>();
        for (DerivedCut.Source source : cut.sources()) {
            // Of all windows with one start, the shortest ends first.
            long first = bandsOf(cut, source, window, Span.SLICE_MILLIS).stream()
                    .filter(Band::isNeeded)
                    .mapToLong(Band::firstEnd)
                    .findFirst()
                    .orElse(0);
            times.merge(source.query(), Math.max(first - 1, window.end() - source.seenMillis()), Math::min);
        }
        return times;
    }

    /** The length of the cleared windows is not known, so it tries the likeliest and the least. */
    private boolean needsCleared(DerivedCut cut, DerivedCut.Source source, Span window, QueryTimeline timeline)
            throws InterruptedException {
        QueryTimeline.Stretch cleared = timeline.cleared().orElseThrow();
        long firstEnd = Math.max(cleared.from(), window.end() - source.seenMillis()) + 1;
        long lastEnd = Math.min(cleared.lastEnd(), window.end());
        for (long length :
                firstEnd > lastEnd ? List.<Long>of() : List.of(cleared.windows().length(), Span.SLICE_MILLIS)) {
            List<Band> found = bandsOf(cut, source, window, length);
            if (IntStream.range(0, found.size() - 1)
                    .anyMatch(band -> found.get(band).isNeeded()
                            && found.get(band).firstEnd() <= lastEnd
                            && found.get(band + 1).firstEnd() > firstEnd)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The positions of the sites that have booked records ahead, which the reader needs but cannot see before their windows begin. Call it after
     * {@link #read}, so that they are no lower than those of the answers.
     */
    Map<String, Long> sitesWithRecordsAhead(Summaries read, HubState state) {
        var positions = new HashMap<String, Long>();
        read.neededUntil().forEach((source, end) -> {
            for (DefinitionPeriod root : state.histories().rootsOf(source)) {
                WindowSeries series = root.definition().windows();
                List<Span> windows = series.startingFrom(state.time() + 1)
                        .begunBy(Math.min(
                                Math.min(end - series.length(), root.until() - 1), state.time() + AHEAD_MILLIS))
                        .toList();
                for (QueryDefinition part : windows.isEmpty()
                        ? List.<QueryDefinition>of()
                        : root.definition().parts()) {
                    hub.ask((it, _) -> it.sitesWithRecordsIn(part, windows))
                            .forEach((site, through) -> positions.merge(site, through, Math::max));
                }
            }
        });
        return positions;
    }

    /** Whether the reader needs a window of a derived source that has not begun, and so has no answer, but counts windows that have. */
    boolean needsUnbegunReader(Summaries read, HubState state) throws InterruptedException {
        for (var needed : read.neededUntil().entrySet()) {
            QueryDefinition source = needed.getKey();
            List<DefinitionPeriod> chain = Stream.concat(
                            state.histories().periodOf(source).stream(),
                            state.histories().upstreamPeriodsOf(source))
                    .toList();
            for (DefinitionPeriod period : chain) {
                if (looksBackBeforeItBegins(period, needed.getValue(), state)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether some window of that period which has not begun, and ends by that time, may read one that has begun. */
    private boolean looksBackBeforeItBegins(DefinitionPeriod period, long end, HubState state)
            throws InterruptedException {
        WindowSeries unbegun = period.definition().windows().startingFrom(state.time() + 1);
        Span next = unbegun.window(unbegun.first());
        if (!period.definition().isDerived() || !period.has(next) || next.end() > end) {
            return false;
        }
        return readsAfter(standing.compile(period.definition()).derived().orElseThrow(), next).entrySet().stream()
                .anyMatch(source -> state.histories().of(source.getKey()).periods().stream()
                        .anyMatch(read -> {
                            WindowSeries windows = read.definition().windows().endingAfter(source.getValue());
                            Span oldest = windows.window(windows.first());
                            return read.has(oldest) && oldest.start() <= state.time() && oldest.end() <= end;
                        }));
    }

    /** Whether more records can neither end a row of that definition, nor lower one of its totals. */
    private boolean onlyGrows(QueryDefinition definition, QueryHistories histories) {
        return standing.compile(definition).keepsItsRows()
                && definition.sources().stream()
                        .flatMap(source -> histories.of(source).periods().stream())
                        .allMatch(period -> onlyGrows(period.definition(), histories));
    }

    private SourceScan newScan(DefinitionPeriod period, HubState state) {
        return new SourceScan(hub, standing, memory, period, state);
    }

    private List<Band> bandsOf(DerivedCut cut, DerivedCut.Source source, Span window, long length)
            throws InterruptedException {
        String sql = cut.at(window.end(), source.bands()).formatted(length);
        if (bands.getIfPresent(sql) instanceof List<Band> known) {
            return known;
        }
        var found = new ArrayList<Band>();
        try (DuckDbSession session = pool.open(BANDS_MILLIS, () -> false)) {
            List<@Nullable Object> last = List.of();
            for (List<@Nullable Object> row : session.query(sql)) {
                if (!row.subList(1, 3).equals(last)) {
                    found.add(new Band((Long) requireNonNull(row.getFirst()), Objects.equals(row.get(2), true)));
                }
                last = row.subList(1, 3);
            }
        }
        found.add(new Band(Long.MAX_VALUE, false));
        bands.put(sql, found);
        return found;
    }

    /** The read of one definition of a source. A window's number is its end in slides. */
    private final class DefinitionRead {
        private final DerivedCut.Source source;
        private final int number;
        private final DefinitionPeriod period;
        private final HubState state;
        private final SourceTables tables;
        private final WindowSeries windows;
        private final List<Integer> places;
        private final boolean isOnePerGroup;
        private final boolean onlyGrows;
        private final SourceChanges.Roots roots;

        DefinitionRead(
                DerivedCut.Source source, int number, DefinitionPeriod period, HubState state, SourceTables tables) {
            this.source = source;
            this.number = number;
            this.period = period;
            this.state = state;
            this.tables = tables;
            windows = period.definition().windows();
            onlyGrows = onlyGrows(period.definition(), state.histories());
            roots = requireNonNull(state.roots().get(period.definition().id()));
            CompiledQuery query = standing.compile(period.definition());
            List<SourceColumn> own = query.asSource();
            places = source.columns().stream()
                    .map(column -> placeIn(own, column))
                    .toList();
            Set<Integer> grouped =
                    source.groupedKeys().stream().map(places::get).collect(Collectors.toSet());
            isOnePerGroup = !source.merges().isEmpty()
                    && !query.hidesGroupColumn()
                    && IntStream.range(0, own.size())
                            .allMatch(
                                    place -> own.get(place).role() != SourceColumn.Role.KEY || grouped.contains(place));
        }

        /** A value that has no bounds in this definition is its own. */
        private int placeIn(List<SourceColumn> own, SourceColumn wanted) {
            SourceColumn value = source.columns().get(wanted.valuePlace());
            int place = IntStream.range(0, own.size())
                    .filter(at -> own.get(at).valuePlace() == at && value.canHold(own.get(at)))
                    .findFirst()
                    .orElse(-1);
            return IntStream.range(0, own.size())
                    .filter(at ->
                            own.get(at).valuePlace() == place && own.get(at).role() == wanted.role())
                    .findFirst()
                    .orElse(place);
        }

        Summaries addTo(Summaries before, DerivedCut cut, Span window) throws InterruptedException {
            long slide = windows.slide();
            long oldest = Math.max(windows.first() + windows.length(), window.end() - source.seenMillis() + 1);
            long lastStart = Math.min(period.until() - 1, window.end() - windows.length());
            long last = Math.floorDiv(lastStart + windows.length(), slide);
            long lastBegun = Math.floorDiv(state.time() + windows.length(), slide);
            var neededUntil = new LinkedHashMap<>(before.neededUntil());
            long firstNewest = Math.min(window.start() / slide + 1, window.end() / slide);
            WindowsSummary all = before.all();
            WindowsSummary newest = before.newest();
            List<Band> found = oldest > last * slide ? List.of() : bandsOf(cut, source, window, windows.length());
            for (int band = 0; band + 1 < found.size(); band++) {
                long first = Math.ceilDiv(Math.max(oldest, found.get(band).firstEnd()), slide);
                long end = Math.min(last + 1, Math.ceilDiv(found.get(band + 1).firstEnd(), slide));
                if (found.get(band).isNeeded() && first < end) {
                    neededUntil.put(period.definition(), (end - 1) * slide);
                    end = Math.min(end, lastBegun + 1);
                    WindowsSummary recent = add(Math.max(first, firstNewest), end - 1);
                    all = all.plus(add(first, Math.min(firstNewest, end) - 1)).plus(recent);
                    newest = newest.plus(recent);
                }
            }
            return new Summaries(all, newest, neededUntil);
        }

        private WindowsSummary add(long first, long last) throws InterruptedException {
            if (onlyGrows) {
                return addStretch(first, last);
            }
            // Such a stretch loses its lower bounds if one window is behind, so the final ones stay apart.
            long unsettled = Math.ceilDiv(roots.unsettledEnd(), windows.slide());
            return addStretch(first, Math.min(last, unsettled - 1)).plus(addStretch(Math.max(first, unsettled), last));
        }

        private WindowsSummary addStretch(long first, long last) throws InterruptedException {
            if (first > last) {
                return WindowsSummary.NO_WINDOWS;
            }
            Span window = windows.window(first * windows.slide() - windows.length());
            tables.note(first);
            boolean isMerged = !source.merges().isEmpty();
            WindowsSummary summary = isMerged ? addMerged(window, first, last) : addEachWindow(window, last);
            LongList starts = LongArrayList.toList(LongStream.rangeClosed(first, isMerged ? first : last)
                    .map(end -> end * windows.slide() - windows.length()));
            tables.endStretch(new SourceTables.Stretch(number, starts, windows.length(), summary, onlyGrows));
            return summary;
        }

        private WindowsSummary addEachWindow(Span first, long last) throws InterruptedException {
            SourceScan scan = tables.closing(newScan(period, state));
            scan.find(
                    windows.startingFrom(first.start()), last * windows.slide() - windows.length() + 1, period.until());
            tables.addRows(number, scan.rows().rowsToRead(), places, scan.rows().blocks()::inOrder);
            tables.addInexact(number, scan.inexact(), places, false);
            tables.note(scan.digest());
            return scan.summary();
        }

        private WindowsSummary addMerged(Span window, long first, long last) throws InterruptedException {
            var subject = new MergedWindowsCache.Subject(
                    period,
                    source.read().stream().map(places::get).toList(),
                    source.read().stream().map(source.merges()::get).toList(),
                    roots);
            MergedWindowsCache.Run run = merged.get(subject, first, last, state);
            tables.addMergedRows(
                    number,
                    run.merged(),
                    source.columns().stream()
                            .map(column -> source.read().indexOf(column.valuePlace()))
                            .toList(),
                    firstExactOf(run, window));
            tables.addRows(
                    number,
                    run.unmerged().stream().mapToLong(ColumnBlock::rows).sum(),
                    places,
                    SourceTables.blocksOf(run.unmerged()));
            tables.addInexact(number, run.inexact(), places, isOnePerGroup);
            tables.note(run.digest());
            return run.summary();
        }

        /** Merged rows must pass for those of an exact window, or their groups would count as listed in one that may have left them out. */
        private Span firstExactOf(MergedWindowsCache.Run run, Span first) {
            var inexact = run.inexact().stream()
                    .map(window -> window.unlisted()[AnswersLayout.WINDOW_START])
                    .collect(Collectors.toSet());
            long start = first.start();
            while (inexact.contains(start)) {
                start += windows.slide();
            }
            return windows.window(start);
        }
    }
}
