package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.KeyedTotals;
import skycube.cube.WindowSeries;
import skycube.wire.Report;

/** Sizes are held against what the data's own randomness must cost. They do not depend on the machine. */
final class LearningTest {
    private static final int KEYS = 2_000;
    private static final int NAME_BITS = 60;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> names =
            Stream.generate(this::randomName).limit(KEYS).toList();
    private final Link link = new Link(new LearningCodec());

    @Test
    void steadyCountsCostLittleMoreThanTheirEntropy() {
        warmUp(link);
        assertThat(bytes(link, counts(1))).isLessThan(1.06 * entropyBytes(1));
    }

    @Test
    void aBlockCutShortByAWindowsEndIsPredictedFromItsShare() {
        warmUp(link);
        assertThat(bytes(link, counts(0.3))).isLessThan(1.1 * entropyBytes(0.3));
    }

    @Test
    void randomNamesCostLittleMoreThanTheirEntropyAsASet() {
        int count = 20_000;
        double orderBits = Math.log(count / Math.E) / Math.log(2);
        assertThat(bytes(link, Tables.report(Tables.COUNTS, cells -> flood(cells, count))))
                .isLessThan(1.06 * count * (NAME_BITS - orderBits) / 8);
    }

    @Test
    void aSecondViewDoesNotSpellTheSameNamesAgain() {
        Consumer<KeyedTotals> once = cells -> names.forEach(name -> Tables.add(cells, name, 1));
        double first = bytes(link, Tables.report(Tables.COUNTS, once));
        assertThat(bytes(link, Tables.report(Tables.SUMS, once))).isLessThan(first / 100);
    }

    @Test
    void aFloodOfTenTimesTheMemoryDoesNotWashOutTheRegularKeys() {
        var small = new Link(new LearningCodec(500_000));
        warmUp(small);
        for (int block = 0; block < 30; block++) {
            Report flooded = counts(1);
            flood(flooded.blocks().getFirst().totals().groups(), 2_500);
            small.send(List.of(flooded));
        }
        assertThat(bytes(small, counts(1))).isLessThan(1.25 * entropyBytes(1));
    }

    @Test
    void memoryStaysWithinItsBudgetWhateverTheKeys() {
        var memory = new ModelMemory(200_000);
        var coder = new RangeEncoder();
        for (int block = 0; block < 600; block++) {
            var cells = new KeyedTotals(Tables.COUNTS.folds());
            flood(cells, block % 50 == 0 ? 9_000 : 1);
            memory.lane(
                            coder,
                            new TableCodingModel.Id(block, 0, TableCodingModel.WHOLE_KEYS, TableCodingModel.GROUPS),
                            Tables.COUNTS.keys(),
                            Tables.COUNTS.folds())
                    .code(coder, cells, new TableContext(true, 0, block, new SharedTrafficVolume()));
            assertThat(memory.bytes()).isLessThanOrEqualTo(200_000);
        }
    }

    @Test
    void reportsThatSayWhatTheyAlwaysSayCostUnderAByteEach() {
        var series = List.of(new WindowSeries(60_000, 60_000, 0));
        double bytes = 0;
        for (int frame = 0; frame < 20; frame++) {
            long position = 400L * frame;
            bytes = link.send(LongStream.range(0, 300)
                            .mapToObj(view ->
                                    new Report(view, Tables.SUMS, position, series, false, List.of(), List.of()))
                            .toList())
                    .length;
        }
        assertThat(bytes).isLessThan(30);
    }

    @Test
    void theSizesOfStaticFilesCrossOnlyOnce() {
        long[] sizes = random.longs(200, 1L << 30, 1L << 31).toArray();
        Report first = Tables.report(
                Tables.SUMS,
                cells -> IntStream.range(0, sizes.length).forEach(file -> {
                    Tables.add(cells, names.get(file), 1);
                    cells.set(file, 1, sizes[file]);
                }));
        link.send(List.of(first));

        var later = new Report(first.view(), first.shape(), 2, List.of(), false, first.blocks(), List.of());
        assertThat(bytes(link, later)).isLessThan(sizes.length);
    }

    private void warmUp(Link link) {
        for (int block = 0; block < 40; block++) {
            link.send(List.of(counts(1)));
        }
    }

    private static double bytes(Link link, Report report) {
        return link.send(List.of(report)).length;
    }

    private Report counts(double share) {
        return Tables.report(Tables.COUNTS, cells -> {
            for (int key = 0; key < KEYS; key++) {
                long records = poisson(share * rate(key));
                if (records > 0) {
                    Tables.add(cells, names.get(key), records);
                }
            }
        });
    }

    private static double rate(int key) {
        return 5_000.0 / (key + 10);
    }

    private long poisson(double mean) {
        long count = 0;
        for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
            count++;
        }
        return count;
    }

    private static double entropyBytes(double share) {
        double nats = 0;
        for (int key = 0; key < KEYS; key++) {
            double mean = share * rate(key);
            double logChance = -mean;
            for (int count = 1; count < 2 * mean + 50; count++) {
                nats -= Math.exp(logChance) * logChance;
                logChance += Math.log(mean / count);
            }
        }
        return nats / Math.log(2) / 8;
    }

    private void flood(KeyedTotals cells, int count) {
        Stream.generate(this::randomName).limit(count).forEach(name -> Tables.add(cells, name, 1));
    }

    private String randomName() {
        return Long.toString(1L << NAME_BITS | random.nextLong(1L << NAME_BITS), 32) + ".victim.example";
    }
}
