package skycube.app.hub;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import skycube.app.SystemClock;
import skycube.app.http.Problem;
import skycube.app.link.LinkLoop;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.outer.UnansweredException;
import skycube.outer.hub.HubThreadCaller;
import skycube.sql.SqlException;

/** Lets a request's thread call the hub. Each call runs on the hub's own thread, while the request's thread waits. */
record HubCaller(LinkLoop loop, Hub hub, FullDiskGuard diskGuard) implements HubThreadCaller {
    private static final long PATIENCE_MILLIS = 20_000;

    /** A busy machine can stall a hub for some seconds. A request waits this long for it to go on, and is then refused. */
    private static final long INTERRUPTION_MILLIS = 15_000;

    private static final long RETRY_MILLIS = 50;

    <T> T await(Call<CompletableFuture<T>> question) {
        return await(0, question);
    }

    /** It is 503 while the hub is catching up. A call may throw a {@link Problem}, an {@link SqlException} or an {@link UnansweredException}. Anything else is 500. */
    @Override
    public <T> T await(long expectedMillis, Call<CompletableFuture<T>> question) {
        return await(expectedMillis, hub::waitingFor, question);
    }

    /** The same for the deletion of a query, which a hub also takes while it is catching up. */
    <T> T awaitDeletion(Call<CompletableFuture<T>> deletion) {
        return await(0, hub::deletionsWaitFor, deletion);
    }

    private <T> T await(long expectedMillis, Supplier<Optional<String>> waitingFor, Call<CompletableFuture<T>> call) {
        Call<CompletableFuture<T>> question = (_, now) -> {
            waitingFor.get().ifPresent(HubCaller::refuseWhileCatchingUp);
            return call.put(hub, now);
        };
        long began = SystemClock.elapsed();
        while (true) {
            try {
                return awaitOnce(expectedMillis, question);
            } catch (Problem refusal) {
                boolean mayPass = refusal.status() == 503
                        && diskGuard.shortage().isEmpty()
                        && hub.isInterrupted(SystemClock.now());
                if (!mayPass || SystemClock.elapsed() - began >= INTERRUPTION_MILLIS) {
                    throw refusal;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
            }
        }
    }

    /** It is 503 unless the hub answers for all its windows. This does not wait for the loop. */
    void requireHealthy() {
        requireRunning();
        hub.healthWaitsFor().ifPresent(HubCaller::refuseWhileCatchingUp);
    }

    /** It is 503 while the hub is catching up. This does not wait for the loop. */
    void requireServing() {
        requireRunning();
        hub.waitingFor().ifPresent(HubCaller::refuseWhileCatchingUp);
    }

    /** As {@link #requireServing}, but it waits out an interruption as a call would. */
    void awaitServing() {
        if (standstill().isPresent() || hub.waitingFor().isPresent()) {
            ask((_, _) -> true);
        }
    }

    private <T> T awaitOnce(long expectedMillis, Call<CompletableFuture<T>> question) {
        requireRunning();
        long patienceMillis = expectedMillis + PATIENCE_MILLIS;
        long givenUpAt = SystemClock.elapsed() + patienceMillis;
        // Nobody waits for a call whose turn comes too late, and its client may have asked again.
        return join(
                loop.submit(now -> now.elapsed() < givenUpAt ? put(question, now) : new CompletableFuture<T>())
                        .thenCompose(reply -> reply),
                patienceMillis);
    }

    /** The answer, if it is at hand. This does not wait for the loop. */
    Optional<Answer> peek(String name, long start) {
        requireRunning();
        return hub.peek(name, start, SystemClock.now());
    }

    /** Why the hub's thread stands still, if it does. This does not wait for that thread. */
    Optional<String> standstill() {
        return diskGuard
                .shortage()
                .or(() -> hub.isStalled(SystemClock.now())
                        ? Optional.of(
                                "this hub has stood still for some seconds, perhaps for its disk; ask the other hub")
                        : Optional.empty());
    }

    /** A hub that stands still is 503 at once, so that its clients turn to the other. */
    void requireRunning() {
        standstill().ifPresent(why -> {
            throw new Problem(503, why);
        });
    }

    @Override
    public boolean reportIfUnexpected(Kind kind, String subject, Throwable failure) {
        boolean isUnexpected =
                failure instanceof Problem problem ? problem.status() == 500 : !HubThreadCaller.isExpected(failure);
        if (isUnexpected) {
            hub.failures().report(kind, subject, failure);
        }
        return isUnexpected;
    }

    private <T> CompletableFuture<T> put(Call<CompletableFuture<T>> question, Now now) {
        hub.noticePause(now);
        return hub.failures()
                .confine(
                        Kind.REQUEST,
                        "a call to the hub",
                        () -> putOrRefuse(question, now),
                        () -> CompletableFuture.failedFuture(Problem.ownFault()));
    }

    private <T> CompletableFuture<T> putOrRefuse(Call<CompletableFuture<T>> question, Now now) {
        try {
            return question.put(hub, now);
        } catch (Problem | SqlException | UnansweredException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private static void refuseWhileCatchingUp(String waitingFor) {
        throw new Problem(503, "this hub is catching up: " + waitingFor);
    }

    private static <T> T join(CompletableFuture<T> reply, long millis) {
        try {
            return reply.get(millis, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } catch (TimeoutException | InterruptedException _) {
            throw new Problem(503, "this hub is too busy to answer in time; ask again, or ask the other hub");
        }
    }
}
