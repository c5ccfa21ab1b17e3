package skycube.wire.codec;

/** Remembers the last value that went with each cue, as long as no other cue needs its place. */
final class LastValueCache {
    private static final int SLOTS = 1 << 14;

    /** Each cue, and then its value. */
    private final long[] words = new long[2 * SLOTS];

    boolean has(int cue) {
        return words[at(cue)] == cue;
    }

    long get(int cue) {
        return words[at(cue) + 1];
    }

    long put(int cue, long value) {
        words[at(cue)] = cue;
        words[at(cue) + 1] = value;
        return value;
    }

    private static int at(int cue) {
        return 2 * (cue & (SLOTS - 1));
    }
}
