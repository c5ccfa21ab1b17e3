package skycube.cube.aggregate;

/** Finds a string of bytes with at most two comparisons for each byte of the text (Knuth, Morris and Pratt). */
final class LiteralSearch implements LikeMatcher.Search {
    private final byte[] piece;
    /** For each prefix of the piece, by its length: the length of the longest shorter prefix that also ends it. */
    private final int[] border;

    LiteralSearch(byte[] piece) {
        this.piece = piece;
        border = new int[piece.length];
        for (int length = 2; length < piece.length; length++) {
            border[length] = extend(border[length - 1], piece[length - 1]);
        }
    }

    @Override
    public int endOfMatch(byte[] text, int from, int to) {
        int matched = 0;
        for (int at = from; at < to; at++) {
            matched = extend(matched, text[at]);
            if (matched == piece.length) {
                return at + 1;
            }
        }
        return LikeMatcher.NO_MATCH;
    }

    /** How much of the piece is matched after one more byte. */
    private int extend(int matched, byte next) {
        int length = matched;
        while (length > 0 && piece[length] != next) {
            length = border[length];
        }
        return piece[length] == next ? length + 1 : 0;
    }
}
