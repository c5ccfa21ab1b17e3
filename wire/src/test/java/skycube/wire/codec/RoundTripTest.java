package skycube.wire.codec;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.wire.FrameCodec;

final class RoundTripTest {
    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyReportArrivesAsItWasSent(int seed) {
        sendRandomFrames(new LearningCodec(), seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void bothEndsForgetAlikeWhenMemoryIsShort(int seed) {
        sendRandomFrames(new LearningCodec(1L << 8 + seed % 12), seed);
    }

    private static void sendRandomFrames(FrameCodec codec, int seed) {
        var link = new Link(codec);
        var reports = new RandomReports(new SplittableRandom(seed));
        for (int frame = 0; frame < 150; frame++) {
            link.send(reports.frame());
        }
    }
}
