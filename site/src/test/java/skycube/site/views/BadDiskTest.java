package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.DistributionValueRange;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.RangeSplit;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.testing.Slow;

class BadDiskTest {
    private static final View VIEW = Draws.speedBy(Filter.all(), "status_class");
    private static final Span SLICE = new Span(START, START + 5_000);

    /** Version 1, as written for {@link #oneRecord}. */
    private static final String SAMPLE =
            "0c01020102010104010201ed010104010201ed02800225b1c15c5f03c8d900000000000000000000000d3822c30a00000009"
                    + "cecf7ddc000001a2dcec3f80000001a2dcec530800000000000000030000000100000001534b595090fc4f0e";

    private final Draws draws = new Draws(new SplittableRandom(1));

    @Test
    void aPaneOfVersionOneIsStillRead() {
        Rig rig = oneRecord();
        rig.panes.put("views-" + START + "-5000-0.pane", HexFormat.of().parseHex(SAMPLE));
        rig.restart();

        assertAnswers(rig);
        assertThat(rig.scannedSlices()).isZero();
    }

    @Test
    @Slow
    void everyFlippedBitAndEveryTruncationIsFoundAndMended() {
        byte[] intact = HexFormat.of().parseHex(SAMPLE);
        var damaged = new ArrayList<byte[]>();
        for (int bit = 0; bit < 8 * intact.length; bit++) {
            damaged.add(intact.clone());
            damaged.getLast()[bit / 8] ^= (byte) (1 << bit % 8);
        }
        IntStream.range(0, intact.length).forEach(length -> damaged.add(Arrays.copyOf(intact, length)));

        for (byte[] bytes : damaged) {
            Rig rig = oneRecord();
            rig.panes.put("views-" + START + "-5000-0.pane", bytes);
            rig.restart();
            assertAnswers(rig);
            assertThat(rig.cube.stats().panesLost()).isEqualTo(1);
        }
    }

    /** Positions that were lost are given out again, so a fork's seal may well have the same one. */
    @Test
    void aPaneOfAForkWithTheSamePositionsGoesWhenTheNextEpochBegins() {
        var rig = new Rig(Rig.plain());
        rig.fillSlices(1, draws);
        rig.panes.put("views-" + START + "-5000-0.pane", HexFormat.of().parseHex(SAMPLE));
        rig.restart();
        rig.cube.discardFrom(START);

        rig.assertLoads(VIEW, SLICE);
    }

    @Test
    void aPaneMadeFromAnotherLogIsNotBelieved() {
        var rig = new Rig(Rig.plain());
        rig.add(draws.batch(20, () -> START));
        rig.fillSlices(1, draws);
        rig.panes.put("views-" + START + "-5000-0.pane", HexFormat.of().parseHex(SAMPLE));
        rig.restart();

        rig.assertLoads(VIEW, SLICE);
    }

    @Test
    void aFullDiskCostsTimeOnly() {
        var rig = new Rig(Rig.plain());
        rig.on(rig.tasks::add, new FullDisk()).cube.keep(Set.of(VIEW));
        rig.fillSlices(3, draws);

        rig.assertLoads(VIEW, new Span(START, START + 60_000));
        assertThat(rig.cube.stats().memoryBytes()).isZero();
    }

    @Test
    void aDiskThatIsShortLosesItsOldestPanesWithoutASealAndTheyAreComputedAgain() {
        var rig = new Rig(Rig.plain());
        rig.cube.keep(Set.of(VIEW));
        rig.fillSlices(3, draws);
        long bytes = rig.cube.stats().paneBytes();
        long scanned = rig.scannedSlices();

        rig.cube.freeDisk(1);

        assertThat(rig.cube.stats().paneBytes()).isPositive().isLessThan(bytes);
        rig.assertLoads(VIEW, new Span(START + 5_000, START + 15_000));
        assertThat(rig.scannedSlices()).isEqualTo(scanned);
        rig.assertLoads(VIEW, SLICE);
        assertThat(rig.scannedSlices()).isEqualTo(scanned + 1);
    }

    @Test
    void onAShortDiskAPaneIsComputedAgainOnlyForTheViewsThatAreReadingIt() {
        var rig = new Rig(Rig.plain());
        List<View> views = Stream.of("domain", "path", "status", "section")
                .map(column -> Draws.speedBy(Filter.all(), column))
                .toList();
        rig.cube.keep(Set.copyOf(views));
        rig.fillSlices(1, draws);
        rig.cube.cut();
        rig.cube.freeDisk(Long.MAX_VALUE);
        long scanned = rig.scannedSlices();

        var first = rig.cube.load(views.get(0), SLICE);
        var second = rig.cube.load(views.get(1), SLICE);
        rig.assertTotals(rig.await(first), views.get(0), SLICE, rig.position);
        rig.assertTotals(rig.await(second), views.get(1), SLICE, rig.position);
        assertThat(rig.scannedSlices()).as("the two share a scan").isEqualTo(scanned + 1);

        rig.elapsedMillis += 60_000;
        rig.assertLoads(views.get(2), SLICE);
        rig.assertLoads(views.get(3), SLICE);
        assertThat(rig.scannedSlices())
                .as("with room again, one scan serves the rest")
                .isEqualTo(scanned + 2);
    }

    @Test
    void recordsAreHeldBackWhileTheStandingRollUpCannotBeWritten() {
        var rig = new Rig(Rig.rollingUp());
        rig.on(rig.tasks::add, new FullDisk()).fillSlices(25, draws);
        assertThat(rig.cube.rolledUpBefore()).isLessThanOrEqualTo(START);

        rig.on(rig.tasks::add, rig.panes).fillSlices(1, draws);
        assertThat(rig.cube.rolledUpBefore()).isEqualTo(START + 120_000);
    }

    private static Rig oneRecord() {
        var rig = new Rig(Rig.plain());
        rig.add(new BatchBuilder(Schema.CDN)
                .add(START, "a.example", "/", 200, 512, 8_100)
                .build());
        rig.seal(SLICE.end(), 0);
        return rig;
    }

    private static void assertAnswers(Rig rig) {
        rig.assertLoads(VIEW, SLICE);
        var range = new DistributionValueRange(
                0, new GroupKey(new GroupKeyBuilder().integer(2).toArray()), 8_000, 8_200);
        assertThat(rig.await(rig.cube.split(VIEW, SLICE, List.of(range))))
                .containsExactly(new RangeSplit(range, List.of(new RangeSplit.Piece(8_100, 8_100, 1))));
    }
}
