package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Rounds are the whole process's, so no other test may run meanwhile. */
@Isolated
class SpilledBytesTest {
    /** Three pages, and a word that is not whole. */
    private static final int BYTES = 3 * 4096 + 5;

    private final MemorySegment file = Arena.ofAuto().allocate(BYTES, Long.BYTES);
    private final Slab slab = new SlabPlacement(_ -> file).during(() -> new Slab(BYTES));
    private final SplittableRandom random = new SplittableRandom(1);
    private final AtomicLong diskReads = new AtomicLong();
    private final List<CorruptException> damage = new ArrayList<>();

    @BeforeEach
    void watch() {
        SpillChecks.watchWith(new SpillChecks.Watcher(diskReads::get, damage::add));
    }

    @AfterEach
    void stopWatching() {
        SpillChecks.watchWith(null);
    }

    @Test
    void everyUseOfAPageWithAFlippedBitIsRefused() {
        slab.write(0, randomBytes(BYTES), 0, BYTES);
        flip(5_000, 1);

        List<Consumer<Slab>> uses = List.of(
                it -> it.word(625),
                it -> it.byteAt(5_000),
                it -> it.setWord(625, 1),
                it -> it.write(4_090, new byte[10], 0, 10),
                it -> it.read(4_000, new byte[2_000], 0, 2_000),
                it -> it.matches(5_000, new byte[1], 0, 1),
                it -> it.compare(0, 1, 5_000, 5_001),
                it -> it.atLeast(2 * BYTES));
        uses.forEach(use -> assertThatThrownBy(() -> use.accept(slab)).isInstanceOf(CorruptException.class));
    }

    @Test
    void aFlipInAnyByteIsNoticed() {
        slab.write(0, randomBytes(BYTES / 2), 0, BYTES / 2);
        for (int next = 0; next < BYTES; next++) {
            int at = next;
            int bit = 1 << random.nextInt(8);
            flip(at, bit);
            assertThatThrownBy(() -> slab.byteAt(at)).isInstanceOf(CorruptException.class);
            flip(at, bit);
        }
    }

    @Test
    void aFlipJustAfterThePageWasCheckedIsNoticedBeforeAnyOutput() {
        slab.setWord(0, 0);
        flipOnDisk(0, 1);
        var output = new ByteArrayOutputStream();

        assertThatThrownBy(() -> SpillChecks.guarding(output).write((int) slab.word(0)))
                .isInstanceOf(CorruptException.class);
        assertThat(output.size()).isZero();
        assertThat(damage).hasSize(1);
    }

    @Test
    void aFlipIsNoticedAlthoughItsWordWasOverwrittenAfterItWasRead() {
        slab.setWord(0, 0);
        flipOnDisk(0, 1);
        slab.setWord(0, slab.word(0) + 1);

        assertThatThrownBy(SpillChecks::beforeOutput).isInstanceOf(CorruptException.class);
    }

    @Test
    void aFlipInAPageThatWasReadBackBeforeAnEarlierOutputIsNoticed() {
        slab.setWord(0, 0);
        SpillChecks.beforeOutput();
        flipOnDisk(0, 1);
        slab.setWord(1_000, 0);
        SpillChecks.beforeOutput();

        assertThatThrownBy(() -> slab.word(0)).isInstanceOf(CorruptException.class);
    }

    @Test
    void aSoundSlabThatWasMovedFromTheHeapReadsLikeOneThatStayed() {
        var onHeap = new Slab(BYTES);
        onHeap.write(0, randomBytes(BYTES), 0, BYTES);
        Slab moved = onHeap.movedTo(file.copyFrom(MemorySegment.ofArray(onHeap.array())));

        for (int step = 0; step < 2_000; step++) {
            byte[] some = randomBytes(random.nextInt(step % 10 == 0 ? 9_000 : 20));
            int at = step % 7 == 0 ? BYTES - some.length : random.nextInt(BYTES - some.length);
            int index = random.nextInt(BYTES / 8);
            for (Slab each : List.of(onHeap, moved)) {
                each.write(at, some, 0, some.length);
                each.setWord(index, -step);
            }
            beginRound();
        }

        assertThat(moved.matches(0, onHeap.array(), 0, BYTES)).isTrue();
    }

    @Test
    void aReaderTakesNoWriteOfAnotherThreadForDamage() {
        slab.setWord(0, 7);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (int step = 0; step < 200_000; step++) {
                        slab.setWord(1 + step % 500, step);
                    }
                },
                task -> Thread.ofPlatform().start(task));

        while (!writer.isDone()) {
            beginRound();
            assertThat(slab.word(0)).isEqualTo(7);
        }
        writer.join();
    }

    private void flip(long at, int bit) {
        beginRound();
        flipOnDisk(at, bit);
    }

    /** As if the page had been written out, damaged and read back. */
    private void flipOnDisk(long at, int bit) {
        file.set(ValueLayout.JAVA_BYTE, at, (byte) (file.get(ValueLayout.JAVA_BYTE, at) ^ bit));
        diskReads.incrementAndGet();
    }

    /** What a node does every second. */
    private static void beginRound() {
        SpillChecks.beforeOutput();
        SpillChecks.beginRound();
    }

    private byte[] randomBytes(int count) {
        var bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
