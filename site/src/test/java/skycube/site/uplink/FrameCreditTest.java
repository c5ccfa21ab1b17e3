package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Ack;

class FrameCreditTest {
    /** The names and counts of 50,000 domains. */
    private static final long FIRST_LISTING_BYTES = 250_000;

    private final FrameCredit credit = new FrameCredit();
    private long frames;

    @Test
    void aListingsFirstNamesDoNotGiveWayToAHubThatIsALittleLate() {
        sendFrameThatWaits(5_000);

        assertThat(credit.mostBacklogBytes()).isBetween(FIRST_LISTING_BYTES, 2 * FIRST_LISTING_BYTES);
    }

    @Test
    void theyDoToOneThatIsFarBehindAndNothingDoesOnceItHasCaughtUp() {
        sendFrameThatWaits(12_000);
        assertThat(credit.mostBacklogBytes()).isLessThan(FIRST_LISTING_BYTES);

        sendFrameThatWaits(500);
        assertThat(credit.mostBacklogBytes()).isEqualTo(Long.MAX_VALUE);
    }

    private void sendFrameThatWaits(long millis) {
        credit.onSent(20_000);
        credit.onAck(new Ack(new FrameChainId(1, 0), ++frames, false, millis), new Now(0, 0));
    }
}
