package skycube.outer.hub;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.SharedCapacity;
import skycube.hub.Hub;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.answers.stored.ExpiredFinalException;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.DefinitionPeriod;
import skycube.outer.ScanLimit;
import skycube.outer.UnansweredException;
import skycube.outer.UnansweredException.Reason;
import skycube.outer.WindowCoverageSum;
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
        /** Each window counts at its own, and {@code through} is only the least. This is for tables, which go by the rows alone. */
        AS_READ,
        /** Likewise, for rules. They see a drained site as idle, although the window in which its drain began waits until it is back. */
        FOR_RULE
    }

    /**
     * @param answer it is empty if only a final was wanted, and there is none
     * @param loss it is present if a needed window has expired or failed for good, so that this hub can never make it final
     */
    record Outcome(Optional<Answer> answer, Optional<UnansweredException> loss) {}

    /** @param mayBeExpired whether a window counts that has expired, but is held for a query that reads it */
    private record Request(
            @Nullable DerivedRevision after,
            Positions positions,
            boolean onlyFinal,
            boolean mayBeExpired,
            ScanLimit limit) {}

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final OuterEvaluator evaluator;
    private final ReaderFinals finals;
    private final SourceChanges changes;
    private final SourceReader sources;
    private final long process = new SplittableRandom().nextLong() | 1;

    /** Each owner's streams revise one old window at a time, and all together two, so that a site's return leaves cores for the live ones. */
    private final SharedCapacity backlogOfStreams = new SharedCapacity(2);

    /** Rules have places of their own, so that no stream holds up a late page. */
    private final SharedCapacity backlogOfRules = new SharedCapacity(2);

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
        this.finals = new ReaderFinals(finals);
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
        SharedCapacity backlog = follower.needsEveryPosition() ? backlogOfStreams : backlogOfRules;
        return new DerivedFollower(this, hub, changes, backlog, query, after, follower).begin(it, from, now);
    }

    /** @throws UnansweredException if there is none */
    Answer answer(QueryDefinition query, long start, @Nullable DerivedRevision after) throws InterruptedException {
        return outcome(query, start, after, false, () -> false).answer().orElseThrow();
    }

    /** The same for a follower, which may be a rule, and may leave meanwhile. The outcome always has an answer. */
    Outcome outcome(
            QueryDefinition query,
            long start,
            @Nullable DerivedRevision after,
            boolean isForRule,
            BooleanSupplier isAbandoned)
            throws InterruptedException {
        if (after != null && after.start() != start) {
            throw new UnansweredException(
                    Reason.INVALID, "that is a revision of the window that starts at " + after.start());
        }
        return read(
                query,
                start,
                new Request(
                        after,
                        isForRule ? Positions.FOR_RULE : Positions.ONE,
                        false,
                        false,
                        ScanLimit.untimed(query.owner(), isForRule, isAbandoned)));
    }

    /** A rule's answer for a window that its definition does not have. It is never final. */
    Answer ofOtherWindow(QueryDefinition query, Span window) throws InterruptedException {
        SourceReader.HubState state = hub.ask(
                (it, now) -> sources.stateFor(query, ScanLimit.untimed(query.owner(), true, () -> false), it, now));
        CompiledQuery compiled = standing.compile(query);
        DerivedCut cut = compiled.derived().orElseThrow();
        try (var tables = new SourceTables(cut.sources())) {
            SourceReader.Summaries read = sources.read(cut, window, state, tables);
            requireEnoughWindows(compiled, read);
            Answer part = partOf(window, read, tables, false, false, state, null, Positions.FOR_RULE);
            return evaluator.answer(compiled, List.of(part)).answer();
        }
    }

    /** With {@code onlyFinal}, it runs no SQL for a window that is not final. */
    Outcome forScan(QueryDefinition query, long start, boolean onlyFinal, boolean mayBeExpired, ScanLimit limit)
            throws InterruptedException {
        return read(query, start, new Request(null, Positions.AS_READ, onlyFinal, mayBeExpired, limit));
    }

    /** The final answer, if the hub has made or copied it. */
    Optional<Answer> stored(QueryDefinition definition, Span window) {
        return finals.get(standing.compile(definition), window);
    }

    boolean isStored(QueryDefinition definition, Span window) {
        return finals.has(standing.compile(definition), window);
    }

    /** See {@link SourceReader#readsAfter}. */
    Map<Long, Long> readsAfter(QueryDefinition query, Span window) throws InterruptedException {
        return sources.readsAfter(standing.compile(query).derived().orElseThrow(), window);
    }

    /** A window whose SQL fails while it is open may yet get a final. */
    private static Optional<UnansweredException> lossIn(WindowsSummary windows) {
        return Optional.of(windows)
                .filter(WindowsSummary::hasExpired)
                .map(lossy -> lossy.failure().orElseGet(DerivedAnswers::sourcesExpired))
                .filter(loss -> loss.reason() != Reason.NOT_YET);
    }

    private static UnansweredException sourcesExpired() {
        return new UnansweredException(Reason.EXPIRED, "the answers that this window reads have expired");
    }

    private Outcome read(QueryDefinition query, long start, Request request) throws InterruptedException {
        standing.requireSoundCut(query);
        SourceReader.HubState state = hub.ask((it, now) -> sources.stateFor(query, request.limit(), it, now));
        Span window = query.windows().window(start);
        DefinitionPeriod period = periodWith(window, query, state, request.after() != null);
        boolean isExpired = start < state.retention().keptWindows(period).first();
        Optional<Answer> stored = isExpired && !request.mayBeExpired() ? Optional.empty() : stored(query, window);
        if (stored.isPresent()) {
            return new Outcome(stored, Optional.empty());
        }
        if (isExpired && (!request.mayBeExpired() || start < state.madeBefore())) {
            throw new UnansweredException(Reason.EXPIRED, "that window has expired");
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
            if (request.onlyFinal() && !isFinal) {
                return new Outcome(Optional.empty(), lossIn(read.all()));
            }
            Answer part = partOf(window, read, tables, isReady, isFinal, state, request.after(), request.positions());
            Answer whole = evaluator.answer(compiled, List.of(part)).answer();
            if (isFinal) {
                finals.put(compiled, whole, period.keep(state.retention().fleetMillis()), state.ownsFinals());
                // Another thread may have stored or copied it first.
                return new Outcome(stored(query, window).or(() -> Optional.of(whole)), Optional.empty());
            }
            return new Outcome(Optional.of(whole), lossIn(read.all()));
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
            Positions positions)
            throws InterruptedException {
        WindowsSummary all = read.all();
        WindowCoverageSum coverage = positions == Positions.FOR_RULE
                ? all.coverage().withDrained(read.drainedSites(state.fleet()))
                : all.coverage();
        if (all.hasExpired() && all.isEmpty()) {
            throw sourcesExpired();
        }
        Map<String, Integer> silent = read.newest().coverage().sites().stream()
                .collect(Collectors.toMap(Coverage::site, Coverage::silentProducers));
        Map<String, Long> ahead =
                positions == Positions.ONE && !isReady ? sources.sitesWithRecordsAhead(read, state) : Map.of();
        boolean hasUnread =
                !ahead.isEmpty() || (positions == Positions.ONE && !isReady && sources.needsUnbegunReader(read, state));
        if (hasUnread) {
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
                coverage.isExact() && !isLoose && !hasUnread,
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
}
