package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;

final class PeerClockTranslatorTest {
    private static final long PEER_AHEAD_MILLIS = 700_000;

    private final PeerClockTranslator peer = new PeerClockTranslator();

    @Test
    void nothingIsKnownBeforeTheFirstReading() {
        assertThat(peer.translate(1_000)).isEqualTo(Now.LONG_AGO);
    }

    @Test
    void aTranslatedTimeIsEarlyByAboutTheQuickestCrossing() {
        peer.onReading(PEER_AHEAD_MILLIS, 9_000);
        assertThat(peer.translate(20_000)).isEqualTo(PEER_AHEAD_MILLIS + 11_000);

        peer.onReading(PEER_AHEAD_MILLIS + 10_000, 10_100);
        peer.onReading(PEER_AHEAD_MILLIS + 15_000, 19_000);
        assertThat(peer.translate(20_000) - PEER_AHEAD_MILLIS).isBetween(19_890L, 19_900L);
    }

    @Test
    void aTranslatedTimeIsNeverLateThoughThePeersClockRunsSlow() {
        long day = 86_400_000;
        for (long own = 0; own <= day; own += PeerClockTranslator.READING_GAP_MILLIS) {
            peer.onReading(own - own / 2_000, own + 50);
        }

        assertThat(peer.translate(day)).isLessThanOrEqualTo(day - day / 2_000);
    }
}
