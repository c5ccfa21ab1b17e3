package skycube.wire;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;

/** Keeps a {@link Session} with one hub: dials, gives up on silence, and dials again. */
public final class Dialing {
    /** A hub says something this often, so silence soon tells a dead way from a slow one. */
    public static final long HUB_PULSE_MILLIS = 1_500;

    public static final long HUB_SILENCE_MILLIS = 4_000;

    private static final long HANDSHAKE_MILLIS = 6_000;
    private static final long REDIAL_MILLIS = 300;

    private final Connection.Dialer dialer;
    private final String self;
    private final String hub;
    private @Nullable Session session;
    private long redialAt = Now.LONG_AGO;

    public Dialing(Connection.Dialer dialer, String self, String hub) {
        this.dialer = dialer;
        this.self = self;
        this.hub = hub;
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
            hangUp(now);
        }
        if (session == null && now.elapsed() >= redialAt) {
            session = new Session(dialer.dial(hub), self, term, catalog, reachesOtherHub, now);
        }
    }

    public void hangUp(Now now) {
        hangUpFor(REDIAL_MILLIS, now);
    }

    public void hangUpFor(long millis, Now now) {
        if (session != null) {
            session.connection().close();
            session = null;
            redialAt = now.elapsed() + millis;
        }
    }
}
