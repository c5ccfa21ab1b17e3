package skycube.wire.pages;

import java.util.Arrays;
import java.util.List;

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
}
