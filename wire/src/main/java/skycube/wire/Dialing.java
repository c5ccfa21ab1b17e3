package skycube.wire;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;

/** Keeps a {@link Session} with one hub: dials, gives up on silence, and dials again. */
public final class Dialing {
    /** A hub says something this often, so silence soon tells a dead way from a slow one. */
    public static final long HUB_PULSE_MILLIS = 1_500;

    public static final long HUB_SILENCE_MILLIS = FreshnessBudget.HUB_SILENCE_MILLIS;

    private static final Logger LOG = LoggerFactory.getLogger(Dialing.class);
    /** A handshake and a greeting take three round trips, and longer still if a full link drops some of their packets. */
    private static final long HANDSHAKE_MILLIS = 20_000;

    /** A try may also be stuck on a way that has failed, so the next does not wait for its end. The first to be greeted is kept. */
    private static final long NEXT_TRY_MILLIS = 6_000;

    private static final long REDIAL_MILLIS = 300;

    private final Connection.Dialer dialer;
    private final String self;
    private final String hub;
    private final String description;
    private final long redialMillis;
    private final boolean triesOverlap;
    private final LogThrottle failures = new LogThrottle();

    /** The oldest first. There are several only until the hub has greeted on one. */
    private final List<Session> sessions = new ArrayList<>();

    private long redialAt = Now.LONG_AGO;

    public Dialing(Connection.Dialer dialer, String self, String hub) {
        this(dialer, self, hub, hub, REDIAL_MILLIS, true);
    }

    private Dialing(
            Connection.Dialer dialer,
            String self,
            String hub,
            String description,
            long redialMillis,
            boolean triesOverlap) {
        this.triesOverlap = triesOverlap;
        this.dialer = dialer;
        this.self = self;
        this.hub = hub;
        this.description = description;
        this.redialMillis = redialMillis;
    }

    /** For a dialer whose connections go through that other node. */
    public static Dialing through(String node, Connection.Dialer dialer, String self, String hub, long redialMillis) {
        return new Dialing(dialer, self, hub, hub + " through " + node, redialMillis, true);
    }

    /** For a hub, whose tries must not overlap: the other hub takes two sessions for two processes, and has one stopped. */
    public static Dialing byOtherHub(Connection.Dialer dialer, String self, String hub) {
        return new Dialing(dialer, self, hub, hub, REDIAL_MILLIS, false);
    }

    /** The session, once the hub has greeted. */
    public @Nullable Session session() {
        for (Session session : sessions) {
            if (session.isGreeted()) {
                return session;
            }
        }
        return null;
    }

    /** The session that runs on that connection, greeted or not. */
    public @Nullable Session sessionOn(Connection connection) {
        for (Session session : sessions) {
            if (session.connection() == connection) {
                return session;
            }
        }
        return null;
    }

    public void poll(long term, Catalog catalog, boolean reachesOtherHub, Now now) {
        if (session() instanceof Session greeted) {
            close(other -> other != greeted);
            if (greeted.silentMillis(now) > HUB_SILENCE_MILLIS) {
                giveUp("", now);
            }
            return;
        }
        if (!sessions.isEmpty() && sessions.getFirst().silentMillis(now) > HANDSHAKE_MILLIS) {
            logFailure(sessions.getFirst(), "", now);
            sessions.removeFirst().connection().close();
        }
        if (now.elapsed() >= redialAt && (triesOverlap || sessions.isEmpty())) {
            sessions.add(new Session(dialer.dial(hub), self, term, catalog, reachesOtherHub, now));
            redialAt = now.elapsed() + NEXT_TRY_MILLIS + redialMillis;
        }
    }

    /** Hangs up, and logs that once a minute. The remark is added to the line. */
    public void giveUp(String remark, Now now) {
        if (!sessions.isEmpty()) {
            logFailure(requireNonNullElse(session(), sessions.getFirst()), remark, now);
        }
        hangUp(now);
    }

    public void hangUp(Now now) {
        if (!sessions.isEmpty()) {
            close(_ -> true);
            redialAt = now.elapsed() + redialMillis;
        }
    }

    /** Gives up that connection if it is one of these, and leaves any other try running. */
    public void hangUp(Connection connection, Now now) {
        if (sessionOn(connection) instanceof Session ended) {
            if (ended == sessions.getLast()) {
                redialAt = now.elapsed() + redialMillis;
            }
            close(session -> session == ended);
        }
    }

    private void close(Predicate<Session> isUnwanted) {
        sessions.stream()
                .filter(isUnwanted)
                .forEach(session -> session.connection().close());
        sessions.removeIf(isUnwanted);
    }

    private void logFailure(Session session, String remark, Now now) {
        if (failures.admits(description, now)) {
            LOG.warn(
                    "A link with {} failed: {} for {} s{}",
                    description,
                    session.isGreeted() ? "the hub has been silent" : "a new connection got no answer",
                    session.silentMillis(now) / 1_000,
                    remark);
        }
    }
}
