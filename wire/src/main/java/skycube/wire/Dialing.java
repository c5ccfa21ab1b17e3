package skycube.wire;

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
    private static final long HANDSHAKE_MILLIS = 6_000;
    private static final long REDIAL_MILLIS = 300;

    private final Connection.Dialer dialer;
    private final String self;
    private final String hub;
    private final String description;
    private final long redialMillis;
    private final LogThrottle failures = new LogThrottle();
    private @Nullable Session session;
    private long redialAt = Now.LONG_AGO;

    public Dialing(Connection.Dialer dialer, String self, String hub) {
        this(dialer, self, hub, hub, REDIAL_MILLIS);
    }

    private Dialing(Connection.Dialer dialer, String self, String hub, String description, long redialMillis) {
        this.dialer = dialer;
        this.self = self;
        this.hub = hub;
        this.description = description;
        this.redialMillis = redialMillis;
    }

    /** For a dialer whose connections go through that other node. */
    public static Dialing through(String node, Connection.Dialer dialer, String self, String hub, long redialMillis) {
        return new Dialing(dialer, self, hub, hub + " through " + node, redialMillis);
    }

    /** The session, once the hub has greeted. */
    public @Nullable Session session() {
        return session != null && session.isGreeted() ? session : null;
    }

    /** The session that runs on that connection, greeted or not. */
    public @Nullable Session sessionOn(Connection connection) {
        return session != null && session.connection() == connection ? session : null;
    }

    public void poll(long term, Catalog catalog, boolean reachesOtherHub, Now now) {
        if (session != null
                && session.silentMillis(now) > (session.isGreeted() ? HUB_SILENCE_MILLIS : HANDSHAKE_MILLIS)) {
            giveUp("", now);
        }
        if (session == null && now.elapsed() >= redialAt) {
            session = new Session(dialer.dial(hub), self, term, catalog, reachesOtherHub, now);
        }
    }

    /** Hangs up, and logs that once a minute. The remark is added to the line. */
    public void giveUp(String remark, Now now) {
        if (session != null && failures.admits(description, now)) {
            LOG.warn(
                    "A link with {} failed: {} for {} s{}",
                    description,
                    session.isGreeted() ? "the hub has been silent" : "a new connection got no answer",
                    session.silentMillis(now) / 1_000,
                    remark);
        }
        hangUp(now);
    }

    public void hangUp(Now now) {
        if (session != null) {
            session.connection().close();
            session = null;
            redialAt = now.elapsed() + redialMillis;
        }
    }
}
