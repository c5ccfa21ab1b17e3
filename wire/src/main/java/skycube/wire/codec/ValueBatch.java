package skycube.wire.codec;

/**
 * A few hundred values on their way through the coder. A model first says what it expects of them all, then they are coded, and then
 * it learns from them all. Each of those loops is short and has few branches, so the processor works on many values at once.
 */
final class ValueBatch {
    static final int CAPACITY = 256;

    final int[] slots = new int[CAPACITY];
    final float[] means = new float[CAPACITY];
    final float[] variances = new float[CAPACITY];

    /** Each is below eight, and stands for whatever else may shape the odds of a small value. */
    final int[] hints = new int[CAPACITY];

    /** An encoder fills these in, and a decoder reads them. */
    final long[] values = new long[CAPACITY];

    /** What a {@link CountModel} knows of a run of keys, and then finds. */
    final float[] rates = new float[CAPACITY];

    final float[] doubts = new float[CAPACITY];
    final float[] found = new float[CAPACITY];

    /** What a {@link SmallCountCoder} makes of the values. */
    final int[] contexts = new int[CAPACITY];

    final int[] symbols = new int[CAPACITY];

    /** The places of the values that are left to a {@link ForecastCoder} or an echo. */
    final int[] rest = new int[CAPACITY];

    /** The places in {@link #rest} of the values that are large enough to be echoes, and the cue of each. */
    final int[] loud = new int[CAPACITY];

    final int[] cues = new int[CAPACITY];

    void expect(int at, int slot, float mean, float variance, int hint) {
        slots[at] = slot;
        means[at] = mean;
        variances[at] = variance;
        hints[at] = hint;
    }
}
