package skycube.wire.codec;

/**
 * The last value that went with each cue. Views repeat one another: they name the same windows, and count the same
 * records of the same key. A value that is heard again costs a fraction of a bit.
 */
final class Echoes {
    private static final int SLOTS = 1 << 14;

    private final int[] cues = new int[SLOTS];
    private final long[] values = new long[SLOTS];

    boolean has(int cue) {
        return cues[cue & (SLOTS - 1)] == cue;
    }

    long get(int cue) {
        return values[cue & (SLOTS - 1)];
    }

    long put(int cue, long value) {
        cues[cue & (SLOTS - 1)] = cue;
        values[cue & (SLOTS - 1)] = value;
        return value;
    }
}
