package skycube.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.aggregate.TextMatcher;

/** A record of which only some text columns are known: those of a site, or of a group's key. */
@FunctionalInterface
interface PartialRecord {
    /** Null if it is not known. */
    @Nullable
    String text(Column column);

    default ThreeValuedTruth passes(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) ->
                terms.stream().map(this::passes).reduce(ThreeValuedTruth.YES, ThreeValuedTruth::and);
            case Filter.Or(var terms) ->
                terms.stream().map(this::passes).reduce(ThreeValuedTruth.NO, ThreeValuedTruth::or);
            case Filter.Not(var term) -> passes(term).not();
            case Filter.Between _ -> ThreeValuedTruth.MAYBE;
            case Filter.In(var column, var values) -> test(column, values::contains);
            case Filter.Like like -> test(like.column(), text -> matches(text, TextMatcher.of(like)));
            case Filter.Before before -> test(before.column(), text -> matches(text, TextMatcher.of(before)));
        };
    }

    default ThreeValuedTruth passes(TextMatcher matcher) {
        return test(matcher.column(), text -> matches(text, matcher));
    }

    private ThreeValuedTruth test(Column column, Predicate<String> test) {
        String text = text(column);
        return text == null ? ThreeValuedTruth.MAYBE : ThreeValuedTruth.of(test.test(text));
    }

    static boolean matches(String text, TextMatcher matcher) {
        byte[] utf8 = text.getBytes(UTF_8);
        return matcher.passes(utf8, 0, utf8.length);
    }
}
