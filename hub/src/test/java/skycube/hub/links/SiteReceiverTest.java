package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.CpuMeter;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetSite;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage;

class SiteReceiverTest {
    private static final Now NOW = new Now(0, 0);

    private final SiteReceiver receiver = new SiteReceiver(
            FleetSite.of(new ClusterLayout.Site(new SiteLocation("fra", "eu"), "east")),
            PeerLogProgress.NONE,
            FrameCodec.STANDARD,
            new CpuMeter(),
            0,
            NOW);

    @Test
    void framesThatComeFasterThanTheyAreAppliedEndTheChain() {
        byte[] frame = new byte[1 << 20];
        IntStream.range(0, 40).forEach(number -> receiver.onFrame(encoded(0, number, frame), false, 0, 0, NOW));

        assertThat(receiver.hasFrames()).isFalse();
        assertThat(receiver.takeReplies(NOW)).contains(new FrameMessage.Lost(new FrameChainId(1, 0)));
    }

    @Test
    void theSmallFramesThatCameDuringALongTurnAreAllTakenInTheNextAndEachIsToldItsOwnWait() {
        FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
        var later = new Now(3_000, 0);
        IntStream.range(0, 3)
                .forEach(number ->
                        receiver.onFrame(encoded(0, number, encoder.finish()), false, 0, 1_000L * number, later));
        var limit = new FrameApplyCostLimit(
                1 << 30, new WindowStore(new MemoryStore(), WorkerPool.NONE, HubCapacity.USUAL, NOW));

        assertThat(receiver.decoding(Runnable::run)).isDone();
        assertThat(receiver.takeDecoded(new NoViews(), limit, later)).hasSize(3);

        receiver.acknowledge(new BacklogPace(HubCapacity.USUAL, () -> 0), later);
        assertThat(receiver.takeReplies(later))
                .containsExactly(
                        new FrameMessage.Ack(new FrameChainId(1, 0), 1, false, 3_000),
                        new FrameMessage.Ack(new FrameChainId(1, 0), 2, false, 2_000),
                        new FrameMessage.Ack(new FrameChainId(1, 0), 3, false, 1_000));
    }

    @Test
    void chainsBeginOnlySoFast() {
        IntStream.range(0, 1_000).forEach(chain -> receiver.onFrame(encoded(chain, 0, new byte[1]), false, 0, 0, NOW));
        assertThat(receiver.chain().serial()).isLessThan(200);

        receiver.onFrame(encoded(1_000, 0, new byte[1]), false, 0, 0, new Now(1_000, 0));
        assertThat(receiver.chain().serial()).isEqualTo(1_000);
    }

    @Test
    void newChainsDoNotPutSeveralFramesOfOneSiteInWorkAtOnce() {
        var tasks = new ArrayList<Runnable>();
        for (int chain = 0; chain < 10; chain++) {
            receiver.onFrame(encoded(chain, 0, new byte[10]), false, 0, 0, NOW);
            var _ = receiver.decoding(tasks::add);
        }
        assertThat(tasks).hasSize(1);

        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
        assertThat(receiver.decoding(tasks::add)).isDone();
    }

    @Test
    void neitherAHugeFrameNorEndlessProbesAreRelayed() {
        assertThat(receiver.mayRelay(encoded(0, 1, new byte[5 << 20]), NOW)).isFalse();
        assertThat(IntStream.range(0, 100_000)
                        .filter(_ -> receiver.mayRelay(encoded(0, 1, new byte[0]), NOW))
                        .count())
                .isBetween(100L, 5_000L);
    }

    private static FrameMessage.EncodedFrame encoded(long chain, long number, byte[] frame) {
        return new FrameMessage.EncodedFrame(
                new FrameChainId(1, chain),
                number,
                FrameMessage.Role.LEAD,
                new FrameMessage.Progress(0, 0, 0, 0, 0, 0),
                Optional.empty(),
                frame);
    }

    private static final class NoViews implements KnownViews {
        @Override
        public Optional<ViewShape> shapeOf(long view) {
            return Optional.empty();
        }

        @Override
        public int queriesOf(long view) {
            return 0;
        }
    }
}
