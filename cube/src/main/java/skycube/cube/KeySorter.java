package skycube.cube;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/** Sorts keys by their unsigned bytes, four bytes at a time. Sorting numbers is several times faster than comparing keys. */
public final class KeySorter {
    private static final int FEW_ROWS = 8;

    /** The rows between two places, whose keys agree in so many bytes. */
    private record Tie(int from, int to, int depth) {}

    private final NumberedKeySet keys;
    private final int[] rows;

    /** For each place, four bytes of a key in the upper half, and the key's row in the lower. */
    private final long[] words;

    private final Deque<Tie> ties = new ArrayDeque<>();

    private KeySorter(NumberedKeySet keys) {
        this.keys = keys;
        rows = IntStream.range(0, keys.size()).toArray();
        words = new long[rows.length];
    }

    /** All rows, in the order of their keys. */
    public static int[] of(NumberedKeySet keys) {
        var order = new KeySorter(keys);
        order.ties.push(new Tie(0, keys.size(), 0));
        while (!order.ties.isEmpty()) {
            order.sort(order.ties.pop());
        }
        return order.rows;
    }

    private void sort(Tie tie) {
        boolean hasLonger = false;
        for (int place = tie.from; place < tie.to; place++) {
            words[place] = (long) (keys.fourBytes(rows[place], tie.depth) ^ Integer.MIN_VALUE) << 32 | rows[place];
            hasLonger |= keys.length(rows[place]) > tie.depth + Integer.BYTES;
        }
        Arrays.sort(words, tie.from, tie.to);
        for (int from = tie.from, to = from; from < tie.to; from = to) {
            for (; to < tie.to && words[to] >> 32 == words[from] >> 32; to++) {
                rows[to] = (int) words[to];
            }
            if (hasLonger && to - from > FEW_ROWS) {
                ties.push(new Tie(from, to, tie.depth + Integer.BYTES));
            } else if (to - from > 1) {
                IntArrays.quickSort(rows, from, to, keys::compare);
            }
        }
    }
}
