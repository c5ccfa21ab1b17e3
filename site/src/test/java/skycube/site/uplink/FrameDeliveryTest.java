package skycube.site.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.FlowMessage;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.LinkCongestionController;
import skycube.wire.LogHistory;
import skycube.wire.Moment;
import skycube.wire.SessionMessage;

/** West is slow, and so its frames change their way. */
class FrameDeliveryTest {
    private static final FrameMessage.Origin ORIGIN =
            new FrameMessage.Origin(0, LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false)), 0);
    private static final FrameChainId CHAIN = new FrameChainId(1, 1);
    private static final FrameScheduler.Built FRAME =
            new FrameScheduler.Built(new byte[10], new FrameMessage.Progress(0, 0, 0, 0, 0, 0));

    private final LinkCongestionController budget = new LinkCongestionController();
    private Now now = new Now(0, 0);
    private final FakeHub east = new FakeHub("east");
    private final FakeHub west = new FakeHub("west");
    private final FrameDelivery delivery = new FrameDelivery(CHAIN, ORIGIN, List.of(east.link, west.link), budget, now);

    @Test
    void aFrameThatWasLostWithTheRelayIsSentDirectly() {
        east.setRelaying(true);
        delivery.poll(now);
        west.link.send(
                new FrameMessage.EncodedFrame(
                        CHAIN, 0, FrameMessage.Role.FOLLOW, FRAME.progress(), Optional.of(ORIGIN), FRAME.frame()),
                now);
        passOverWest();

        east.setRelaying(false);

        assertWestIsSentAFrame();
    }

    @Test
    void aFrameAtWhichTheHubHasFoundAGapIsSentAgain() {
        delivery.poll(now);
        passOverWest();

        delivery.onAck(west.link, new FrameMessage.Ack(CHAIN, 1, true, 0), now);

        assertWestIsSentAFrame();
    }

    @Test
    void theWaitOfARelayedFrameDoesNotShortenTheRoundTripOfItsDirectCopy() {
        east.setRelaying(true);
        delivery.poll(now);
        delivery.add(FRAME, now);
        pass(300);
        acknowledgeFirstFrame(east, 0);
        east.setRelaying(false);
        assertWestIsSentAFrame();

        pass(300);
        acknowledgeFirstFrame(west, 280);

        assertThat(budget.roundTripMillis()).isGreaterThanOrEqualTo(300);
    }

    private void pass(long millis) {
        for (long end = now.elapsed() + millis; now.elapsed() < end; ) {
            now = new Now(now.elapsed() + 50, now.wall() + 50);
            List.of(east, west).forEach(hub -> hub.link.poll(1, Catalog.EMPTY, false, now));
        }
    }

    private void acknowledgeFirstFrame(FakeHub hub, long waitedMillis) {
        hub.link.onAck(new FrameMessage.Ack(CHAIN, 1, false, waitedMillis), Moment.exactly(now.elapsed()));
        delivery.onAck(hub.link, new FrameMessage.Ack(CHAIN, 1, false, waitedMillis), now);
    }

    private void passOverWest() {
        delivery.add(FRAME, now);
        delivery.onAck(west.link, new FrameMessage.Ack(CHAIN, 1, false, 2_500), now);
        delivery.add(FRAME, now);
        now = new Now(3_000, 3_000);
        delivery.poll(now);
    }

    private void assertWestIsSentAFrame() {
        int before = west.messages;
        delivery.poll(now);
        assertThat(west.messages).isGreaterThan(before);
    }

    private final class FakeHub implements Connection {
        final HubConnection link;
        int messages;

        FakeHub(String name) {
            link = new HubConnection("fra", name, _ -> this, new TreeMap<>(), budget);
            link.poll(1, Catalog.EMPTY, false, now);
            requireNonNull(link.dialing().sessionOn(this)).handle(new SessionMessage.Hello(name, 0, 0, 0, false));
            link.poll(1, Catalog.EMPTY, false, now);
        }

        void setRelaying(boolean relays) {
            link.onFlowControl(
                    requireNonNull(link.session()),
                    new FlowMessage.FlowControl(relays, 0, false, Long.MAX_VALUE, Long.MAX_VALUE, List.of()));
        }

        @Override
        public String peer() {
            return link.hub();
        }

        @Override
        public void send(byte[] message) {
            messages++;
        }

        @Override
        public void close() {}

        @Override
        public long heardAt() {
            return now.elapsed();
        }
    }
}
