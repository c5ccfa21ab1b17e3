package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.hub.model.CpuMeter;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.FrameMessage.Role;

final class DecodeQueueTest {
    private static final Now NOW = new Now(0, 0);
    private static final byte[] EMPTY_FRAME = FrameCodec.STANDARD.encoder().finish();

    private final List<Runnable> tasks = new ArrayList<>();
    private final DecodeQueue queue = new DecodeQueue(tasks::add);

    @Test
    void aFrameThatIsSlowToDecodeHoldsUpNeitherTheHubNorAnotherSitesFrame() {
        SiteReceiver slow = lineWithFrame("fra");
        SiteReceiver quick = lineWithFrame("gru");
        assertThat(queue.takeDecoded(NOW)).isEmpty();

        assertThat(queue.hasWork()).isFalse();

        tasks.getLast().run();
        assertThat(queue.hasWork()).isTrue();
        assertThat(queue.takeDecoded(NOW)).containsExactly(quick);

        tasks.getFirst().run();
        assertThat(queue.takeDecoded(NOW)).containsExactly(slow);
        assertThat(tasks).hasSize(2);
    }

    @Test
    void aLargeFrameIsNotStarvedByTheSmallOnesOfManySites() {
        for (int site = 0; site < 100; site++) {
            lineWithFrame("s" + site, new byte[30_000]);
        }
        assertThat(queue.takeDecoded(NOW)).isEmpty();
        lineWithFrame("fra", new byte[100_000]);

        assertThat(queue.takeDecoded(NOW)).isEmpty();
        assertThat(tasks).hasSize(101);
    }

    @Test
    void aSmallFrameDoesNotWaitForTheRoomThatAFloodsFramesHaveTaken() {
        lineWithFrame("fra", new byte[3_000_000]);
        assertThat(queue.takeDecoded(NOW)).isEmpty();
        lineWithFrame("lis", new byte[500_000]);
        SiteReceiver small = lineWithFrame("gru");

        assertThat(queue.hasWork()).isTrue();
        assertThat(queue.takeDecoded(NOW)).isEmpty();
        assertThat(tasks).hasSize(2);

        tasks.getLast().run();
        assertThat(queue.takeDecoded(NOW)).containsExactly(small);
    }

    @Test
    void aFrameOfAChainThatHasEndedMeanwhileDoesNotPassForTheNewChainsFirst() {
        SiteReceiver receiver = lineWithFrame("fra");
        assertThat(queue.takeDecoded(NOW)).isEmpty();
        sendFirstFrame(receiver, new FrameChainId(2, 0), EMPTY_FRAME);

        tasks.getFirst().run();
        assertThat(queue.takeDecoded(NOW)).isEmpty();

        tasks.getLast().run();
        assertThat(queue.takeDecoded(NOW)).containsExactly(receiver);
    }

    @Test
    void afterALargeCommitFramesGatherForAMomentUnlessTheyFillATurn() {
        queue.onCommitted(100_000, NOW);
        SiteReceiver small = lineWithFrame("fra");
        queue.takeDecoded(NOW);
        tasks.getLast().run();
        assertThat(queue.takeDecoded(new Now(199, 0))).isEmpty();
        assertThat(queue.hasWork()).isFalse();
        assertThat(queue.takeDecoded(new Now(200, 0))).containsExactly(small);

        queue.onCommitted(100_000, NOW);
        SiteReceiver large = lineWithFrame("gru", new byte[1_000_000]);
        queue.takeDecoded(NOW);
        tasks.getLast().run();
        assertThat(queue.takeDecoded(NOW)).containsExactly(large);
    }

    @Test
    void aSiteWithMoreFramesHasThemDecodedInTimeForTheNextTurn() {
        SiteReceiver receiver = lineWithFrame("fra");

        queue.onTaken(List.of(receiver));
        tasks.getLast().run();

        assertThat(queue.takeDecoded(NOW)).containsExactly(receiver);
    }

    private SiteReceiver lineWithFrame(String site) {
        return lineWithFrame(site, EMPTY_FRAME);
    }

    private SiteReceiver lineWithFrame(String site, byte[] frame) {
        var layout = new ClusterLayout(
                Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(new SiteLocation(site, "europe"), "east")));
        var receiver = new SiteReceiver(
                Fleet.draft(layout, 1).site(site).orElseThrow(),
                PeerLogProgress.NONE,
                FrameCodec.STANDARD,
                new CpuMeter(),
                0,
                NOW);
        sendFirstFrame(receiver, new FrameChainId(1, 0), frame);
        return receiver;
    }

    private void sendFirstFrame(SiteReceiver receiver, FrameChainId chain, byte[] frame) {
        receiver.onFrame(
                new EncodedFrame(chain, 0, Role.LEAD, new Progress(0, 0, 0, 0, 0, 0), Optional.empty(), frame),
                false,
                0,
                0,
                NOW);
        queue.addIfItHasFrames(receiver);
    }
}
