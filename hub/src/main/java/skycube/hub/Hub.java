package skycube.hub;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.wire.Connection;
import skycube.wire.Definition;
import skycube.wire.Endpoint;
import skycube.wire.FrameCodec;
import skycube.wire.Layout;

/**
 * A hub's logic. The thread that drives it as an {@link Endpoint} makes every other call too, and is the one on which
 * futures complete and streams are fed.
 */
public final class Hub implements Endpoint {
    /**
     * @param workers for evaluating answers; may run tasks in place
     * @param memoryBytes how much of the ledger stays in memory
     * @param finalsMillis how long final answers are kept
     */
    public record Parts(
            Layout layout,
            String name,
            Store store,
            Connection.Dialer dialer,
            FrameCodec codec,
            Executor workers,
            RandomGenerator random,
            long memoryBytes,
            long finalsMillis) {}

    /** A query as an operator puts it. The caller has checked its durations. */
    public record Request(
            String name,
            String sql,
            long windowMillis,
            long slideMillis,
            long refreshMillis,
            boolean bounded,
            OptionalLong since,
            String owner) {}

    /**
     * @param name the definition's own, or {@code NAME~ID} if an older one has that
     * @param sharedWith how many other queries use its view
     * @param bytesPerMinute by site, what its view has lately cost on the link
     */
    public record Standing(
            String name, Definition definition, String view, int sharedWith, SortedMap<String, Long> bytesPerMinute) {}

    public sealed interface Registration {}

    /** It is stored on two machines. */
    public record Registered(Standing query, boolean isNew) implements Registration {}

    public record NameTaken(Standing holder) implements Registration {}

    /** No second machine confirmed it in time. It may still take effect, and putting it again is safe. */
    public record Unconfirmed() implements Registration {}

    public enum Deletion {
        DELETED,
        UNKNOWN,
        UNCONFIRMED
    }

    /** @param sharedWith the queries that use that view already */
    public record Explanation(String view, List<String> sites, List<String> sharedWith) {}

    public sealed interface Lookup {}

    public record Found(Answer answer) implements Lookup {}

    /** There is no such query or window. */
    public record NotFound(String detail) implements Lookup {}

    public record Expired(String detail) implements Lookup {}

    /** The hub has no answer yet that does not regress. Ask again. */
    public record NotYet(String detail) implements Lookup {}

    /** Takes a query's answers. It must not block. */
    public interface Follower {
        void onAnswer(Answer answer);

        /** The query was deleted. */
        void onEnd();

        /** Once false, the hub forgets this follower. */
        boolean isOpen();
    }

    /**
     * @param route the hub that the site's frames come through, or empty if none do
     * @param silentMillis since it was last heard
     * @param linkRate the site's estimate, in bytes a second
     * @param windowsOwed ended windows, counted once for each plan, that wait for this site
     * @param millisToFinal expected, from the backlog and the rate
     */
    public record SiteStatus(
            String site,
            String region,
            String route,
            boolean reachable,
            long silentMillis,
            long position,
            long bytesReceived,
            long bytesPerMinute,
            long linkRate,
            Set<Answer.Degradation> degradedBy,
            long backlogBytes,
            int windowsOwed,
            long millisToFinal) {}

    /** @param waitingFor why the hub does not serve yet; empty if it does */
    public record Status(
            Optional<String> waitingFor, boolean peerReachable, int queries, int views, List<SiteStatus> sites) {}

    /** Recovers from the store. */
    public Hub(Parts parts, Now now) {}

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {}

    @Override
    public void onClose(Connection connection, Now now) {}

    @Override
    public void poll(Now now) {}

    /** While {@code waitingFor} is present, no other question may be put. */
    public Status status(Now now) {
        throw new UnsupportedOperationException();
    }

    /** The same as in {@link #status}, but cheap. */
    public Optional<String> waitingFor() {
        throw new UnsupportedOperationException();
    }

    /** @throws SqlException if the text is outside the dialect */
    public CompletableFuture<Registration> register(Request request, Now now) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Deletion> delete(String name, Now now) {
        throw new UnsupportedOperationException();
    }

    public Optional<Standing> query(String name) {
        throw new UnsupportedOperationException();
    }

    public List<Standing> queries() {
        throw new UnsupportedOperationException();
    }

    /** @throws SqlException if the text is outside the dialect */
    public Explanation explain(String sql) {
        throw new UnsupportedOperationException();
    }

    /** @throws IllegalArgumentException if {@code after} is no revision */
    public CompletableFuture<Lookup> answer(String name, long start, @Nullable String after, Now now) {
        throw new UnsupportedOperationException();
    }

    /**
     * Feeds the follower as the contract's streams are fed. Returns false if there is no such query.
     *
     * @throws IllegalArgumentException if {@code after} is no revision
     */
    public boolean follow(String name, OptionalLong from, @Nullable String after, Follower follower, Now now) {
        throw new UnsupportedOperationException();
    }

    /**
     * Answers one query over one span from the sites' cubes, with what has come when it is final or the time is up.
     *
     * @throws SqlException if the text is outside the dialect
     */
    public CompletableFuture<Lookup> lookBack(String sql, Span span, long timeoutMillis, Now now) {
        throw new UnsupportedOperationException();
    }

    /** Windows that end after that time no longer wait for the site. Completes with whether a second machine has it. */
    public CompletableFuture<Boolean> writeOff(String site, long from, Now now) {
        throw new UnsupportedOperationException();
    }
}
