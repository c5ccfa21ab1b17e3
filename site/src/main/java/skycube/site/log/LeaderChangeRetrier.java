package skycube.site.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;

/** Carries requests over a change of leader, so that the other two nodes refuse nothing when a leader is restarted. */
record LeaderChangeRetrier(BooleanSupplier isElecting, LongSupplier elapsedMillis, Executor afterPause) {
    /** An election takes up to 2 s. A producer that gives a node 5 s must still hear why it should try another. */
    static final long LIMIT_MILLIS = 3_500;

    static final Refusal NO_LEADER = new Refusal(Trouble.UNAVAILABLE, "waiting for a leader to be elected");

    LeaderChangeRetrier(BooleanSupplier isElecting, LongSupplier elapsedMillis) {
        this(
                isElecting,
                elapsedMillis,
                CompletableFuture.delayedExecutor(100, MILLISECONDS, Thread::startVirtualThread));
    }

    /** Returns at once unless an election is under way. */
    void awaitLeader() {
        repeat(() -> CompletableFuture.completedFuture(isElecting.getAsBoolean()), electing -> electing)
                .join();
    }

    /** Only for a command that the log applies once however often it comes, since a try that has failed may yet take effect. */
    CompletableFuture<Outcome> submitUntilLed(Supplier<CompletableFuture<Outcome>> submit) {
        return repeat(
                () -> isElecting.getAsBoolean() ? CompletableFuture.completedFuture(NO_LEADER) : submit.get(),
                LeaderChangeRetrier::isDueToElection);
    }

    private static boolean isDueToElection(Outcome outcome) {
        return outcome instanceof Refusal
                && List.of(NO_LEADER, BatchAdmissionControl.UNCONFIRMED, Replica.NO_EPOCH)
                        .contains(outcome);
    }

    private <T> CompletableFuture<T> repeat(Supplier<CompletableFuture<T>> attempt, Predicate<T> hasFailed) {
        return repeat(attempt, hasFailed, elapsedMillis.getAsLong() + LIMIT_MILLIS);
    }

    private <T> CompletableFuture<T> repeat(
            Supplier<CompletableFuture<T>> attempt, Predicate<T> hasFailed, long deadline) {
        return attempt.get()
                .thenCompose(result -> hasFailed.test(result) && elapsedMillis.getAsLong() < deadline
                        ? CompletableFuture.completedFuture(result)
                                .thenComposeAsync(_ -> repeat(attempt, hasFailed, deadline), afterPause)
                        : CompletableFuture.completedFuture(result));
    }
}
