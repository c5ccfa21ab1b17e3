package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.model.Answer;
import skycube.hub.model.QuerySuspension;
import skycube.outer.CombinedPartCoverage;
import skycube.outer.LookupTable;
import skycube.outer.Lookups;
import skycube.outer.OuterRows;
import skycube.outer.OuterSqlRunner;
import skycube.outer.UnansweredException;
import skycube.outer.UnansweredException.Failure;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;

/**
 * Runs the outer SQL of standing queries, once for each revision however many read it. A query uses one child at a time, and one
 * that was stopped for its cost pauses, so that it cannot keep the children from the others. It is safe for any thread.
 */
final class OuterEvaluator {
    private static final long RUN_MILLIS = 10_000;

    /** Many keys are no reason to stop a query, so each millisecond's worth of rows adds one to its time, up to a limit. */
    private static final long ROWS_PER_MILLISECOND = 50;

    private static final long MAX_RUN_MILLIS = 300_000;
    private static final Duration PAUSE_AFTER_STOP = Duration.ofSeconds(60);
    /** Streams ask more often than this, so the window whose turn comes first is also tried first. */
    private static final Duration TURN = Duration.ofSeconds(1);
    /** If a window with fewer rows was stopped, its rows were not the cause, and the pause is for all windows. */
    private static final long FLOOD_ROWS = 100_000;

    /** An answer that stands in for one that is too large is made from so many of its part's rows. */
    private static final int STAND_IN_ROWS = 1_000;

    interface Timer extends AutoCloseable {
        @Override
        void close();
    }

    private static final class State {
        final ReentrantLock turn = new ReentrantLock(true);
        final NavigableSet<Long> failedWindows = new ConcurrentSkipListSet<>();
        volatile String reason = "";
        long pausedUntilNanos;
        /** The pause is for windows whose parts have at least this many rows. */
        long pausedFromRows = Long.MAX_VALUE;
        /** The start of the newest window for which an answer was made. */
        long newestAnswered = Long.MIN_VALUE;

        /** The starts of the windows that were stopped, the one that was tried last at the end. */
        final List<Long> stopped = new ArrayList<>();
        /** Whether the pause is only for those windows. */
        boolean isPausedForRetry;

        /** After a pause the stopped windows take turns, behind all others. One that always fails would otherwise keep the rest paused. */
        boolean pauses(long start, long rows, long nowNanos) {
            int turn = stopped.indexOf(start) + 1;
            return nowNanos - pausedUntilNanos < turn * TURN.toNanos()
                    && rows >= pausedFromRows
                    && (turn > 0 || !isPausedForRetry);
        }

        void onStopped(long start, long rows, long nowNanos) {
            isPausedForRetry = stopped.remove((Long) start);
            stopped.add(start);
            if (stopped.size() > QuerySuspension.MOST_WINDOWS) {
                stopped.removeFirst();
            }
            pausedUntilNanos = nowNanos + PAUSE_AFTER_STOP.toNanos();
            pausedFromRows = rows < FLOOD_ROWS ? 0 : rows / 4;
        }
    }

