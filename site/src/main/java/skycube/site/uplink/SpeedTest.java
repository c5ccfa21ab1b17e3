package skycube.site.uplink;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Session;

/**
 * Finds out whether the route to a hub is clearly faster than a given rate, by timing padding messages. An empty one
 * measures the round trip. The next ones grow only while they cross at the wanted rate, so the test costs a starved
 * link little.
 */
final class SpeedTest {
    private static final int FIRST_BYTES = 500;
    private static final int GROWTH = 4;
    private static final int CLEARLY_FASTER = 2;

    /** Round trips vary by this much, since each end handles messages only once in a turn. */
    private static final long JITTER_MILLIS = 150;

    /** After a longer break in the calls it is not known when a reply came. */
    private static final long BREAK_MILLIS = 500;

    /** A first failure may come of a long turn, so the test is soon repeated. Later ones are followed by a long rest. */
    private static final long FIRST_REST_MILLIS = 2_000;

    private static final long LATER_REST_MILLIS = 20_000;

    private record Round(Session session, int bytes, long sentAt) {}

    private @Nullable Round round;
    private long roundTripMillis;
    private long calledAt = Now.LONG_AGO;
    private long restMillis = FIRST_REST_MILLIS;
    private long restsUntil = Now.LONG_AGO;

    /** Takes the test a step further, and returns whether it has just shown that. Call it in every turn while that matters. */
    boolean showsFasterThan(long bytesPerSecond, Session session, Now now) {
        if (now.since(calledAt) > BREAK_MILLIS) {
            round = null;
            restMillis = FIRST_REST_MILLIS;
        }
        calledAt = now.elapsed();
        if (session.isPaddingUnderWay() || now.elapsed() < restsUntil) {
            return false;
        }
        Round ended = round;
        round = null;
        if (ended == null || ended.session != session) {
            send(session, 0, now);
            return false;
        }
        return judge(ended, CLEARLY_FASTER * Math.max(1, bytesPerSecond), now);
    }

    private boolean judge(Round ended, long soughtRate, Now now) {
        long millis = now.since(ended.sentAt);
        long allowedMillis = 1_000L * ended.bytes / soughtRate;
        if (millis < allowedMillis) {
            return true;
        }
        roundTripMillis = ended.bytes == 0 ? millis : roundTripMillis;
        if (millis <= roundTripMillis + JITTER_MILLIS + allowedMillis) {
            send(ended.session, Math.max(FIRST_BYTES, GROWTH * ended.bytes), now);
        } else {
            restsUntil = now.elapsed() + restMillis;
            restMillis = LATER_REST_MILLIS;
        }
        return false;
    }

    private void send(Session session, int bytes, Now now) {
        round = new Round(session, bytes, now.elapsed());
        session.sendPadding(bytes, now);
    }
}
