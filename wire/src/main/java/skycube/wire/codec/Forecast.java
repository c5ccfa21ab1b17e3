package skycube.wire.codec;

/**
 * Codes a value that is expected near some mean. No distribution is assumed: the mean and the deviation only choose
 * the contexts and the steps, and how the values really fall is learned.
 */
final class Forecast {
    /** Stands for zero in what is learned: floats that decay towards zero itself get very slow. */
    static final float NEXT_TO_NOTHING = 1e-12f;

    private static final int STEPS = 10;
    private static final float MAX_MEAN = 0x1p60f;
    /** From this grade of deviation on, steps are so wide that rounding no longer shapes the odds. */
    private static final int SMOOTH_GRADE = 16;

    private static final int SKEWED_BITS = 7;
    private static final long[] WIDTHS = {1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, 6};

    private Forecast() {}

    /** About four times the binary logarithm. It reads a float's bits, so it is the same on every machine. */
    static int grade(float value) {
        return (Float.floatToIntBits(value) >> 21) - (127 << 2);
    }

    static float root(float value) {
        return (float) Math.sqrt(value);
    }

    /** @param doubt a small number that says how well the mean is known */
    static long code(Coder coder, Odds odds, int kind, int own, float mean, float deviation, int doubt, long value) {
        if (!(mean >= 3 && mean >= 2 * deviation && mean < MAX_MEAN)) {
            return fromZero(coder, odds, kind, own, mean, doubt, value);
        }
        int grade = Math.max(-4, grade(deviation));
        long width = grade < SMOOTH_GRADE ? WIDTHS[Math.max(0, grade)] : (long) (deviation * 0.45f);
        int skew = Math.min(5, grade(mean / deviation) >> 2);
        int context = 0x10000 + (Math.min(grade, SMOOTH_GRADE) << 3) + skew;
        long centre = (long) (mean + 0.5);
        return centre + around(coder, odds, Odds.of(kind, context), Odds.of(own, context), width, value - centre);
    }

    /** For a mean that is small against its deviation, where zero is near and the other tail long. */
    static long fromZero(Coder coder, Odds odds, int kind, int own, float mean, int doubt, long value) {
        int grade = Math.clamp(grade(mean), -44, 240);
        int shift = Math.max(0, (grade >> 2) - SKEWED_BITS);
        int context = grade < -12 || shift > 0 ? grade - 4 * shift & ~1 : grade;
        int ownContext = Odds.of(own, context << 4 | doubt);
        return odds.number(coder, Odds.of(kind, context), ownContext, value >>> shift) << shift
                | coder.bits(shift, value);
    }

    /** The side, then steps outwards, then the place within the step. */
    private static long around(Coder coder, Odds odds, int kind, int own, long width, long offset) {
        boolean below = odds.bit(coder, kind, own, offset < 0);
        long distance = below ? ~offset : offset;
        long wanted = distance / width;
        int side = below ? 1 : 2;
        long step = 0;
        for (int node = side; step < STEPS && odds.bit(coder, kind + node, own + node, wanted > step); node += 2) {
            step++;
        }
        if (step == STEPS) {
            step += odds.number(coder, Odds.of(kind, side), Odds.of(own, side), wanted - STEPS);
        }
        distance = step * width + coder.uniform(width, distance - step * width);
        return below ? ~distance : distance;
    }
}
