package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.model.Answer;
import skycube.hub.model.Suspension;
import skycube.outer.LookupTable;
import skycube.outer.Lookups;
import skycube.outer.OuterRows;
import skycube.outer.OuterSql;
import skycube.outer.Unanswered;
import skycube.sql.Rows;
import skycube.sql.SqlException;
import skycube.wire.Definition;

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
    /** If a window with fewer rows was stopped, its rows were not the cause, and the pause is for all windows. */
    private static final long FLOOD_ROWS = 100_000;

    private static final int ENTRY_BYTES = 512;

    private record Window(long query, long start) {}

    /** @param inputs for each part, what decides its rows */
    private record Result(List<Object> inputs, OuterRows rows) {}

    private static final class State {
        final ReentrantLock turn = new ReentrantLock(true);
        final NavigableSet<Long> failedWindows = new ConcurrentSkipListSet<>();
        volatile String reason = "";
        long pausedUntilNanos = System.nanoTime();
        /** The pause is for windows whose parts have at least this many rows. */
        long pausedFromRows;
    }

    private final DuckDbPool pool;
    private final Lookups lookups;
    private final Cache<Window, Result> results;
    /** Those of deleted queries go unused, and then expire. */
    private final Cache<Long, State> states = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofDays(1))
            .build();

    OuterEvaluator(DuckDbPool pool, Lookups lookups, long cacheBytes) {
        this.pool = pool;
        this.lookups = lookups;
        results = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((Window _, Result result) -> (int)
                        Math.min(Integer.MAX_VALUE, ENTRY_BYTES + result.rows().memoryBytes()))
                .build();
    }

    Answer answer(CompiledQuery query, List<Answer> parts) throws InterruptedException {
        Span span = parts.getFirst().window();
        var sql = new OuterSql(query.cut(), query.plans());
        var window = new Window(query.definition().id(), span.start());
        List<Object> inputs = parts.stream().map(OuterEvaluator::inputOf).toList();
        Optional<OuterRows> rows = known(window, inputs);
        if (rows.isEmpty()) {
            State state = states.get(window.query(), _ -> new State());
            state.turn.lockInterruptibly();
            try {
                rows = known(window, inputs);
                rows = Optional.of(rows.isPresent() ? rows.get() : run(query, sql, parts, state));
                results.put(window, new Result(inputs, rows.get()));
            } finally {
                state.turn.unlock();
            }
        }
        return sql.answer(span, parts, rows.get());
    }

    Optional<Suspension> suspensionOf(Definition query) {
        return Optional.ofNullable(states.getIfPresent(query.id()))
                .filter(state -> !state.failedWindows.isEmpty())
                .map(state -> new Suspension(state.reason, List.copyOf(state.failedWindows)));
    }

    /** A final answer's rows follow from what it covers. An open one's are known by their identity, and are not kept alive by it. */
    private static Object inputOf(Answer part) {
        return List.of(part.sites(), part.missing(), part.isFinal() ? "final" : new SameRows(part.rows()));
    }

    private Optional<OuterRows> known(Window window, List<Object> inputs) {
        return Optional.ofNullable(results.getIfPresent(window))
                .filter(result -> result.inputs().equals(inputs))
                .map(Result::rows);
    }

    private OuterRows run(CompiledQuery query, OuterSql sql, List<Answer> parts, State state)
            throws InterruptedException {
        long inputRows = parts.stream().mapToLong(part -> part.rows().count()).sum();
        if (System.nanoTime() - state.pausedUntilNanos < 0 && inputRows >= state.pausedFromRows) {
            throw new Unanswered(
                    Unanswered.Reason.NOT_YET,
                    "the query is suspended, and is tried again within a minute: " + state.reason);
        }
        Span window = parts.getFirst().window();
        List<LookupTable> tables = query.definition().cut().orElseThrow().lookups().stream()
                .map(lookups::upload)
                .toList();
        try (DuckDbSession session =
                pool.open(Math.min(MAX_RUN_MILLIS, RUN_MILLIS + inputRows / ROWS_PER_MILLISECOND), () -> false)) {
            for (int place = 0; place < tables.size(); place++) {
                session.load(tables.get(place)
                        .asTable(query.cut().tables().get(place), OptionalLong.empty(), OptionalLong.empty()));
            }
            OuterRows rows = sql.rows(session, window, parts);
            state.failedWindows.remove(window.start());
            return rows;
        } catch (SqlException e) {
            boolean isFinal = parts.stream().allMatch(Answer::isFinal);
            throw failure(state, window, isFinal ? Unanswered.Reason.FAILED : Unanswered.Reason.NOT_YET, e.problem());
        } catch (DuckDbException e) {
            if (e.kind() == DuckDbException.Kind.UNAVAILABLE) {
                throw new Unanswered(Unanswered.Reason.NOT_YET, e.getMessage() + "; ask again");
            }
            state.pausedUntilNanos = System.nanoTime() + PAUSE_AFTER_STOP.toNanos();
            state.pausedFromRows = inputRows < FLOOD_ROWS ? 0 : inputRows / 4;
            throw failure(
                    state,
                    window,
                    Unanswered.Reason.NOT_YET,
                    "the SQL above the aggregation is too costly: " + e.getMessage());
        }
    }

    private static Unanswered failure(State state, Span window, Unanswered.Reason reason, String detail) {
        state.reason = detail;
        state.failedWindows.add(window.start());
        if (state.failedWindows.size() > Suspension.MOST_WINDOWS) {
            state.failedWindows.pollFirst();
        }
        return new Unanswered(reason, detail);
    }

    private static final class SameRows extends WeakReference<Rows> {
        SameRows(Rows rows) {
            super(rows);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof SameRows same && get() != null && get() == same.get();
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }
}
