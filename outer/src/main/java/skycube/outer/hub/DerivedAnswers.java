package skycube.outer.hub;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.hub.Hub;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.answers.stored.ExpiredFinalException;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.ResultStore;
import skycube.outer.OuterRows;
import skycube.outer.UnansweredException;
import skycube.outer.UnansweredException.Reason;
import skycube.outer.WindowCoverageSum;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.DerivedCut;
import skycube.wire.QueryDefinition;

/**
 * The answers of derived queries. All the windows that one of them reads count as its only part, from which the {@link OuterEvaluator} makes
 * the whole. A final follows from the sources' finals alone, so each hub makes its own, once no replacement can change it. It is safe for any thread.
 */
final class DerivedAnswers {
    /** How an open answer treats windows that are at different positions of a site's log. */
    enum Positions {
        /** The answer is about the furthest. Windows that are behind give only lower bounds, as the parts of any query do. */
        ONE,
        /** Each window counts at its own, and {@code through} is only the least. This is for rules and tables, which go by the rows alone. */
        AS_READ
    }

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final OuterEvaluator evaluator;
    private final DerivedResultStore finals;
    private final SourceChanges changes;
    private final SourceReader sources;
    private final long process = new SplittableRandom().nextLong() | 1;

    /** All followers together revise one old window at a time, so that a site's return takes one core and delays no page. */
    private final Semaphore backlog = new Semaphore(1);

    DerivedAnswers(
            HubThreadCaller hub,
            StandingAnswerService standing,
            OuterEvaluator evaluator,
            DuckDbPool pool,
            DerivedResultStore finals,
            long memoryBytes) {
        this.hub = hub;
        this.standing = standing;
        this.evaluator = evaluator;
        this.finals = finals;
        changes = new SourceChanges(hub::wallMillis);
        sources = new SourceReader(hub, standing, pool, changes, memoryBytes);
    }

    /** It is for the hub's thread. */
    boolean follow(
            Hub it,
            QueryDefinition query,
            OptionalLong from,
            @Nullable String after,
            AnswerFollower follower,
            Now now) {
        return new DerivedFollower(this, hub, changes, backlog, query, after, follower).begin(it, from, now);
    }

    /** @throws UnansweredException if there is none */
    Answer answer(QueryDefinition query, long start, @Nullable DerivedRevision after, Positions positions)
            throws InterruptedException {
        if (after != null && after.start() != start) {
            throw new UnansweredException(
                    Reason.INVALID, "that is a revision of the window that starts at " + after.start());
        }
        return read(query, start, after, positions, false).orElseThrow();
    }

    /** It runs no SQL for a window that is not final. */
    Optional<Answer> finalOf(QueryDefinition query, long start) throws InterruptedException {
        return read(query, start, null, Positions.AS_READ, true);
    }

    /** The final answer, if the hub has made or copied it. */
    Optional<Answer> stored(QueryDefinition definition, Span window) {
        CompiledQuery query = standing.compile(definition);
        CutQuery cut = query.cutAt(window.end());
        return finals.getWhole(
                addressOf(query, window),
                window,
                DerivedRevision.ofFinal(window).text(),
                cut.names(),
                blocks -> OuterRows.ofBlocks(blocks, cut));
    }

    private Optional<Answer> read(
            QueryDefinition query, long start, @Nullable DerivedRevision after, Positions positions, boolean onlyFinal)
            throws InterruptedException {
        SourceReader.HubState state = hub.ask((it, now) -> sources.stateFor(query, it, now));
        Span window = query.windows().window(start);
        DefinitionPeriod period = periodWith(window, query, state, after != null);
        Optional<Answer> stored = stored(query, window);
        if (stored.isPresent()) {
            return stored;
        }
        if (new QueryDependencies(hub, standing)
                        .problemOf(query, state.histories())
                        .orElse(null)
                instanceof String problem) {
            throw evaluator.suspend(query, window, period.isSettled() ? Reason.EXPIRED : Reason.NOT_YET, problem);
        }
        CompiledQuery compiled = standing.compile(query);
        DerivedCut cut = compiled.derived().orElseThrow();
        try (var tables = new SourceTables(cut.sources())) {
            SourceReader.Summaries read;
            try (var _ = evaluator.timer(query)) {
                read = sources.read(cut, window, state, tables);
                requireEnoughWindows(compiled, read);
            } catch (UnansweredException e) {
                throw e.failure() == UnansweredException.Failure.NONE
                        ? e
                        : evaluator.suspend(
                                query,
                                window,
                                new UnansweredException(
                                        e.reason(),
                                        e.failure(),
                                        "a query that it reads has failed: " + e.getMessage()));
            }
            boolean isReady = read.all().isFinal() && window.end() <= state.endedBy();
            boolean isFinal =
                    isReady && hub.await(0, (it, now) -> it.claimDerivedFinal(query, window, state.histories(), now));
            if (onlyFinal && !isFinal) {
                return Optional.empty();
            }
            Answer part = partOf(window, read, tables, isReady, isFinal, state, after, positions);
            Answer whole = evaluator.answer(compiled, List.of(part)).answer();
            if (isFinal) {
                store(compiled, whole, period.keep(state.finalsKeptMillis()));
            }
            return Optional.of(whole);
        } catch (ExpiredFinalException _) {
            throw new UnansweredException(Reason.NOT_YET, "a window was deleted while it was read; ask again");
        } catch (DuckDbException e) {
            throw e.kind() == DuckDbException.Kind.UNAVAILABLE
                    ? new UnansweredException(Reason.NOT_YET, e.getMessage() + "; ask again")
                    : evaluator.suspend(query, window, Reason.NOT_YET, String.valueOf(e.getMessage()));
        }
    }

