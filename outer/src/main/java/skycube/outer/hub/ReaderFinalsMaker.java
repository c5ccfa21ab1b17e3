package skycube.outer.hub;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.cube.WindowSeries;
import skycube.hub.Hub;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.ReaderBacklog;
import skycube.outer.ScanLimit;
import skycube.outer.UnansweredException;
import skycube.wire.QueryDefinition;

/**
 * Makes every final of every derived query, oldest first, whether or not anybody reads it. It tells the hub how far it has got, and the hub
 * holds the sources' windows until then. It has one thread, at which the queries take turns.
 */
public final class ReaderFinalsMaker {

    private static final long POLL_MILLIS = 1_000;

    /** A query's turn ends after so long, or after so many windows. */
    private static final long TURN_MILLIS = 250;

    private static final int WINDOWS_IN_A_TURN = 4_096;

    /** A window that cannot be made yet is tried ever more rarely, down to once in this time. From then on the later ones are made without it. */
    private static final long PATIENCE_MILLIS = 60_000;

    /** Finding out what a query still reads takes a child, and an earlier answer only holds a little more. */
    private static final long HOLD_RENEWAL_MILLIS = 60_000;

    private enum Attempt {
        STORED,
        /** This hub can never make it. */
        LACKING,
        WAITING
    }

    private static final class State {
        long holdRenewedAt;

        /** The start of the window that was last found waiting, since when it is, and when it is tried again. */
        long waiting = Long.MIN_VALUE;

        long waitingSince;
        long retryAt;

        /** The start of the next window that has not been tried, of those after the waiting one. */
        long ahead;
    }

    private final HubThreadCaller hub;
    private final DerivedAnswers answers;
    private final Supplier<QueryHistories> catalog;
    private final Map<Long, State> states = new HashMap<>();

    private ReaderFinalsMaker(HubThreadCaller hub, DerivedAnswers answers, Supplier<QueryHistories> catalog) {
        this.hub = hub;
        this.answers = answers;
        this.catalog = catalog;
    }

    public static void start(HubThreadCaller hub, StandingAnswerService standing, Supplier<QueryHistories> catalog) {
        hub.start(new ReaderFinalsMaker(hub, standing.derived(), catalog)::work);
    }

    private void work() {
        try {
            while (true) {
                hub.pause(giveEachATurn() ? 1 : POLL_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether some query has more to do at once. */
    private boolean giveEachATurn() throws InterruptedException {
        List<ReaderBacklog> backlogs;
        try {
            backlogs = catalog.get().derivedPeriods().isEmpty() ? List.of() : hub.ask(Hub::readerBacklogs);
        } catch (RuntimeException | StackOverflowError e) {
            hub.reportIfUnexpected(Kind.BACKGROUND_TASK, "the finals of queries over answers", e);
            return false;
        }
        states.keySet()
                .retainAll(backlogs.stream()
                        .map(backlog -> backlog.period().definition().id())
                        .collect(Collectors.toSet()));
        boolean hasMore = false;
        for (ReaderBacklog backlog : backlogs) {
            QueryDefinition query = backlog.period().definition();
            try {
                hasMore |= takeTurn(backlog, states.computeIfAbsent(query.id(), _ -> new State()));
            } catch (RuntimeException | StackOverflowError e) {
                hub.reportIfUnexpected(Kind.BACKGROUND_TASK, query.name(), e);
            }
        }
        return hasMore;
    }

    private boolean takeTurn(ReaderBacklog backlog, State state) throws InterruptedException {
        QueryDefinition query = backlog.period().definition();
        WindowSeries windows = query.windows();
        long began = hub.wallMillis();
        long start = Math.max(backlog.madeBefore(), backlog.wantedFrom());
        long firstLacking = start > backlog.madeBefore() ? backlog.madeBefore() : Long.MAX_VALUE;
        boolean isWaiting = start == state.waiting && began < state.retryAt && began >= state.waitingSince;
        for (int done = 0; !isWaiting && start < backlog.readyBefore() && hasTime(began, done); done++) {
            Attempt attempt = make(query, start);
            isWaiting = attempt == Attempt.WAITING;
            if (isWaiting) {
                noteWaiting(start, state);
            } else {
                firstLacking = Math.min(firstLacking, attempt == Attempt.LACKING ? start : Long.MAX_VALUE);
                start += windows.slide();
            }
        }
        report(backlog, start, firstLacking, state);
        if (!isWaiting || began - state.waitingSince < PATIENCE_MILLIS) {
            return !isWaiting && start < backlog.readyBefore();
        }
        state.ahead = Math.max(state.ahead, start + windows.slide());
        for (int done = 0; state.ahead < backlog.readyBefore() && hasTime(began, done); done++) {
            var _ = make(query, state.ahead);
            state.ahead += windows.slide();
        }
        return state.ahead < backlog.readyBefore();
    }

    private boolean hasTime(long began, int done) {
        return done == 0 || (done < WINDOWS_IN_A_TURN && Math.abs(hub.wallMillis() - began) < TURN_MILLIS);
    }

    private void noteWaiting(long start, State state) {
        long time = hub.wallMillis();
        state.waitingSince = state.waiting == start ? Math.min(state.waitingSince, time) : time;
        state.waiting = start;
        state.retryAt = time + Math.min(PATIENCE_MILLIS, (time - state.waitingSince) / 2);
    }

    private void report(ReaderBacklog backlog, long madeBefore, long firstLacking, State state)
            throws InterruptedException {
        QueryDefinition query = backlog.period().definition();
        Map<Long, Long> readsAfter = renewedHold(query, madeBefore, state);
        if (madeBefore > backlog.madeBefore() || !readsAfter.isEmpty()) {
            hub.ask((it, _) -> {
                it.readerProgress().noteMade(query, backlog.madeBefore(), madeBefore, firstLacking, readsAfter);
                return true;
            });
        }
    }

    /** It is empty if the last one stands. */
    private Map<Long, Long> renewedHold(QueryDefinition query, long start, State state) throws InterruptedException {
        if (Math.abs(hub.wallMillis() - state.holdRenewedAt) < HOLD_RENEWAL_MILLIS) {
            return Map.of();
        }
        state.holdRenewedAt = hub.wallMillis();
        try {
            return answers.readsAfter(query, query.windows().window(start));
        } catch (RuntimeException | StackOverflowError e) {
            hub.reportIfUnexpected(Kind.BACKGROUND_TASK, query.name(), e);
            return Map.of();
        }
    }

    private Attempt make(QueryDefinition query, long start) throws InterruptedException {
        try {
            if (answers.isStored(query, query.windows().window(start))) {
                return Attempt.STORED;
            }
            DerivedAnswers.Outcome outcome =
                    answers.forScan(query, start, true, true, ScanLimit.untimed(query.owner(), false, () -> false));
            return outcome.answer().isPresent()
                    ? Attempt.STORED
                    : outcome.loss().isPresent() ? Attempt.LACKING : Attempt.WAITING;
        } catch (UnansweredException e) {
            return e.reason() == UnansweredException.Reason.EXPIRED || e.reason() == UnansweredException.Reason.FAILED
                    ? Attempt.LACKING
                    : Attempt.WAITING;
        } catch (RuntimeException | StackOverflowError e) {
            hub.reportIfUnexpected(Kind.BACKGROUND_TASK, query.name(), e);
            return Attempt.WAITING;
        }
    }
}