    private final DuckDbPool pool;
    private final Lookups lookups;
    private final OuterResultCache results;
    private final long startedAt;
    private final LongSupplier nanos;
    private volatile ObjLongConsumer<QueryDefinition> onWork = (_, _) -> {};
    /** Those of deleted queries go unused, and then expire. */
    private final Cache<Long, State> states = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofDays(1))
            .build();

    /** @param startedAt an earlier process may have given answers for the windows that had begun by this time */
    OuterEvaluator(DuckDbPool pool, Lookups lookups, OuterResultCache results, long startedAt, LongSupplier nanos) {
        this.nanos = nanos;
        this.startedAt = startedAt;
        this.pool = pool;
        this.lookups = lookups;
        this.results = results;
    }

    /** The listener hears for how many nanoseconds a query has kept a child or a thread busy. */
    void onWork(ObjLongConsumer<QueryDefinition> listener) {
        onWork = listener;
    }

    /** Charges that query for the time until the result is closed. */
    Timer timer(QueryDefinition query) {
        long began = nanos.getAsLong();
        return () -> onWork.accept(query, nanos.getAsLong() - began);
    }

    void prestart() {
        pool.prestart();
    }

    WholeAnswer answer(CompiledQuery query, List<Answer> parts) throws InterruptedException {
        var sql = new OuterSqlRunner(query.cutAt(parts.getFirst().window().end()), query.plans());
        if (!new CombinedPartCoverage(parts).hasOneHistory()) {
            return new WholeAnswer(sql.answer(parts.getFirst().window(), parts, OuterRows.unknown(query.cut())), true);
        }
        Optional<OuterRows> rows = results.get(query, parts);
        if (rows.isEmpty()) {
            State state = states.get(query.definition().id(), _ -> new State());
            state.turn.lockInterruptibly();
            try {
                rows = results.get(query, parts);
                rows = rows.isPresent() ? rows : Optional.of(results.put(query, parts, run(query, sql, parts, state)));
            } catch (UnansweredException e) {
                if (state.pausedFromRows == 0
                        || query.derived().isPresent()
                        || !state.pauses(parts.getFirst().window().start(), rowsIn(parts), nanos.getAsLong())) {
                    throw e;
                }
                return new WholeAnswer(standIn(query, sql, parts, state).orElseThrow(() -> e), true);
            } finally {
                state.turn.unlock();
            }
        }
        return new WholeAnswer(sql.answer(parts.getFirst().window(), parts, rows.get()), false);
    }

    /**
     * An answer for parts that are too large. It is the window's last one, since fewer rows would regress from that. A window that has had none gets
     * one from the part's first rows, if each of the query's rows stems from one of those, or else one without rows.
     */
    private Optional<Answer> standIn(CompiledQuery query, OuterSqlRunner sql, List<Answer> parts, State state)
            throws InterruptedException {
        Span window = parts.getFirst().window();
        Optional<Answer> last = results.newest(query, parts).filter(answer -> !answer.isFinal());
        if (last.isPresent()) {
            return fallenBehind(last.get(), sql.answer(window, parts, OuterRows.unknown(query.cut())));
        }
        if (window.start() <= Math.max(startedAt, state.newestAnswered)) {
            return Optional.empty(); // It may have had an answer, of which nothing is known any more.
        }
        List<Answer> heads = parts.stream()
                .map(part -> PartFirstRows.of(part, STAND_IN_ROWS))
                .toList();
        try {
            if (parts.size() == 1 && query.cut().membership().hasRowColumn()) {
                return Optional.of(sql.answer(window, heads, evaluate(query, sql, heads)));
            }
        } catch (DuckDbException _) {
            state.pausedFromRows = 0; // Its rows were not the cause.
        }
        return Optional.of(sql.answer(window, heads, OuterRows.unknown(query.cut())));
    }

    /** The old answer, which names as missing each site that has reported since. It is empty if a write-off or a loss has outdated it. */
    private static Optional<Answer> fallenBehind(Answer old, Answer present) {
        var missing = new TreeSet<>(present.missing());
        present.sites().stream().filter(site -> !old.sites().contains(site)).forEach(site -> missing.add(site.site()));
        old.sites().stream().filter(Answer.Coverage::complete).forEach(site -> missing.remove(site.site()));
        boolean isOutdated = !old.writtenOff().equals(present.writtenOff())
                || !sitesWithLoss(old).equals(sitesWithLoss(present));
        return isOutdated ? Optional.empty() : Optional.of(old.withMissing(List.copyOf(missing)));
    }

    private static List<String> sitesWithLoss(Answer answer) {
        return answer.sites().stream()
                .filter(Answer.Coverage::dataLoss)
                .map(Answer.Coverage::site)
                .toList();
    }

    /** Notes a failure that has come before the SQL could run, and returns it. The window's next answer takes the note back. */
    UnansweredException suspend(QueryDefinition query, Span window, UnansweredException.Reason reason, String detail) {
        return suspend(query, window, new UnansweredException(reason, Failure.SUSPENDED, detail));
    }

    UnansweredException suspend(QueryDefinition query, Span window, UnansweredException cause) {
        return failure(states.get(query.id(), _ -> new State()), window, cause);
    }

    Optional<QuerySuspension> suspensionOf(QueryDefinition query) {
        return Optional.ofNullable(states.getIfPresent(query.id()))
                .filter(state -> !state.failedWindows.isEmpty())
                .map(state -> new QuerySuspension(state.reason, List.copyOf(state.failedWindows)));
    }

    private static long rowsIn(List<Answer> parts) {
        return parts.stream().mapToLong(part -> part.rows().count()).sum();
    }

    private OuterRows evaluate(CompiledQuery query, OuterSqlRunner sql, List<Answer> parts)
            throws InterruptedException {
        List<LookupTable> tables = query.definition().cut().orElseThrow().lookups().stream()
                .map(lookups::upload)
                .toList();
        try (DuckDbSession session = pool.shareOf(
                                query.definition().owner(),
                                query.definition().alert().isPresent())
                        .open(
                                Math.min(MAX_RUN_MILLIS, RUN_MILLIS + rowsIn(parts) / ROWS_PER_MILLISECOND),
                                () -> false);
                var _ = timer(query.definition())) {
            for (int place = 0; place < tables.size(); place++) {
                session.load(tables.get(place)
                        .asTable(query.cut().tables().get(place), OptionalLong.empty(), OptionalLong.empty()));
            }
            if (parts.getFirst().rows() instanceof SourceTables sources) {
                sources.giveTo(session);
            }
            return sql.rows(session, parts.getFirst().window(), parts);
        }
    }

    /** A child that was killed from outside cannot be told from one that ran out of memory, so that takes two in a row. */
    private OuterRows evaluateWithRetry(CompiledQuery query, OuterSqlRunner sql, List<Answer> parts)
            throws InterruptedException {
        try {
            return evaluate(query, sql, parts);
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.TOO_LARGE) {
                throw e;
            }
            return evaluate(query, sql, parts);
        }
    }

    private OuterRows run(CompiledQuery query, OuterSqlRunner sql, List<Answer> parts, State state)
            throws InterruptedException {
        long inputRows = rowsIn(parts);
        Span window = parts.getFirst().window();
        if (state.pauses(window.start(), inputRows, nanos.getAsLong())) {
            throw new UnansweredException(
                    UnansweredException.Reason.NOT_YET,
                    Failure.SUSPENDED,
                    "the query is suspended, and is tried again within a minute: " + state.reason);
        }
        try {
            OuterRows rows = evaluateWithRetry(query, sql, parts);
            state.stopped.remove((Long) window.start());
            state.failedWindows.remove(window.start());
            state.newestAnswered = Math.max(state.newestAnswered, window.start());
            return rows;
        } catch (SqlException e) {
            boolean isFinal = parts.stream().allMatch(Answer::isFinal);
            throw failure(
                    state,
                    window,
                    new UnansweredException(
                            isFinal ? UnansweredException.Reason.FAILED : UnansweredException.Reason.NOT_YET,
                            Failure.ON_THESE_ROWS,
                            e.problem()));
        } catch (DuckDbException e) {
            if (e.kind() == DuckDbException.Kind.UNAVAILABLE) {
                throw new UnansweredException(UnansweredException.Reason.NOT_YET, e.getMessage() + "; ask again");
            }
            state.onStopped(window.start(), inputRows, nanos.getAsLong());
            throw failure(
                    state,
                    window,
                    new UnansweredException(
                            UnansweredException.Reason.NOT_YET,
                            Failure.SUSPENDED,
                            "the SQL above the aggregation is too costly: " + e.getMessage()));
        }
    }

    private static UnansweredException failure(State state, Span window, UnansweredException cause) {
        state.reason = String.valueOf(cause.getMessage());
        state.failedWindows.add(window.start());
        if (state.failedWindows.size() > QuerySuspension.MOST_WINDOWS) {
            state.failedWindows.pollFirst();
        }
        return cause;
    }
}
