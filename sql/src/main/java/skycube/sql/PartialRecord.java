package skycube.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;

/** A record of which only some text columns are known: those of a site, or of a group's key. */
@FunctionalInterface
interface PartialRecord {
    /** Null if it is not known. */
    @Nullable
    String text(Column column);

    default Verdict passes(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().map(this::passes).reduce(Verdict.YES, Verdict::and);
            case Filter.Or(var terms) -> terms.stream().map(this::passes).reduce(Verdict.NO, Verdict::or);
            case Filter.Not(var term) -> passes(term).not();
            case Filter.Between _ -> Verdict.MAYBE;
            case Filter.In(var column, var values) -> test(column, values::contains);
            case Filter.Like(var column, var pattern) -> test(column, text -> isLike(text, pattern));
            case Filter.Before(var column, var limit, boolean orEqual) ->
                test(
                        column,
                        text -> Arrays.compareUnsigned(text.getBytes(UTF_8), limit.getBytes(UTF_8))
                                < (orEqual ? 1 : 0));
        };
    }

    private Verdict test(Column column, Predicate<String> test) {
        String text = text(column);
        return text == null ? Verdict.MAYBE : Verdict.of(test.test(text));
    }

    /** On a mismatch, only the latest {@code %} need take more. */
    private static boolean isLike(String text, String pattern) {
        int[] have = text.codePoints().toArray();
        int[] want = pattern.codePoints().toArray();
        int next = 0;
        for (int at = 0, wildcard = -1, taken = 0; at < have.length; ) {
            if (next < want.length && want[next] == '%') {
                wildcard = next++;
                taken = at;
            } else if (next < want.length && (want[next] == '_' || want[next] == have[at])) {
                next++;
                at++;
            } else if (wildcard >= 0) {
                next = wildcard + 1;
                at = ++taken;
            } else {
                return false;
            }
        }
        return Arrays.stream(want, next, want.length).allMatch(rest -> rest == '%');
    }
}
