package skycube.hub.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HeapShareTest {
    private static final long HEAP_BYTES = 3L << 30;

    @ParameterizedTest
    @EnumSource
    void thePartsThatFillUpTogetherFitIntoTheHeap(HeapShare.Use use) {
        assertThat(sumOf(share -> share.use() == use)).isLessThan(HEAP_BYTES);
    }

    /** The uses do not fit at their limits all at once (journal/decisions/heap-shares.md), so a new share must come out of an old one. */
    @Test
    void theSumOfAllSharesDoesNotGrow() {
        assertThat(sumOf(_ -> true)).isLessThan(HEAP_BYTES * 2_610 / 1_000);
    }

    @Test
    void theSharesOfALargeHeapAddUpToLess() {
        long heapBytes = 14_000L << 20;

        assertThat(Stream.of(HeapShare.values())
                        .mapToLong(share -> share.of(heapBytes))
                        .sum())
                .isLessThan(heapBytes * 1_800 / 1_000);
    }

    private static long sumOf(Predicate<HeapShare> isCounted) {
        return Stream.of(HeapShare.values())
                .filter(isCounted)
                .mapToLong(share -> share.of(HEAP_BYTES))
                .sum();
    }
}
