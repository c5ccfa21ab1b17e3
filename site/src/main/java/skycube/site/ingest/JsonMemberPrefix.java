package skycube.site.ingest;

import skycube.formats.JsonGrammar;

/**
 * Remembers the bytes that stood between one value and the next in an earlier line, or between a value and the line's
 * end. A producer writes every line alike, so a comparison or two usually replace parsing a comma, a name and a colon.
 */
final class JsonMemberPrefix {
    private static final int MAX_BYTES = 4 * Long.BYTES;

    private final long[] wholeWords = new long[MAX_BYTES / Long.BYTES];
    private int wholeWordCount;
    /** Until something is remembered, no masked word can equal it. */
    private long lastWord = -1;

    private long lastMask;
    private int length;
    private int index;

    /**
     * The bytes must end as {@link JsonGrammar} asks. A prefix holds no line feed, so after each of its whole words
     * another follows.
     */
    boolean isAt(byte[] bytes, int at) {
        for (int word = 0; word < wholeWordCount; word++) {
            if (JsonGrammar.word(bytes, at + Long.BYTES * word) != wholeWords[word]) {
                return false;
            }
        }
        return (JsonGrammar.word(bytes, at + Long.BYTES * wholeWordCount) & lastMask) == lastWord;
    }

    int length() {
        return length;
    }

    /** What follows the lead, as it was remembered. */
    int index() {
        return index;
    }

    /** One that is too long keeps its length and index, but is found nowhere. */
    void remember(byte[] bytes, int from, int to, int whatFollows) {
        length = to - from;
        index = whatFollows;
        boolean fits = length <= MAX_BYTES;
        wholeWordCount = fits ? (length - 1) / Long.BYTES : 0;
        for (int word = 0; word < wholeWordCount; word++) {
            wholeWords[word] = JsonGrammar.word(bytes, from + Long.BYTES * word);
        }
        lastMask = fits ? -1L >>> (-Byte.SIZE * length & (Long.SIZE - 1)) : 0;
        lastWord = fits ? JsonGrammar.word(bytes, from + Long.BYTES * wholeWordCount) & lastMask : -1;
    }
}
