package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.ViewShape;
import skycube.wire.Report;

/** Listings with the same keys send their counts once. {@link Link} checks every cell that arrives. */
final class RecentCountsTest {
    private static final int KEYS = 6_000;
    private static final int FEW_BYTES = 60;
    private static final ViewShape PAIRS =
            new ViewShape(List.of(Column.Type.TEXT, Column.Type.TEXT), List.of(Fold.COUNT), 0);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Link link = Link.withSymbolStreams(new LearningCodec());

    @Test
    void whicheverViewGoesFirstTheOthersSendNoCountsAlsoInLaterFrames() {
        var views = new ArrayList<>(List.of(1, 2, 3, 4));
        for (int round = 0; round < 12; round++) {
            Map<Integer, Long> counts = traffic(random, KEYS);
            Collections.shuffle(views, random);
            List<Integer> bytes = views.stream().map(view -> send(view, counts)).toList();
            if (round > 5) {
                assertThat(bytes.getFirst()).isGreaterThan(1_000);
                assertThat(bytes.subList(1, 4)).allMatch(size -> size < FEW_BYTES);
            }
        }
    }

    @Test
    void aViewThatHasMetTheKeysInAnotherOrderSendsNoCounts() {
        send(1, traffic(random, KEYS / 3));
        for (int round = 0; round < 6; round++) {
            Map<Integer, Long> counts = traffic(random, KEYS);
            send(1, counts);
            assertThat(send(2, counts)).isLessThan(round < 5 ? Integer.MAX_VALUE : FEW_BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aViewWithAThirdOfTheRefreshesAddsNoTableWhetherItGoesFirstOrLast(boolean goesFirst) {
        for (int round = 0; round < 6; round++) {
            List<Map<Integer, Long>> parts =
                    Stream.generate(() -> traffic(random, KEYS)).limit(3).toList();
            send(1, parts.get(0));
            send(1, parts.get(1));
            send(goesFirst ? 2 : 1, goesFirst ? sum(parts) : parts.get(2));
            int last = send(goesFirst ? 1 : 2, goesFirst ? parts.get(2) : sum(parts));
            assertThat(last).isLessThan(round < 3 ? Integer.MAX_VALUE : FEW_BYTES);
        }
    }

    @Test
    void nothingIsLeftOutUntilTheFleetAllowsIt() {
        var earlier = new Link(new LearningCodec());
        for (int round = 0; round < 3; round++) {
            Map<Integer, Long> counts = traffic(random, KEYS);
            earlier.send(List.of(report(1, Tables.COUNTS, counts)));
            assertThat(earlier.send(List.of(report(2, Tables.COUNTS, counts)))).hasSizeGreaterThan(1_000);
        }
    }

    /** So a hub holds no table for such a listing. */
    @Test
    void aListingThatHasHadNoSiblingIsKeptOnlyOnceOneComes() {
        IntStream.range(0, 8).forEach(_ -> send(2, traffic(random, KEYS)));
        IntStream.range(0, 8).forEach(_ -> send(1, traffic(random, KEYS)));
        var bytes = new ArrayList<Integer>();
        for (int round = 0; round < 2; round++) {
            Map<Integer, Long> counts = traffic(random, KEYS);
            send(1, counts);
            bytes.add(send(2, counts));
        }

        assertThat(bytes.getFirst()).isGreaterThan(1_000);
        assertThat(bytes.getLast()).isLessThan(FEW_BYTES);
    }

    /** The least memory forgets keys and renumbers names every few tables. */
    @ParameterizedTest
    @ValueSource(longs = {12_000, 40_000, 1 << 20})
    void anySumsAndNearMissesArriveAsTheyWere(long memoryBytes) {
        for (int seed = 0; seed < 40; seed++) {
            var small = Link.withSymbolStreams(new LearningCodec(memoryBytes, DecodingLimit.NONE, 8));
            frames(new SplittableRandom(seed), 40).forEach(small::send);
        }
    }

    @Test
    void aDamagedFrameIsRefusedOrGivesTheSameCells() {
        for (int seed = 0; seed < 10; seed++) {
            DamagedChains.check(frames(new SplittableRandom(seed), 8), random);
        }
    }

    /** Each table is new, or else repeats, adds or subtracts recent ones, perhaps with one count changed or under another shape. */
    private static List<List<Report>> frames(SplittableRandom random, int count) {
        var tables = new ArrayList<>(List.of(traffic(random, 60)));
        var frames = new ArrayList<List<Report>>();
        while (frames.size() < count) {
            var frame = new ArrayList<Report>();
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                Map<Integer, Long> table = random.nextInt(3) == 0 ? traffic(random, 60) : mixOf(tables, random);
                if (random.nextInt(5) == 0) {
                    table.put(random.nextInt(1_000), random.nextLong() >> random.nextInt(64));
                }
                tables.addFirst(table);
                frame.add(report(random.nextInt(4), random.nextInt(4) == 0 ? PAIRS : Tables.COUNTS, table));
            }
            frames.add(frame);
        }
        return frames;
    }

    private static Map<Integer, Long> mixOf(List<Map<Integer, Long>> tables, SplittableRandom random) {
        var mix = new TreeMap<Integer, Long>();
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            int sign = random.nextInt(4) == 0 ? -1 : 1;
            tables.get(random.nextInt(Math.min(5, tables.size())))
                    .forEach((key, count) -> mix.merge(key, sign * count, Long::sum));
        }
        mix.values().removeIf(count -> count == 0);
        return mix;
    }

    private int send(int view, Map<Integer, Long> counts) {
        return link.send(List.of(report(view, Tables.COUNTS, counts))).length;
    }

    private static Map<Integer, Long> traffic(SplittableRandom random, int keys) {
        var counts = new TreeMap<Integer, Long>();
        random.ints(4L * keys, 0, keys).forEach(key -> counts.merge(key, 1L, Long::sum));
        return counts;
    }

    private static Map<Integer, Long> sum(List<Map<Integer, Long>> tables) {
        var sum = new TreeMap<Integer, Long>();
        tables.forEach(table -> table.forEach((key, count) -> sum.merge(key, count, Long::sum)));
        return sum;
    }

    private static Report report(long view, ViewShape shape, Map<Integer, Long> counts) {
        Report report = Tables.report(
                shape,
                cells -> counts.forEach((key, count) -> {
                    var name = new GroupKeyBuilder().text("d" + key * 7_919 % 10_007);
                    cells.set(cells.row(shape == PAIRS ? name.text("p" + key % 3) : name), 0, count);
                }));
        return new Report(view, shape, 1, List.of(), false, report.blocks(), List.of());
    }
}
