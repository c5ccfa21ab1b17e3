package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Keys;

/** A filter on one text column, compiled to work on UTF-8 as it lies in a batch. */
public sealed interface TextMatcher {
    Column column();

    boolean passes(byte[] text, int from, int to);

    static TextMatcher of(Filter filter) {
        return switch (filter) {
            case Filter.In(var column, var values) -> {
                var set = new Keys();
                values.forEach(value -> set.add(value.getBytes(UTF_8)));
                yield new Among(column, set);
            }
            case Filter.Before(var column, var limit, boolean orEqual) ->
                new Below(column, limit.getBytes(UTF_8), orEqual);
            case Filter.Like(var column, var pattern) -> Pattern.of(column, pattern);
            default -> throw new IllegalArgumentException("not a test of text: " + filter.canonical());
        };
    }

    record Among(Column column, Keys values) implements TextMatcher {
        @Override
        public boolean passes(byte[] text, int from, int to) {
            return values.find(text, from, to - from) != Keys.ABSENT;
        }
    }

    record Below(Column column, byte[] limit, boolean orEqual) implements TextMatcher {
        @Override
        public boolean passes(byte[] text, int from, int to) {
            int order = Arrays.compareUnsigned(text, from, to, limit, 0, limit.length);
            return order < 0 || (orEqual && order == 0);
        }
    }

    /**
     * LIKE, in time that is at worst the product of the two lengths.
     *
     * @param suffix the pattern's literal end, which is checked first because it rules out most texts at once
     */
    record Pattern(Column column, byte[] body, byte[] suffix) implements TextMatcher {
        static Pattern of(Column column, String pattern) {
            int split = Math.max(pattern.lastIndexOf('%'), pattern.lastIndexOf('_')) + 1;
            return new Pattern(
                    column,
                    pattern.substring(0, split).getBytes(UTF_8),
                    pattern.substring(split).getBytes(UTF_8));
        }

        @Override
        public boolean passes(byte[] text, int from, int to) {
            int end = to - suffix.length;
            return end >= from
                    && Arrays.equals(text, end, to, suffix, 0, suffix.length)
                    && bodyMatches(text, from, end);
        }

        /** On a mismatch only the latest {@code %} need take more text: whatever an earlier one could take, it can. */
        private boolean bodyMatches(byte[] text, int from, int to) {
            int next = 0;
            int retryNext = -1;
            int retryAt = from;
            for (int at = from; at < to; ) {
                if (next < body.length && body[next] == '%') {
                    if (++next == body.length) {
                        return true;
                    }
                    retryNext = next;
                    retryAt = at;
                } else if (next < body.length && (body[next] == '_' || body[next] == text[at])) {
                    at = body[next++] == '_' ? afterCodePoint(text, at, to) : at + 1;
                } else if (retryNext >= 0) {
                    next = retryNext;
                    retryAt = afterCodePoint(text, retryAt, to);
                    at = retryAt;
                } else {
                    return false;
                }
            }
            while (next < body.length && body[next] == '%') {
                next++;
            }
            return next == body.length;
        }

        private static int afterCodePoint(byte[] text, int at, int to) {
            int end = at + 1;
            while (end < to && (text[end] & 0xc0) == 0x80) {
                end++;
            }
            return end;
        }
    }
}
