package skycube.site.log;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skycube.site.SiteLog.Health;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Trouble;

/** Carries requests over a change of leader, so that the other two nodes refuse nothing when a leader is restarted. */
record LeaderChangeRetrier(LongSupplier elapsedMillis, Executor afterPause) {
    /** A stopped leader is replaced in about 1.5 s. A producer that gives a node 4 s must still hear why it should try another. */
    static final long LIMIT_MILLIS = 3_500;

    /** A command that gets this refusal was not proposed. */
    static final Refusal NO_LEADER = new Refusal(Trouble.UNAVAILABLE, "waiting for a leader to be elected");

    LeaderChangeRetrier(LongSupplier elapsedMillis) {
        this(elapsedMillis, LogComponents.AFTER_TICK);
    }

    /** Returns the node's health, at once unless an election is under way. */
    Health awaitLeader(Supplier<Health> health) {
        return repeat(() -> CompletableFuture.completedFuture(health.get()), Health::isElecting)
                .join();
    }

    /** @param isRepeatable whether the log applies the command once however often it comes. Only then is a try in doubt repeated. */
    CompletableFuture<Outcome> submitUntilLed(Supplier<CompletableFuture<Outcome>> submit, boolean isRepeatable) {
        return repeat(
                submit,
                outcome -> outcome.equals(NO_LEADER)
                        || outcome.equals(Replica.NO_EPOCH)
                        || isRepeatable && outcome.equals(BatchAdmissionControl.UNCONFIRMED));
    }

    /** Whoever gets {@link Refusal#OUTDATED} parses the body again, so this gives the node a moment to catch up first. */
    CompletableFuture<Outcome> pauseIfOutdated(Outcome outcome) {
        return outcome.equals(Refusal.OUTDATED)
                ? CompletableFuture.supplyAsync(() -> outcome, afterPause)
                : CompletableFuture.completedFuture(outcome);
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
