package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.ViewShape;
import skycube.wire.Report;

/** Its tables have a count, and the sums of their terms' squares, of the terms, and of their fourth powers. */
final class SquaresModelTest {
    private static final ViewShape SHAPE =
            new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.SUM, Fold.SUM, Fold.SUM), 0);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void squaresOfFewTermsCostLessThanAnyOtherSum() {
        var without = new Link(new LearningCodec());
        Link with = Link.withSymbolStreams(new LearningCodec());
        double[] bytes = new double[2];
        for (int frame = 0; frame < 10; frame++) {
            List<Report> reports = List.of(table(1_000, () -> random.nextInt(1_000, 9_000)));
            bytes[0] += without.send(reports).length;
            bytes[1] += with.send(reports).length;
        }

        assertThat(bytes[1]).isLessThan(0.87 * bytes[0]);
    }

    @Test
    void anyTermsArriveAlsoIfTheyOverflowOrOneSumIsNoSquare() {
        for (int chain = 0; chain < 40; chain++) {
            Link link =
                    Link.withSymbolStreams(new LearningCodec(chain % 2 == 0 ? 9_000 : 1 << 20, DecodingLimit.NONE, 8));
            wildFrames(30).forEach(link::send);
        }
    }

    @Test
    void aDamagedFrameIsRefusedOrGivesTheSameCells() {
        for (int chain = 0; chain < 10; chain++) {
            DamagedChains.check(wildFrames(6), random);
        }
    }

    /** The last checksum stands for every byte of its chain. */
    @Test
    void thisVersionWritesTheSameBytesOnEveryMachine() {
        Link link = Link.withSymbolStreams(new LearningCodec(1 << 20, DecodingLimit.NONE, 8));
        byte[] last = wildFrames(30).stream()
                .flatMap(frame -> Stream.of(frame, frame))
                .map(link::send)
                .toList()
                .getLast();

        assertThat(HexFormat.of().formatHex(last, last.length - 4, last.length)).isEqualTo("338a4ca5");
    }

    private List<List<Report>> wildFrames(int count) {
        return Stream.generate(() -> List.of(wildTable())).limit(count).toList();
    }

    private Report wildTable() {
        int shift = random.nextInt(3) == 0 ? random.nextInt(64) : 50;
        Report report = table(random.nextInt(60), () -> random.nextLong() >> shift);
        var cells = report.blocks().getFirst().totals().groups();
        if (cells.size() > 0 && random.nextInt(3) == 0) {
            cells.set(0, random.nextInt(SHAPE.width()), random.nextLong() >> random.nextInt(64));
        }
        return report;
    }

    private Report table(int keys, LongSupplier terms) {
        return Tables.report(SHAPE, cells -> {
            for (int key = 0; key < keys; key++) {
                int row = cells.row(new GroupKeyBuilder().text("d" + key));
                for (int left = random.nextInt(1, 3); left > 0; left--) {
                    long term = terms.getAsLong();
                    long[] values = {1, term * term, term, term * term * term * term};
                    for (int measure = 0; measure < values.length; measure++) {
                        cells.set(row, measure, cells.get(row, measure) + values[measure]);
                    }
                }
            }
        });
    }
}
