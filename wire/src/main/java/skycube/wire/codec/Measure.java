package skycube.wire.codec;

/** Predicts one of a cell's further measures from its count of records, which is coded first. */
sealed interface Measure permits Shares, Amounts {
    int FLOATS = 3;

    /** @param at where this measure's floats for the key begin. They are zero for a new key. */
    long code(Coder coder, float[] floats, int at, float records, long value);

    void learn(float[] floats, int at, float records, float value);
}
