package skycube.outer.hub;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Now;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.SharedCapacity;
import skycube.hub.Hub;
import skycube.hub.answers.stored.ExpiredFinalException;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.outer.UnansweredException;
import skycube.sql.SqlException;

/** Puts calls to a hub on the hub's own thread, and waits for their results. Any other thread may use it. */
public interface HubThreadCaller {
    interface Call<T> {
        T put(Hub hub, Now now);
    }

    /** @param expectedMillis how long the hub may take by design */
    <T> T await(long expectedMillis, Call<CompletableFuture<T>> call);

    /** For what the hub answers at once. */
    default <T> T ask(Call<T> call) {
        return await(0, (hub, now) -> CompletableFuture.completedFuture(call.put(hub, now)));
    }

    /** The time by the clock of the hub's machine. It can be read before the hub serves. */
    default long wallMillis() {
        return System.currentTimeMillis();
    }

    /** Lets the hub work for that long. A simulation overrides it, since its hub does not run on the real clock. */
    default void pause(long millis) throws InterruptedException {
        Thread.sleep(millis);
    }

    /** Takes one of those places, or returns false after that time. A simulation overrides it, as it does {@link #pause}. */
    default boolean awaitPlace(SharedCapacity places, String owner, long millis) throws InterruptedException {
        return places.awaitPlace(owner, millis, () -> false);
    }

    /** Runs the task on a thread of its own. A simulation overrides it, to say when that thread runs. */
    default void start(Runnable task) {
        Thread.startVirtualThread(task);
    }

    /**
     * Takes what has ended a stream or some background work, and returns whether it is a fault of the hub's own. A real hub counts and logs
     * such a one, and a simulation fails on it.
     */
    default boolean reportIfUnexpected(Kind kind, String subject, Throwable failure) {
        if (isExpected(failure)) {
            return false;
        }
        throw new IllegalStateException(kind + " " + subject, failure);
    }

    /** Whether it is a refusal that says what is wrong, or the end of a wait. */
    static boolean isExpected(Throwable failure) {
        return failure instanceof UnansweredException
                || failure instanceof SqlException
                || failure instanceof DuckDbException
                || failure instanceof ExpiredFinalException
                || failure instanceof InterruptedException;
    }

    /** The results of all those, once each has one. */
    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
