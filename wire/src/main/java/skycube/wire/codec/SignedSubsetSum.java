package skycube.wire.codec;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds which of a few numbers, each added or subtracted, give a wanted one. It meets in the middle: twelve take 1,500 steps. */
final class SignedSubsetSum {
    private static final int[] SIGNS = {0, 1, -1};

    private SignedSubsetSum() {}

    /** Returns -1, 0 or 1 for each number, or null if there is no way. It prefers the first numbers, and uses no zero. */
    static int @Nullable [] find(long[] numbers, long wanted) {
        int half = (numbers.length + 1) / 2;
        long[] ofFirst = allSums(Arrays.copyOf(numbers, half));
        long[] ofLast = allSums(Arrays.copyOfRange(numbers, half, numbers.length));
        var choices = new Long2IntOpenHashMap(ofFirst.length);
        for (int choice = ofFirst.length - 1; choice >= 0; choice--) {
            choices.put(ofFirst[choice], choice);
        }
        for (int last = 0; last < ofLast.length; last++) {
            if (choices.containsKey(wanted - ofLast[last])) {
                int[] signs = new int[numbers.length];
                int choice = choices.get(wanted - ofLast[last]) + last * ofFirst.length;
                for (int at = 0; at < signs.length; at++, choice /= SIGNS.length) {
                    signs[at] = SIGNS[choice % SIGNS.length];
                }
                return signs;
            }
        }
        return null;
    }

    /** The digits of a sum's index in base three choose the signs, the first number's lowest. */
    private static long[] allSums(long[] numbers) {
        long[] sums = {0};
        for (long number : numbers) {
            int size = sums.length;
            sums = Arrays.copyOf(sums, SIGNS.length * size);
            for (int at = size; at < sums.length; at++) {
                sums[at] = sums[at % size] + SIGNS[at / size] * number;
            }
        }
        return sums;
    }
}
