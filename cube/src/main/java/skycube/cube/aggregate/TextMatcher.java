package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.NullText;
import skycube.cube.NumberedKeySet;

/** A filter on one text column, compiled to work on UTF-8 as it lies in a batch. */
public sealed interface TextMatcher permits TextMatcher.Among, TextMatcher.Below, LikeMatcher {
    Column column();

    default boolean passes(byte[] text, int from, int to) {
        return !NullText.is(text, from, to) && matches(text, from, to);
    }

    /** As {@link #passes}, for text that is not null. */
    boolean matches(byte[] text, int from, int to);

    static TextMatcher of(Filter filter) {
        return switch (filter) {
            case Filter.In(var column, var values) -> {
                var set = new NumberedKeySet();
                values.forEach(value -> set.add(value.getBytes(UTF_8)));
                yield new Among(column, set);
            }
            case Filter.Before(var column, var limit, boolean orEqual) ->
                new Below(column, limit.getBytes(UTF_8), orEqual);
            case Filter.Like(var column, var pattern) -> new LikeMatcher(column, pattern);
            default -> throw new IllegalArgumentException("not a test of text: " + filter.canonical());
        };
    }

    record Among(Column column, NumberedKeySet values) implements TextMatcher {
        @Override
        public boolean matches(byte[] text, int from, int to) {
            return values.find(text, from, to - from) != NumberedKeySet.ABSENT;
        }
    }

    record Below(Column column, byte[] limit, boolean orEqual) implements TextMatcher {
        @Override
        public boolean matches(byte[] text, int from, int to) {
            int order = Arrays.compareUnsigned(text, from, to, limit, 0, limit.length);
            return order < 0 || (orEqual && order == 0);
        }
    }
}
