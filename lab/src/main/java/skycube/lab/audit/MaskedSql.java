package skycube.lab.audit;

import java.util.List;
import java.util.regex.Pattern;

/** SQL with its literals and nested parts blanked out, place for place, so that a pattern sees only its structure. */
final class MaskedSql {
    private MaskedSql() {}

    /** Blanks what is inside quotes, or inside more than {@code depth} parentheses. */
    static String of(String sql, int depth) {
        var masked = new StringBuilder();
        int open = 0;
        boolean isQuoted = false;
        for (char next : sql.toCharArray()) {
            isQuoted ^= next == '\'';
            open -= !isQuoted && next == ')' ? 1 : 0;
            masked.append(isQuoted || open > depth ? '_' : next);
            open += !isQuoted && next == '(' ? 1 : 0;
        }
        return masked.toString();
    }

    /** The items of a list, cut at its own commas. */
    static List<String> split(String list) {
        return Pattern.compile("[^,]+")
                .matcher(of(list, 0))
                .results()
                .map(item -> list.substring(item.start(), item.end()).strip())
                .toList();
    }
}
