package skycube.app.hub;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/**
 * Decodes made-up frames while the hub starts, so that the JVM compiles the decoder. All sites begin with their largest
 * frames at once, and code that is still being profiled is slow on many threads, which contend for its counters.
 */
final class FrameDecoderWarmUp {
    private static final ViewShape SHAPE =
            new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.COUNT, Fold.SUM), 0);
    private static final int FRAMES = 12;
    private static final int VIEWS = 50;
    private static final int RECORDS = 20_000;

    private FrameDecoderWarmUp() {}

    static void run(FrameCodec codec) {
        var random = new SplittableRandom(0);
        FrameCodec.Encoder encoder = codec.encoder();
        FrameCodec.Decoder decoder = codec.decoder();
        for (int frame = 0; frame < FRAMES; frame++) {
            for (int view = 1; view <= VIEWS; view++) {
                var block = new Report.Block(List.of(new Span(0, 60_000)), totals(RECORDS / view / view, random));
                encoder.add(new Report(view, SHAPE, frame, List.of(), false, List.of(block), List.of()));
            }
            decoder.decode(encoder.finish());
        }
    }

    private static PartialTotals totals(int records, RandomGenerator random) {
        PartialTotals totals = PartialTotals.empty(SHAPE);
        KeyedTotals groups = totals.groups();
        for (int record = 0; record < records; record++) {
            long name = (long) Math.pow(records, random.nextDouble());
            int row = groups.row(
                    new GroupKeyBuilder().text(Long.toString(name * name * name, Character.MAX_RADIX) + ".example"));
            groups.merge(row, 0, 1);
            groups.merge(row, 1, random.nextInt(10) / 9);
            groups.merge(row, 2, random.nextInt(10_000));
        }
        return totals;
    }
}
