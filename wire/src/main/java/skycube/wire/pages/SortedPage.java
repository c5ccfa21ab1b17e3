package skycube.wire.pages;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Some thousands of groups, as {@link PageFormat} packs them.
 *
 * @param end greater than all its keys, and no greater than the run's next key
 */
public record SortedPage(byte[] end, byte[] bytes) {
    /** It has no groups. */
    public static final SortedPage EMPTY = new SortedPage(new byte[0], new byte[0]);

    private static final int OVERHEAD_BYTES = 32;

    /** About what it takes in memory, on a link or on disk. */
    public int size() {
        return OVERHEAD_BYTES + end.length + bytes.length;
    }

    /** Whether it has that key or a later one. */
    public boolean reaches(byte[] key) {
        return Arrays.compareUnsigned(end, key) > 0;
    }

    public static long bytesOf(List<SortedPage> pages) {
        return pages.stream().mapToLong(SortedPage::size).sum();
    }

    /** The first of so many pages that passes the test, or their number if none does. All later ones must pass it too. */
    public static int search(int pages, IntPredicate test) {
        int low = 0;
        for (int high = pages; low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
