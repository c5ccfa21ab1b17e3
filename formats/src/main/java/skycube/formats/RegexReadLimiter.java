package skycube.formats;

/**
 * Wraps a line, and limits how often a pattern may read it. A client's header full of spaces could otherwise keep a
 * match busy for hours.
 */
final class RegexReadLimiter implements CharSequence {
    static final class TooManyReads extends RuntimeException {}

    private final String text;
    private long readsLeft;

    RegexReadLimiter(String text) {
        this.text = text;
        this.readsLeft = 1_000_000 + 100L * text.length();
    }

    @Override
    public char charAt(int index) {
        if (--readsLeft < 0) {
            throw new TooManyReads();
        }
        return text.charAt(index);
    }

    @Override
    public int length() {
        return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return text.substring(start, end);
    }

    @Override
    public String toString() {
        return text;
    }
}
