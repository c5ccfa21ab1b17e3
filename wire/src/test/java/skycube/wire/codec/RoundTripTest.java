package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.ViewShape;
import skycube.testing.Slow;
import skycube.wire.FrameCodec;
import skycube.wire.StatelessFrameCodec;

final class RoundTripTest {
    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void anyReportArrivesAsItWasSent(int seed) {
        sendRandomFrames(new LearningCodec(), seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void bothEndsForgetAlikeWhenMemoryIsShort(int seed) {
        sendRandomFrames(new LearningCodec(1L << 8 + seed % 12), seed);
    }

    @Test
    void valuesThatOverflowTheModelsStillArrive() {
        var link = new Link(new LearningCodec());
        var random = new SplittableRandom(1);
        var shape = new ViewShape(List.of(), List.of(Fold.COUNT, Fold.COUNT, Fold.SUM, Fold.MIN, Fold.MAX), 0);
        for (int frame = 0; frame < 2_000; frame++) {
            link.send(List.of(Tables.report(
                    shape,
                    cells -> IntStream.range(0, shape.width())
                            .forEach(measure -> cells.set(
                                    cells.row(new GroupKeyBuilder()),
                                    measure,
                                    random.nextInt(3) == 0 ? 1 : Long.MAX_VALUE)))));
        }
    }

    @Test
    void largeSumsArriveInFull() {
        var random = new Random(1);
        for (FrameCodec codec : List.of(new LearningCodec(), new StatelessFrameCodec())) {
            var link = new Link(codec);
            for (int frame = 0; frame < 50; frame++) {
                link.send(List.of(Tables.report(Tables.SUMS, cells -> {
                    for (int left = 20; left > 0; left--) {
                        Tables.add(cells, "d" + random.nextInt(40), 1);
                        cells.addToSum(cells.size() - 1, 1, new BigInteger(random.nextInt(104), random));
                    }
                })));
            }
        }
    }

    /** The last checksum stands for every byte of its chain. If this fails, the last release can no longer read these frames, and a node-by-node upgrade would lose every site. */
    @ParameterizedTest(name = "{0} bytes of memory")
    @CsvSource({"20000, f6322425", "41943040, de16bec6"})
    void thisVersionWritesTheSameBytesOnEveryMachine(long memoryBytes, String checksum) {
        byte[] last = sendRandomFrames(new LearningCodec(memoryBytes), 1);
        assertThat(HexFormat.of().formatHex(last, last.length - 4, last.length)).isEqualTo(checksum);
    }

    /** Returns the last one. */
    private static byte[] sendRandomFrames(FrameCodec codec, int seed) {
        var link = new Link(codec);
        var reports = new RandomReports(new SplittableRandom(seed));
        for (int frame = 0; frame < 150; frame++) {
            link.send(reports.frame());
        }
        return link.send(reports.frame());
    }
}