    /**
     * A window of a source that has failed is left out, like one that has expired. But without any of its own time an answer says nothing
     * new, and a rule with an upper limit would take the gap for a lack of traffic.
     */
    private static void requireEnoughWindows(CompiledQuery query, SourceReader.Summaries read) {
        boolean needsAll = query.definition().alert().isPresent() && query.hasUpperLimit();
        WindowsSummary needed = needsAll || read.all().isEmpty() ? read.all() : read.newest();
        if (needed.failure().isPresent() && (needsAll || needed.isEmpty())) {
            throw needed.failure().get();
        }
    }

    private static DefinitionPeriod periodWith(
            Span window, QueryDefinition query, SourceReader.HubState state, boolean isKnownElsewhere) {
        DefinitionPeriod period = state.histories()
                .periodOf(query)
                .filter(known -> known.has(window))
                .orElseThrow(() -> new UnansweredException(
                        Reason.NOT_FOUND,
                        "the query's windows start at " + query.windows().first() + " and then every "
                                + query.windows().slide() + " ms"));
        if (window.start() > state.time()) {
            throw new UnansweredException(
                    isKnownElsewhere ? Reason.NOT_YET : Reason.NOT_FOUND, "that window has not begun");
        }
        if (window.start()
                < period.keptWindows(state.finalsKeptMillis(), state.time()).first()) {
            throw new UnansweredException(Reason.EXPIRED, "that window has expired");
        }
        return period;
    }

    /**
     * No site is complete before the window's end. One that has lost a window to expiry is marked, and the answer never becomes final, since the
     * other hub may have read that window in time. A producer that was silent in an older window must not hold an alert for days.
     */
    private Answer partOf(
            Span window,
            SourceReader.Summaries read,
            SourceTables tables,
            boolean isReady,
            boolean isFinal,
            SourceReader.HubState state,
            @Nullable DerivedRevision after,
            Positions positions) {
        WindowsSummary all = read.all();
        WindowCoverageSum coverage = all.coverage();
        if (all.hasExpired() && all.isEmpty()) {
            throw new UnansweredException(Reason.EXPIRED, "the answers that this window reads have expired");
        }
        Map<String, Integer> silent = read.newest().coverage().sites().stream()
                .collect(Collectors.toMap(Coverage::site, Coverage::silentProducers));
        Map<String, Long> ahead =
                positions == Positions.ONE && !isReady ? sources.sitesWithRecordsAhead(read, state) : Map.of();
        if (!ahead.isEmpty()) {
            tables.addUnreadWindows();
        }
        boolean isLoose = positions == Positions.ONE
                && tables.loosenStretches(windows -> ahead.isEmpty() ? windows.isBehind(all) : !windows.isFinal());
        List<Coverage> sites = coverage.sites().stream()
                .map(site -> new Coverage(
                        site.site(),
                        positions == Positions.ONE
                                ? Math.max(
                                        all.furthestThrough(site.site()),
                                        site.complete() ? 0 : ahead.getOrDefault(site.site(), 0L))
                                : all.leastThrough(site),
                        site.complete()
                                && window.end() <= state.endedBy()
                                && !coverage.missing().contains(site.site()),
                        site.late(),
                        site.degradedBy(),
                        site.dataLoss() || all.hasExpired(),
                        silent.getOrDefault(site.site(), 0),
                        site.keptFrom()))
                .toList();
        var revision = isFinal
                ? DerivedRevision.ofFinal(window)
                : new DerivedRevision(
                        window.start(),
                        process,
                        tables.fingerprint().orElseThrow(),
                        isReady || all.awaitsClaim(),
                        sites.stream()
                                .map(site -> new DerivedRevision.Site(
                                        site.site(),
                                        site.through(),
                                        Math.max(0, all.furthestThrough(site.site()) - site.through()),
                                        site.complete()))
                                .toList());
        if (after != null && !isFinal && !revision.follows(after, sites, all)) {
            throw new UnansweredException(Reason.NOT_YET, StandingAnswerService.BEHIND_REVISION);
        }
        return new Answer(
                window,
                revision.text(),
                isFinal,
                coverage.isExact() && !isLoose && ahead.isEmpty(),
                sites,
                coverage.missing(),
                coverage.writtenOff(),
                List.of(),
                tables,
                null,
                List.of(),
                List.of(),
                Map.of(),
                sites.stream()
                        .map(Coverage::site)
                        .filter(site -> !all.withRecords().contains(site))
                        .toList(),
                coverage.drained());
    }

    private void store(CompiledQuery query, Answer answer, OptionalLong keep) {
        ResultStore.Address address = addressOf(query, answer.window());
        if (address.plan() == query.fingerprint()) {
            keep.ifPresent(millis -> finals.hold(
                    address, Math.max(answer.window().end(), query.definition().createdAt()) + millis));
        }
        finals.putWhole(address, answer, ((OuterRows) answer.rows()).blocks());
    }

    /** A final lies beside one of the first source's, so that an emptied hub copies it with that. It cannot if the two are kept for different times. */
    private static ResultStore.Address addressOf(CompiledQuery query, Span window) {
        DerivedCut.Anchor anchor =
                query.derived().orElseThrow().sources().getFirst().anchor();
        long name = Digest.of(query.fingerprint() + " " + window.start() + " " + window.end());
        long end = Math.floorDiv(window.end(), anchor.slideMillis()) * anchor.slideMillis();
        return anchor.keepMillis() == query.definition().options().keepMillis().orElse(0)
                ? new ResultStore.Address(anchor.plan(), new Span(end - anchor.windowMillis(), end), name)
                : new ResultStore.Address(query.fingerprint(), window, name);
    }
}
