package skycube.lab.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Random numbers as a pure function, so that a domain's or an object's traits need no table and agree at every site.
 */
public final class HashedRandom {
    private static final int BELL_BITS = 12;

    /** Evenly spaced quantiles of a standard normal distribution, from a sorted sample. */
    private static final double[] BELL = bell();

    private HashedRandom() {}

    public static long roll(long first, long second) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second * 0x9e3779b97f4a7c15L + 1);
    }

    /** From 0 to below 1, by the roll's highest bits. */
    public static double unit(long roll) {
        return (roll >>> 11) * 0x1p-53;
    }

    /** Standard normal, cut off near four deviations. */
    public static double normal(long roll) {
        int step = (int) (roll >>> (64 - BELL_BITS));
        return BELL[step] + (BELL[step + 1] - BELL[step]) * unit(roll << BELL_BITS);
    }

    private static double[] bell() {
        var random = new SplittableRandom(0);
        int stride = 16;
        double[] sample = DoubleStream.generate(random::nextGaussian)
                .limit((stride << BELL_BITS) + 1)
                .sorted()
                .toArray();
        return IntStream.rangeClosed(0, 1 << BELL_BITS)
                .mapToDouble(step -> sample[step * stride])
                .toArray();
    }
}
