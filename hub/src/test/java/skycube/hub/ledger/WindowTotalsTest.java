package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.MemoryStore;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.BlockTotals;
import skycube.wire.FrameChainId;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.StatelessValueCodec;

final class WindowTotalsTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    private static final WindowId ID = new WindowId(1, new Span(0, 60_000));
    private static final FrameChainId OLD = new FrameChainId(1, 0);
    private static final FrameChainId NEW = new FrameChainId(2, 0);

    private final MemoryStore disk = new MemoryStore();
    private final WindowTotals windowTotals = new WindowTotals(ID, SHAPE);
    private final WindowTotals theirs = new WindowTotals(ID, SHAPE);

    @Test
    void aNewChainNeitherCountsTwiceNorLowersABound() {
        report(OLD, true, true, 5, Map.of("a", 100L, "b", 40L));
        report(NEW, true, false, 60, Map.of("a", 102L));

        assertThat(known(windowTotals, "a")).isEqualTo(102);
        assertThat(known(windowTotals, "b")).isEqualTo(40);
        assertThat(windowTotals.siteTotals("fra").caps()).containsExactly(5);

        report(NEW, false, true, 7, Map.of("b", 44L));

        assertThat(known(windowTotals, "b")).isEqualTo(44);
        assertThat(windowTotals.siteTotals("fra").caps()).containsExactly(7);
        assertThat(windowTotals.siteTotals("fra").isExact(row(windowTotals, "a")))
                .isFalse();
    }

    @Test
    void anInheritedLowerBoundDoesNotRaiseTheUpperBound() {
        report(OLD, true, true, 5, Map.of("a", 100L, "b", 40L));
        report(NEW, true, true, 60, Map.of("a", 102L));

        assertThat(known(windowTotals, "b")).isEqualTo(40);
        assertThat(furthest("b")).isEqualTo(60);
    }

    @Test
    void startingOverAtEqualCoverageKeepsTheTighterUpperBound() {
        report(OLD, true, true, 5, Map.of("b", 40L));
        report(OLD, false, true, 5, Map.of("a", 100L));
        report(NEW, true, false, 60, Map.of("a", 100L));

        assertThat(furthest("b")).isEqualTo(45);
    }

    @Test
    void startingOverWithTheSameRecordsKeepsTheBoundsEvenFurtherOnInTheLog() {
        report(OLD, true, true, 0, Map.of("a", 100L, "b", 4L, "c", 6L));
        report(NEW, true, true, 6, 10, Map.of("a", 100L));

        assertThat(windowTotals.siteTotals("fra").caps()).isNull();
        assertThat(furthest("b")).isEqualTo(4);
    }

    @Test
    void startingOverWithOneMoreRecordVoidsTheBounds() {
        report(OLD, true, true, 0, Map.of("a", 100L, "b", 4L, "c", 6L));
        report(NEW, true, true, 6, 10, Map.of("a", 101L));

        assertThat(windowTotals.siteTotals("fra").caps()).containsExactly(6);
    }

    @Test
    void anOldChainIsOutdoneOnlyWhenNoBoundRestsOnIt() {
        report(OLD, true, true, 5, Map.of("a", 100L, "b", 40L));
        report(NEW, true, false, 60, Map.of("a", 100L, "b", 40L));
        assertThat(windowTotals.siteTotals("fra").outdoneSources())
                .as("its cap still holds")
                .isZero();

        report(new FrameChainId(3, 0), true, true, 60, Map.of("a", 102L));
        assertThat(windowTotals.siteTotals("fra").outdoneSources())
                .as("b is known from it alone")
                .isZero();

        report(new FrameChainId(3, 0), false, false, 7, Map.of("b", 44L));
        assertThat(windowTotals.siteTotals("fra").outdoneSources()).isEqualTo(2);
    }

    @Test
    void aCopyAboutFewerRecordsRaisesOnlyLowerBoundsAndIsNotCountedTwice() {
        beginAtTheOtherHub(5, 50, Map.of("b", 40L, "a", 100L));
        report(NEW, true, true, 60, Map.of("a", 102L));

        learn();

        assertThat(Stream.of("a", "b").map(key -> known(windowTotals, key))).containsExactly(102L, 40L);
        assertThat(furthest("b")).isEqualTo(60);
        assertThat(windowTotals.siteTotals("fra").sources())
                .extracting(SourceFrames::chain)
                .containsExactly(OLD, NEW);

        report(NEW, false, false, 7, 556, Map.of("b", 44L));
        var reread = new WindowTotals(ID, SHAPE);
        reread.load(disk);

        assertThat(known(reread, "b")).isEqualTo(44);
        assertThat(reread.siteTotals("fra").sources())
                .isEqualTo(windowTotals.siteTotals("fra").sources());
    }

    @Test
    void aCopyAboutTheSameRecordsNarrowsUpperBoundsUntilMoreRecordsCome() {
        beginAtTheOtherHub(5, 10, Map.of("b", 40L, "a", 100L));
        report(new FrameChainId(0, 0), true, true, 0, Map.of("c", 2L));
        report(NEW, true, true, 40, 50, Map.of("a", 100L));

        learn();
        report(NEW, false, true, 40, 50, Map.of());

        assertThat(Stream.of("b", "c").map(this::furthest)).containsExactly(40L, 5L);
        assertThat(windowTotals.siteTotals("fra").caps()).containsExactly(5);

        report(NEW, false, true, 41, 51, Map.of());

        assertThat(Stream.of("b", "c").map(this::furthest)).containsExactly(41L, 41L);
    }

    @Test
    void aCopyAboutRecordsThatHaveYetToComeIsNotTaken() {
        beginAtTheOtherHub(0, 0, Map.of("a", 101L));
        report(OLD, true, true, 0, Map.of("a", 100L));

        assertThat(windowTotals.learnFrom("fra", received(copyOfTheirs(), 30), this::write))
                .isFalse();
        assertThat(known(windowTotals, "a")).isEqualTo(100);
    }

    @Test
    void aCopyThatIsCutShortIsRefusedBeforeItIsUsed() {
        beginAtTheOtherHub(0, 0, Map.of("a", 101L));
        byte[] copy = copyOfTheirs();

        received(copy, copy.length);
        for (int length = 0; length < copy.length; length++) {
            byte[] cut = Arrays.copyOf(copy, length);
            assertThatThrownBy(() -> new IncomingSiteTotals(ID.window()).add(cut, true))
                    .isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void aCopyMayBeCutIntoPartsAnywhereAfterItsHeading() {
        beginAtTheOtherHub(0, 0, Map.of("a".repeat(200), 60L, "b".repeat(15), 30L, "c", 10L));
        report(NEW, true, true, 60, Map.of());

        for (int partBytes = 12; partBytes < 300; partBytes++) {
            assertThat(windowTotals.learnFrom("fra", received(copyOfTheirs(), partBytes), this::write))
                    .isTrue();
        }

        assertThat(windowTotals.keys().size()).isEqualTo(3);
        assertThat(Stream.of("a".repeat(200), "b".repeat(15), "c").map(key -> known(windowTotals, key)))
                .containsExactly(60L, 30L, 10L);
    }

    @Test
    void incrementsOfAChainWhoseBeginningWasMissedAreIgnored() {
        report(OLD, true, true, 5, Map.of("a", 100L));
        report(NEW, false, true, 0, Map.of("a", 3L));

        assertThat(known(windowTotals, "a")).isEqualTo(100);
        assertThat(windowTotals.siteTotals("fra").caps()).containsExactly(5);
    }

    @Test
    void aLongWindowIsRewrittenShortAndReadsBackTheSame() {
        report(OLD, true, true, 5, Map.of("a", 1_000_000L, "b", 9L));
        report(NEW, true, true, 5, Map.of("b", 10L));
        IntStream.range(0, 20_000).forEach(_ -> report(NEW, false, true, 5, Map.of("a", 2L, "c", 1L)));

        var reread = new WindowTotals(ID, SHAPE);
        reread.load(disk);

        assertThat(disk.size()).isLessThan(10_000);
        assertThat(Stream.of("a", "b", "c").map(key -> known(reread, key))).containsExactly(1_000_000L, 10L, 20_000L);
        assertThat(Stream.of("a", "b", "c").map(key -> reread.siteTotals("fra").isExact(row(reread, key))))
                .containsExactly(true, false, true);
        assertThat(reread.siteTotals("fra").sources())
                .isEqualTo(windowTotals.siteTotals("fra").sources());
        assertThat(reread.siteTotals("fra").total(0))
                .isEqualTo(windowTotals.siteTotals("fra").total(0));
    }

    @Test
    void packedEntriesAfterARewriteDoNotReferToThoseBeforeIt() {
        var packed = new WindowTotals(ID, SHAPE, StoredCells.PACKED, ViewKeyNumbers::new);
        packed.apply(List.of(update(NEW, true, true, 5, 50, Map.of("b", 10L))), WorkerPool.NONE, this::write);
        WindowUpdate sameKeys = update(NEW, false, true, 5, 50, Map.of("a", 2L, "c", 1L));
        for (int left = 20_000; left > 0; left--) {
            packed.apply(List.of(sameKeys), WorkerPool.NONE, this::write);
            packed.rewriteIfLong(Long.MAX_VALUE, this::write);
        }

        var reread = new WindowTotals(ID, SHAPE);
        reread.load(disk);

        assertThat(disk.size()).isLessThan(10_000);
        assertThat(Stream.of("a", "b", "c").map(key -> known(reread, key))).containsExactly(40_000L, 10L, 20_000L);
    }

    @Test
    void aCrowdOfPressedSitesFillsAWindowLongBeforeItsGroupsHaveCome() {
        IntStream.range(0, 8).forEach(this::reportPressed);
        assertThat(windowTotals.outgrows(100)).isFalse();

        IntStream.range(8, 16).forEach(this::reportPressed);
        assertThat(windowTotals.outgrows(100)).isTrue();
    }

    @Test
    void theTotalsOfAReleaseWithoutNullsGainTheirCountsAndKeepTheirBounds() {
        var narrow = new ViewShape(SHAPE.keys(), List.of(Fold.COUNT, Fold.SUM), 0);
        var wide = new ViewShape(SHAPE.keys(), List.of(Fold.COUNT, Fold.SUM, Fold.NULLS), 0);
        storeAsReleased(narrow);

        new WindowCache(disk, WorkerPool.NONE, 1 << 30, new Now(0, 0)).addNullCounts(_ -> Optional.of(wide));

        var restarted = new WindowCache(disk, WorkerPool.NONE, 1 << 30, new Now(0, 0));
        assertThat(restarted.hasLostTotals(ID)).isFalse();
        SiteTotals fra = restarted.find(ID).siteTotals("fra");
        assertThat(List.of(0, 1, 2))
                .map(measure -> fra.groups().known(0, measure))
                .containsExactly(3L, 700L, 0L);
        assertThat(List.of(0, 1, 2)).map(fra::total).containsExactly(7L, 790L, 0L);
        assertThat(fra.caps()).containsExactly(2, 50, 0);
        assertThat(fra.isExact(row(restarted.find(ID), "a"))).isTrue();
    }

    @Test
    void totalsThatCannotGainThemCountAsLostAlsoAfterARestart() {
        storeAsReleased(new ViewShape(SHAPE.keys(), List.of(Fold.COUNT, Fold.SUM), 0));
        var cache = new WindowCache(disk, WorkerPool.NONE, 1 << 30, new Now(0, 0));

        cache.addNullCounts(_ -> Optional.empty());

        assertThat(cache.hasLostTotals(ID)).isTrue();
        var restarted = new WindowCache(disk, WorkerPool.NONE, 1 << 30, new Now(0, 0));
        assertThat(restarted.hasLostTotals(ID)).isTrue();
        assertThat(restarted.find(ID)).isNull();
    }

    private void storeAsReleased(ViewShape shape) {
        PartialTotals block = PartialTotals.empty(shape);
        int row = block.groups().row(new GroupKeyBuilder().text("a"));
        block.groups().set(row, 0, 3);
        block.groups().set(row, 1, 700);
        var withheld = new Withheld(new long[] {2, 50}, new long[] {4, 90}, false, null);
        var status = new Status(ID.window(), true, Status.OPEN, 0, withheld, List.of());
        var update = new WindowUpdate("fra", OLD, 0, true, status, List.of(new BlockTotals.Named(block)));
        new WindowTotals(ID, shape).apply(List.of(update), WorkerPool.NONE, this::write);
        var index = new ByteWriter().flag(false).flag(true);
        StatelessValueCodec.write(shape, index);
        write(new Store.Put(
                ID.key(StoreTable.WINDOW_INDEX).toArray(), index.flag(false).toArray()));
    }

    private void reportPressed(int site) {
        PartialTotals block = PartialTotals.empty(SHAPE);
        block.groups().set(block.groups().row(new GroupKeyBuilder().text("name" + site)), 0, 1);
        var withheld = new Withheld(new long[] {1}, new long[] {3}, true, null);
        var status = new Status(ID.window(), true, Status.OPEN, 0, withheld, List.of());
        apply(new WindowUpdate("s" + site, OLD, 0, true, status, List.of(new BlockTotals.Named(block))));
    }

    private void report(FrameChainId chain, boolean fresh, boolean advances, long cap, Map<String, Long> counts) {
        report(chain, fresh, advances, cap, 10 * cap, counts);
    }

    private void report(
            FrameChainId chain, boolean fresh, boolean advances, long cap, long held, Map<String, Long> counts) {
        apply(update(chain, fresh, advances, cap, held, counts));
    }

    private void apply(WindowUpdate update) {
        windowTotals.apply(List.of(update), WorkerPool.NONE, this::write);
        windowTotals.rewriteIfLong(Long.MAX_VALUE, this::write);
    }

    private void write(Store.Change change) {
        disk.write(List.of(change));
    }

    private void beginAtTheOtherHub(long cap, long held, Map<String, Long> counts) {
        theirs.apply(List.of(update(OLD, true, true, cap, held, counts)), WorkerPool.NONE, _ -> {});
    }

    private void learn() {
        assertThat(windowTotals.learnFrom("fra", received(copyOfTheirs(), 30), this::write))
                .isTrue();
    }

    private byte[] copyOfTheirs() {
        return theirs.copyOf("fra", 10_000).orElseThrow().nextPart(10_000);
    }

    private static IncomingSiteTotals received(byte[] copy, int partBytes) {
        var siteTotals = new IncomingSiteTotals(ID.window());
        for (int from = 0; from < copy.length; from += partBytes) {
            int to = Math.min(copy.length, from + partBytes);
            siteTotals.add(Arrays.copyOfRange(copy, from, to), to == copy.length);
        }
        return siteTotals;
    }

    private static WindowUpdate update(
            FrameChainId chain, boolean fresh, boolean advances, long cap, long held, Map<String, Long> counts) {
        PartialTotals block = PartialTotals.empty(SHAPE);
        counts.forEach((key, count) ->
                block.groups().set(block.groups().row(new GroupKeyBuilder().text(key)), 0, count));
        Withheld withheld = cap == 0 ? null : new Withheld(new long[] {cap}, new long[] {held}, false, null);
        var status = new Status(ID.window(), fresh, Status.OPEN, 0, withheld, List.of());
        return new WindowUpdate("fra", chain, 0, advances, status, List.of(new BlockTotals.Named(block)));
    }

    private long furthest(String key) {
        SiteTotals siteTotals = windowTotals.siteTotals("fra");
        return siteTotals.furthest(siteTotals.groups().find(row(windowTotals, key)), 0);
    }

    private static int row(WindowTotals windowTotals, String key) {
        return windowTotals.keys().find(new GroupKeyBuilder().text(key).toArray());
    }

    private static long known(WindowTotals windowTotals, String key) {
        SiteTotalsByRow groups = windowTotals.siteTotals("fra").groups();
        return groups.known(groups.find(row(windowTotals, key)), 0);
    }
}
