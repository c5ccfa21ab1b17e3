package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SpillFilesTest {
    private static final long MEGABYTE = 1 << 20;

    @TempDir
    Path folder;

    private SpillFiles spill;

    @Test
    void aSlabThatTheDiskHasNoRoomForIsRefusedBeforeItIsMapped() {
        spill = new SpillFiles(folder, () -> MEGABYTE, () -> {});

        assertThatThrownBy(() -> spill.map(MEGABYTE + 1)).isInstanceOf(SpillFiles.NoRoomException.class);
    }

    @Test
    @Timeout(60)
    void aDiskThatIsShortGetsTheRoomOfUnusedSlabsBackBeforeANewOneIsRefused() {
        spill = new SpillFiles(folder, () -> spill.isEmpty() ? MEGABYTE : 0, () -> {
            while (!spill.isEmpty()) {
                System.gc();
            }
        });
        mapAndDrop();

        assertThat(spill.map(MEGABYTE).byteSize()).isEqualTo(MEGABYTE);
    }

    @Test
    void aSlabWaitsForACollectionOnlyIfTheHeapHasNoRoomEither() {
        var collections = new AtomicInteger();
        spill = new SpillFiles(
                folder, () -> spill.isEmpty() || collections.get() > 0 ? MEGABYTE : 0, collections::incrementAndGet);
        MemorySegment filling = spill.map(MEGABYTE);

        assertThat(SlabPlacement.mapIfLarge(MEGABYTE, spill, (share, _) -> 0.6 > share))
                .isNull();
        assertThat(collections).hasValue(0);

        assertThat(SlabPlacement.mapIfLarge(MEGABYTE, spill, (share, _) -> 0.7 > share))
                .isNotNull();
        assertThat(collections).hasValue(1);
        Reference.reachabilityFence(filling);
    }

    @Test
    void aFloodsIncrementsLeaveRoomForAWindowThatMustLoad() {
        long[] spareBytes = {30 * MEGABYTE};
        spill = new SpillFiles(folder, () -> spareBytes[0], () -> {});
        var increments = new ArrayList<>(List.of(new Slab(MEGABYTE)));

        while (spill.takeIn(increments::replaceAll)) {
            spareBytes[0] -= MEGABYTE;
            increments.add(new Slab(MEGABYTE));
        }

        assertThat(increments.getFirst().array()).isNull();
        assertThat(spill.map(20 * MEGABYTE).byteSize()).isEqualTo(20 * MEGABYTE);
        Reference.reachabilityFence(increments);
    }

    private void mapAndDrop() {
        MemorySegment slab = spill.map(MEGABYTE);
        assertThat(spill.isCrowded()).isTrue();
        Reference.reachabilityFence(slab);
    }
}
