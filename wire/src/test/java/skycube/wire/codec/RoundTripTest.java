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
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.testing.Slow;
import skycube.wire.FrameCodec;
import skycube.wire.RankOrder;
import skycube.wire.RankReply;
import skycube.wire.Report;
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
    void rankRepliesArriveAloneAndBesideSplits() {
        var window = new Span(0, 5_000);
        var shape = new ViewShape(List.of(), List.of(Fold.COUNT), 1);
        var range = new DistributionValueRange(0, new GroupKey(new byte[0]), 7, 9);
        var split = new RangeSplit(range, List.of(new RangeSplit.Piece(8, 8, 1)));
        byte[] reply = new byte[2 * RankReply.MAX_BYTES + 1];
        new Random(1).nextBytes(reply);
        List<RankReply> parts = RankReply.partsOf(RankOrder.first(List.of()), reply);
        for (FrameCodec codec : List.of(new LearningCodec(), new StatelessFrameCodec())) {
            var link = new Link(codec);
            for (List<RangeSplit> splits : List.of(List.<RangeSplit>of(), List.of(split))) {
                var status =
                        new Report.Status(window, false, 1, 0, Report.Status.MAX_SILENT_PRODUCERS, null, splits, parts);
                link.send(List.of(new Report(1, shape, 2, List.of(), false, List.of(), List.of(status))));
            }
        }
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
