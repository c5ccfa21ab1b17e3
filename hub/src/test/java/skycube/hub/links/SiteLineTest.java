package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Place;
import skycube.wire.Chain;
import skycube.wire.FleetSite;
import skycube.wire.FrameCodec;
import skycube.wire.Layout;
import skycube.wire.Message;

/** A site that sends more than any would. */
class SiteLineTest {
    private static final Now NOW = new Now(0, 0);

    private final SiteLine line = new SiteLine(
            FleetSite.of(new Layout.Site(new Place("fra", "eu"), "east")), PeerLog.NONE, FrameCodec.STANDARD, 0, NOW);

    @Test
    void framesThatComeFasterThanTheyAreAppliedEndTheChain() {
        byte[] frame = new byte[1 << 20];
        IntStream.range(0, 40).forEach(number -> line.onFacts(facts(0, number, frame), false, 0, 0, NOW));

        assertThat(line.hasFrames()).isFalse();
        assertThat(line.takeReplies(NOW)).contains(new Message.Lost(new Chain(1, 0)));
    }

    @Test
    void chainsBeginOnlySoFast() {
        IntStream.range(0, 1_000).forEach(chain -> line.onFacts(facts(chain, 0, new byte[1]), false, 0, 0, NOW));
        assertThat(line.chain().serial()).isLessThan(200);

        line.onFacts(facts(1_000, 0, new byte[1]), false, 0, 0, new Now(1_000, 0));
        assertThat(line.chain().serial()).isEqualTo(1_000);
    }

    @Test
    void newChainsDoNotPutSeveralFramesOfOneSiteInWorkAtOnce() {
        var tasks = new ArrayList<Runnable>();
        for (int chain = 0; chain < 10; chain++) {
            line.onFacts(facts(chain, 0, new byte[10]), false, 0, 0, NOW);
            var _ = line.decoding(tasks::add);
        }
        assertThat(tasks).hasSize(1);

        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
        assertThat(line.decoding(tasks::add)).isDone();
    }

    @Test
    void neitherAHugeFrameNorEndlessProbesAreRelayed() {
        assertThat(line.mayRelay(facts(0, 1, new byte[5 << 20]), NOW)).isFalse();
        assertThat(IntStream.range(0, 100_000)
                        .filter(_ -> line.mayRelay(facts(0, 1, new byte[0]), NOW))
                        .count())
                .isBetween(100L, 5_000L);
    }

    private static Message.Facts facts(long chain, long number, byte[] frame) {
        return new Message.Facts(
                new Chain(1, chain),
                number,
                Message.Role.LEAD,
                new Message.Progress(0, 0, 0, 0, 0, 0),
                Optional.empty(),
                frame);
    }
}
