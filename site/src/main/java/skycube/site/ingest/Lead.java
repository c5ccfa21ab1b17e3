package skycube.site.ingest;

/**
 * A member's bytes from its opening quote up to its value, as an earlier line had them in the same place. A producer writes
 * every line alike, so two comparisons usually stand in for reading a name and looking it up.
 */
final class Lead {
    private static final int MAX_BYTES = 2 * Long.BYTES;

    /** Until something is remembered, no masked word can equal it. */
    private long first = -1;

    private long firstMask;
    private long second;
    private long secondMask;
    private int length;
    private int index;

    /** The bytes must end as {@link JsonGrammar} asks. A lead holds no line feed, so after its first word a second follows. */
    boolean isAt(byte[] bytes, int at) {
        return (JsonGrammar.word(bytes, at) & firstMask) == first
                && (length <= Long.BYTES || (JsonGrammar.word(bytes, at + Long.BYTES) & secondMask) == second);
    }

    int length() {
        return length;
    }

    /** What {@link FieldNames} makes of the name. */
    int index() {
        return index;
    }

    /** One that is too long is not remembered. */
    void remember(byte[] bytes, int from, int to, int nameIndex) {
        if (to - from <= MAX_BYTES) {
            length = to - from;
            index = nameIndex;
            firstMask = mask(length);
            first = JsonGrammar.word(bytes, from) & firstMask;
            if (length > Long.BYTES) {
                secondMask = mask(length - Long.BYTES);
                second = JsonGrammar.word(bytes, from + Long.BYTES) & secondMask;
            }
        }
    }

    private static long mask(int byteCount) {
        return byteCount >= Long.BYTES ? -1 : (1L << Byte.SIZE * byteCount) - 1;
    }
}
