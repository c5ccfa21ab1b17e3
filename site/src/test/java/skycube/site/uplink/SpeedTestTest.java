package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.Session;
import skycube.wire.SessionMessage;

final class SpeedTestTest implements Connection {
    private static final long ROUND_TRIP_MILLIS = 300;
    private static final long MINUTE_MILLIS = 60_000;

    private final SpeedTest test = new SpeedTest();
    private long bytesPerSecond = Long.MAX_VALUE;
    private long time;
    private long repliesAt;
    private long sentBytes;
    private final Session session = new Session(this, "fra", 1, Catalog.EMPTY, true, new Now(0, 0));

    @Test
    void aSoundWayIsFoundFasterWithinThreeSeconds() {
        bytesPerSecond = 2_500_000;

        assertThat(millisToShowFasterThan(100_000)).isLessThan(3_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 4_000, 25_000, 120_000})
    void aWayOfTheSameRateIsNeverFoundFasterAndLosesLittleToTheTest(long rate) {
        bytesPerSecond = rate;

        assertThat(millisToShowFasterThan(rate)).isEqualTo(MINUTE_MILLIS);
        assertThat(sentBytes).isLessThan(10 * rate);
    }

    /** It gives up after a minute. */
    private long millisToShowFasterThan(long rate) {
        for (; time < MINUTE_MILLIS && !test.showsFasterThan(rate, session, new Now(time, 0)); time += 10) {
            if (time >= repliesAt) {
                session.handle(new SessionMessage.PaddingHeard());
            }
        }
        return time;
    }

    @Override
    public void send(byte[] message) {
        sentBytes += message.length;
        repliesAt = time + ROUND_TRIP_MILLIS + 1_000 * message.length / bytesPerSecond;
    }

    @Override
    public String peer() {
        return "west";
    }

    @Override
    public void close() {}

    @Override
    public long heardAt() {
        return time;
    }
}
