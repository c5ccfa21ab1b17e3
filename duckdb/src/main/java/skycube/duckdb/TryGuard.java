package skycube.duckdb;

import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Puts a macro in the place of {@code try}, which in DuckDB 1.5 writes beyond a buffer unless its argument is a function's result
 * (journal/decisions/try-corrupts-memory.md). A statement that is only described needs that too, since DuckDB computes constants while it binds.
 */
final class TryGuard {
    /** It takes three bytes, as {@code try} does, so an error keeps its place in the text. */
    private static final String MACRO = "ⓣ";

    static final String DEFINITION = "CREATE MACRO " + MACRO + "(_tried) AS try([_tried])[1]";

    /** The group is the name in a call. The other choices pass over quotes and comments. */
    private static final Pattern CALL = Pattern.compile(
            "(?is)((?<![\\w$\\P{ASCII}])try|\"try\")(?=\\s*+\\()|'[^']*+'|\"[^\"]*+\"|--[^\\n]*+|/\\*.*?(?:\\*/|\\z)");

    private TryGuard() {}

    /** It knows only plain quotes, so the caller must make sure that no call is left, and that no {@linkplain #changedText text has changed}. */
    static String guarded(String sql) {
        return CALL.matcher(sql).replaceAll(match -> isCall(match) ? MACRO : Matcher.quoteReplacement(match.group()));
    }

    /** Whether the macro's name has got into a text or a name, by the trees of a statement before and after. */
    static boolean changedText(Map<?, ?> written, Map<?, ?> guarded) {
        return macrosInTexts(written) != macrosInTexts(guarded);
    }

    private static long macrosInTexts(@Nullable Object tree) {
        return switch (tree) {
            case Map<?, ?> node ->
                node.entrySet().stream()
                        .filter(member -> !member.getKey().equals("function_name"))
                        .mapToLong(member -> macrosInTexts(member.getValue()))
                        .sum();
            case List<?> list ->
                list.stream().mapToLong(TryGuard::macrosInTexts).sum();
            case String text ->
                text.chars().filter(letter -> letter == MACRO.charAt(0)).count();
            case null, default -> 0;
        };
    }

    static DuckDbException unreadable() {
        return new DuckDbException(
                DuckDbException.Kind.INVALID,
                "in a query with try(), write texts in plain quotes, and no comment between try and its parenthesis");
    }

    /** The name that a column would have had without the macro. */
    static String nameAsWritten(String column) {
        return column.replace(Quoting.identifier(MACRO) + "(", "TRY(");
    }

    private static boolean isCall(MatchResult match) {
        return match.group(1) != null;
    }
}
