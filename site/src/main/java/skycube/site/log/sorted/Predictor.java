package skycube.site.log.sorted;

import java.util.Comparator;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.ZigZag;

/**
 * Turns a run of numbers into small ones that are not negative, and back.
 *
 * @param range one more than the greatest number's distance from the least
 */
record Predictor(Kind kind, long least, long range) {
    private static final long MAX_RANGE = 1L << 56;
    private static final int SAMPLES = 512;

    /** The ordinals are stored. */
    enum Kind {
        /** The distance from the least. */
        OFFSET,
        /** The distance from the number before, with the sign in the lowest bit. */
        DIFFERENCE,
        /** The distance upwards from the number before, going round from the greatest to the least. It suits runs that rise. */
        RISE
    }

    static Predictor bestFor(long[] values, int count) {
        long min = values[0];
        long max = values[0];
        for (int i = 0; i < count; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        long least = min;
        long range = max - min + 1;
        if (range <= 0 || range > MAX_RANGE) {
            throw new IllegalArgumentException("the numbers from " + min + " to " + max + " lie too far apart");
        }
        return Stream.of(Kind.values())
                .map(kind -> new Predictor(kind, least, range))
                .min(Comparator.comparingInt(predictor -> predictor.bitsOfSample(values, count)))
                .orElseThrow();
    }

    static Predictor read(ByteReader in) {
        return new Predictor(Kind.values()[in.below(Kind.values().length)], in.signed(), in.varint());
    }

    /** The kind, the least number with its sign, and the range, each as a varint. */
    void write(ByteWriter out) {
        out.varint(kind.ordinal()).signed(least).varint(range);
    }

    long[] residualsOf(long[] values, int count) {
        long[] residuals = new long[count];
        residuals[0] = residualOf(values[0], least);
        for (int i = 1; i < count; i++) {
            residuals[i] = residualOf(values[i], values[i - 1]);
        }
        return residuals;
    }

    /** Replaces the residuals by their numbers. */
    void restore(long[] residuals) {
        switch (kind) {
            case OFFSET -> {
                for (int i = 0; i < residuals.length; i++) {
                    residuals[i] += least;
                }
            }
            case DIFFERENCE -> {
                long value = least;
                for (int i = 0; i < residuals.length; i++) {
                    value += ZigZag.decode(residuals[i]);
                    residuals[i] = value;
                }
            }
            case RISE -> {
                long offset = 0;
                for (int i = 0; i < residuals.length; i++) {
                    offset = wrapped(offset + (residuals[i] - range));
                    residuals[i] = least + offset;
                }
            }
        }
    }

    /** One step of {@link #restore}. The least number stands before the first. */
    long next(long before, long residual) {
        if (kind == Kind.OFFSET) {
            return least + residual;
        }
        return kind == Kind.DIFFERENCE
                ? before + ZigZag.decode(residual)
                : least + wrapped(before - least + residual - range);
    }

    private long residualOf(long value, long before) {
        return switch (kind) {
            case OFFSET -> value - least;
            case DIFFERENCE -> ZigZag.encode(value - before);
            case RISE -> wrapped(value - before);
        };
    }

    /** Adds the range to a distance that is negative. */
    private long wrapped(long distance) {
        return distance + (range & distance >> 63);
    }

    private int bitsOfSample(long[] values, int count) {
        int bits = 0;
        for (int i = 1; i < count; i += count / SAMPLES | 1) {
            bits += Long.SIZE - Long.numberOfLeadingZeros(residualOf(values[i], values[i - 1]));
        }
        return bits;
    }
}
