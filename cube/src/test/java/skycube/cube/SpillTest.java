package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SpillTest {
    private static final long MEGABYTE = 1 << 20;

    @TempDir
    Path folder;

    @Test
    void aSlabThatTheDiskHasNoRoomForIsRefusedBeforeItIsMapped() {
        var spill = new Spill(folder, () -> MEGABYTE);

        assertThatThrownBy(() -> spill.map(MEGABYTE + 1)).isInstanceOf(Spill.NoRoomException.class);
    }

    @Test
    @Timeout(60)
    void aCollectionIsDueWhileTheDiskIsShortAndGivesBackTheRoomOfUnusedSlabs() throws InterruptedException {
        var spill = new Spill(folder, () -> MEGABYTE);
        assertThat(spill.isCollectionDue(1)).isFalse();

        mapAndDrop(spill);

        while (spill.isCollectionDue(1)) {
            System.gc();
            Thread.sleep(10);
        }
        assertThat(spill.capacityBytes()).isEqualTo(MEGABYTE);
    }

    private static void mapAndDrop(Spill spill) {
        MemorySegment slab = spill.map(MEGABYTE);
        assertThat(spill.isCollectionDue(1)).isTrue();
        Reference.reachabilityFence(slab);
    }
}
