package skycube.cube;

import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** Searches what is sorted but is no array or list. Once a number passes the test, all greater ones must pass it too. */
public final class BinarySearch {
    private BinarySearch() {}

    /** The first index that passes the test, or {@code size} if none does. */
    public static int firstIndex(int size, IntPredicate test) {
        return (int) first(0, size, index -> test.test((int) index));
    }

    /** The first number from {@code from} on that passes the test, or {@code to} if no smaller one does. Neither may be negative. */
    public static long first(long from, long to, LongPredicate test) {
        long low = from;
        long high = to;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
