package skycube.wire.codec;

import java.util.Arrays;

/**
 * Predicts the bytes of new names, bit by bit, by mixing what followed in four contexts (logistic mixing, as in
 * Mahoney's PAQ). Host names and paths are words between punctuation, so the place within a word is the first.
 *
 * <p>Mixing takes time, and gains nothing on random letters such as a flood's. Where it has not paid, {@link LetterTables} code
 * by the first context alone, and mixing only gets a trial now and then.
 */
final class NameByteModel {
    private static final int INPUTS = 4;
    /** A line is 16 ints: a context, and the 15 choices that spell half a byte in it. 1 MB in all. */
    private static final int LINES = 1 << 12;

    private static final int SEEN_BITS = 10;
    private static final int MAX_SEEN = (1 << SEEN_BITS) - 1;
    private static final int EVEN = 1 << 31;
    private static final int CONFIDENCES = 8;
    private static final int SETS = 64;
    private static final int TABLE = 4096;
    private static final float MAX_LOGIT = 12;
    private static final float LEARNING_RATE = 0.01f;
    /** In bits for each byte. */
    private static final float LEAST_GAIN = 0.35f;

    private static final int TRIAL_EVERY = 64;
    private static final int GAIN_MEMORY = 512;
    private static final float[] LOGITS = new float[TABLE];
    private static final int[] PROBABILITIES = new int[TABLE];
    private static final int[] STEPS = new int[MAX_SEEN + 1];

    static {
        for (int i = 0; i < TABLE; i++) {
            LOGITS[i] = (float) StrictMath.log((i + 0.5) / (TABLE - i - 0.5));
            double odds = StrictMath.exp((2 * i + 1 - TABLE) * MAX_LOGIT / TABLE);
            PROBABILITIES[i] =
                    Math.clamp(Math.round(RangeCoder.CERTAIN * odds / (1 + odds)), 1, RangeCoder.CERTAIN - 1);
        }
        Arrays.setAll(STEPS, seen -> (2 << 16) / (2 * seen + 3));
    }

    private final int[] counters = new int[INPUTS * LINES * 16];
    private final float[] weights = new float[SETS * INPUTS * CONFIDENCES];
    private final LetterTables tables = new LetterTables();
    /** For each set, how many bits of a byte mixing has lately saved. */
    private final float[] gains = new float[SETS];

    private final int[] turns = new int[SETS];
    private final int[] lines = new int[INPUTS];
    private final float[] logits = new float[INPUTS];
    private final int[] chosen = new int[INPUTS];

    /** What mixing has given the bits so far of the byte in hand. */
    private float chance;

    NameByteModel() {
        Arrays.fill(weights, 1.2f / INPUTS);
        Arrays.fill(gains, 1);
    }

    /** @param set below {@value #SETS}: bytes of one set learn together which contexts to believe */
    int code(RangeCoder coder, int[] contexts, int set, int value) {
        if (gains[set] <= LEAST_GAIN && turns[set]++ % TRIAL_EVERY != 0) {
            return tables.code(coder, contexts[0], value);
        }
        chance = 1;
        int high = half(coder, contexts, 16, set, value >> 4);
        int letter = high << 4 | half(coder, contexts, high, set, value & 15);
        gains[set] += (log2(chance / tables.learn(contexts[0], letter)) - gains[set]) / GAIN_MEMORY;
        return letter;
    }

    /** It is roughly right, and the same on every machine. */
    private static float log2(float value) {
        return (float) Float.floatToIntBits(value) / (1 << 23) - 127;
    }

    private int half(RangeCoder coder, int[] contexts, int before, int set, int value) {
        for (int input = 0; input < INPUTS; input++) {
            int context = HashedBitModel.of(contexts[input], before) | LINES;
            int line = (input * LINES + (context & (LINES - 1))) * 16;
            if (counters[line] != context) {
                counters[line] = context;
                Arrays.fill(counters, line + 1, line + 16, EVEN);
            }
            lines[input] = line;
        }
        int path = 1;
        for (int shift = 3; shift >= 0; shift--) {
            boolean bit = (value >> shift & 1) != 0;
            path = path << 1 | mixed(coder, path, set, bit);
        }
        return path & 15;
    }

    private int mixed(RangeCoder coder, int path, int set, boolean value) {
        float logit = 0;
        for (int input = 0; input < INPUTS; input++) {
            int counter = counters[lines[input] + path];
            int confidence = Math.min(CONFIDENCES - 1, 32 - Integer.numberOfLeadingZeros(counter & MAX_SEEN));
            logits[input] = LOGITS[counter >>> 20];
            chosen[input] = (set * INPUTS + input) * CONFIDENCES + confidence;
            logit += logits[input] * weights[chosen[input]];
        }
        int probability = PROBABILITIES[Math.clamp((int) (logit * (TABLE / 2 / MAX_LOGIT) + TABLE / 2), 0, TABLE - 1)];
        int bit = coder.bit(probability, value) ? 1 : 0;
        float error = bit - (float) probability / RangeCoder.CERTAIN;
        chance *= 1 - Math.abs(error);
        for (int input = 0; input < INPUTS; input++) {
            weights[chosen[input]] += LEARNING_RATE * error * logits[input];
            learn(lines[input] + path, bit);
        }
        return bit;
    }

    private void learn(int counter, int bit) {
        int seen = counters[counter] & MAX_SEEN;
        int share = counters[counter] >>> SEEN_BITS;
        share += (int) ((long) ((-bit >>> SEEN_BITS) - share) * STEPS[seen] >> 16);
        counters[counter] = share << SEEN_BITS | Math.min(MAX_SEEN, seen + 1);
    }
}
