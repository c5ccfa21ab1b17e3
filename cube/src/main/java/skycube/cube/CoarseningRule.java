package skycube.cube;

/** How a dimension's value becomes that of a coarser level. A rule for text keeps one range of its UTF-8 bytes. */
public sealed interface CoarseningRule {
    /** Where the kept part of {@code text[from, to)} begins. */
    default int start(byte[] text, int from, int to) {
        return from;
    }

    /** Where the kept part of {@code text[from, to)} ends. */
    default int end(byte[] text, int from, int to) {
        return to;
    }

    default long apply(long value) {
        return value;
    }

    /** What follows the first separator, if there are two or more; otherwise everything. */
    record AfterFirst(char separator) implements CoarseningRule {
        @Override
        public int start(byte[] text, int from, int to) {
            int first = find(separator, text, from, to);
            return find(separator, text, first + 1, to) < to ? first + 1 : from;
        }
    }

    /** What precedes the second separator, or everything if there is none. */
    record BeforeSecond(char separator) implements CoarseningRule {
        @Override
        public int end(byte[] text, int from, int to) {
            return find(separator, text, find(separator, text, from, to) + 1, to);
        }
    }

    /** The quotient, rounded down, which leaves {@link Column#NULL} as it is. */
    record DivideBy(long divisor) implements CoarseningRule {
        @Override
        public long apply(long value) {
            return Math.floorDiv(value, divisor);
        }
    }

    private static int find(char separator, byte[] text, int from, int to) {
        for (int at = from; at < to; at++) {
            if (text[at] == separator) {
                return at;
            }
        }
        return to;
    }
}
