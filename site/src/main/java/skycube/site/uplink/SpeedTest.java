package skycube.site.uplink;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Session;

/**
 * Finds out whether the way to a hub is clearly faster than a given rate, by timing padding. The padding begins small and
 * grows only while it crosses quickly. So the test takes about two seconds of a starved link at most, and then rests.
 */
final class SpeedTest {
    private static final int FIRST_BYTES = 1_000;
    private static final int GROWTH = 4;
    private static final int CLEARLY_FASTER = 2;

    /** A round trip of 300 ms, and as much for the bytes. */
    private static final long QUICK_MILLIS = 600;

    /** Padding that was not quick is followed by a rest this many times as long as it took. */
    private static final int REST_FACTOR = 10;

    private record Round(Session session, int bytes, long sentAt) {}

    private @Nullable Round round;
    private long calledAt = Now.LONG_AGO;
    private long restsUntil = Now.LONG_AGO;

    /** Takes the test a step further, and returns whether it has just shown that. Call it in every turn while that matters. */
    boolean showsFasterThan(long bytesPerSecond, Session session, Now now) {
        // After a break in the calls it is not known when the reply came.
        round = now.since(calledAt) > QUICK_MILLIS ? null : round;
        calledAt = now.elapsed();
        if (session.isPaddingUnderWay() || now.elapsed() < restsUntil) {
            return false;
        }
        Round ended = round;
        round = null;
        if (ended == null || ended.session != session) {
            send(session, FIRST_BYTES, now);
            return false;
        }
        long millis = Math.max(1, now.since(ended.sentAt));
        if (1_000L * ended.bytes / millis > CLEARLY_FASTER * bytesPerSecond) {
            return true;
        }
        if (millis <= QUICK_MILLIS) {
            send(session, GROWTH * ended.bytes, now);
        } else {
            restsUntil = now.elapsed() + REST_FACTOR * millis;
        }
        return false;
    }

    private void send(Session session, int bytes, Now now) {
        round = new Round(session, bytes, now.elapsed());
        session.sendPadding(bytes, now);
    }
}
