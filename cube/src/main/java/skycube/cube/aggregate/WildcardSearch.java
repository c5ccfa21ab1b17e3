package skycube.cube.aggregate;

/**
 * Finds a piece of a pattern in which {@code _} is any one code point, by the Shift-And method. Bit i of the state says
 * that the text so far ends with the piece's first i + 1 bytes. Each byte of the text costs one step for every 64 of the
 * piece.
 */
final class WildcardSearch implements LikeMatcher.Search {
    private static final int BYTE_VALUES = 256;

    private final int words;
    private final long lastBit;
    /** For each value of a byte in turn, the words that say at which places of the piece it fits. */
    private final long[] fits;
    /** An {@code _} takes a code point's first byte, and stays matched through the others. */
    private final long[] wildcards;

    WildcardSearch(byte[] piece) {
        words = Math.ceilDiv(piece.length, Long.SIZE);
        lastBit = 1L << ((piece.length - 1) % Long.SIZE);
        fits = new long[BYTE_VALUES * words];
        wildcards = new long[words];
        for (int place = 0; place < piece.length; place++) {
            long bit = 1L << (place % Long.SIZE);
            if (piece[place] == '_') {
                wildcards[place / Long.SIZE] |= bit;
            } else {
                fits[(piece[place] & 0xff) * words + place / Long.SIZE] |= bit;
            }
        }
        for (int i = 0; i < fits.length; i++) {
            fits[i] |= LikeMatcher.continuesCodePoint((byte) (i / words)) ? 0 : wildcards[i % words];
        }
    }

    @Override
    public int endOfMatch(byte[] text, int from, int to) {
        var state = new long[words];
        for (int at = from; at < to; at++) {
            advance(state, text[at]);
            if ((state[words - 1] & lastBit) != 0) {
                return LikeMatcher.nextBoundary(text, at + 1, to);
            }
        }
        return LikeMatcher.NO_MATCH;
    }

    private void advance(long[] state, byte next) {
        int row = (next & 0xff) * words;
        long staying = LikeMatcher.continuesCodePoint(next) ? -1 : 0;
        long carry = 1;
        for (int word = 0; word < words; word++) {
            long before = state[word];
            state[word] = ((before << 1 | carry) & fits[row + word]) | (before & wildcards[word] & staying);
            carry = before >>> (Long.SIZE - 1);
        }
    }
}
