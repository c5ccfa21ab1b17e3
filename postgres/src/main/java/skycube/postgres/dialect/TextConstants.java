package skycube.postgres.dialect;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.Token;

/** Reads PostgreSQL's three kinds of text constants: {@code 'a'}, {@code $$a$$} and {@code E'\n'}. */
final class TextConstants {
    private static final Pattern ESCAPE =
            Pattern.compile("(?s)''|\\\\([0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|U00\\p{XDigit}{6}|.)");

    private TextConstants() {}

    static String valueOf(Token token) {
        String text = token.text();
        if (text.startsWith("$")) {
            int tag = text.indexOf('$', 1) + 1;
            return text.substring(tag, text.length() - tag);
        }
        return text.startsWith("'")
                ? token.value()
                : ESCAPE.matcher(text.substring(2, text.length() - 1))
                        .replaceAll(escape ->
                                escape.group(1) == null ? "'" : Matcher.quoteReplacement(unescaped(escape.group(1))));
    }

    private static String unescaped(String escape) {
        boolean isOctal = escape.matches("[0-7]+");
        if (!isOctal && !escape.matches("[xuU].+")) {
            int known = "bfnrt".indexOf(escape);
            return known < 0 ? escape : "\b\f\n\r\t".substring(known, known + 1);
        }
        int code = isOctal ? Integer.parseInt(escape, 8) : Integer.parseInt(escape.substring(1), 16);
        if (code == 0 || code > (escape.matches("[uU].+") ? Character.MAX_CODE_POINT : 0x7f)) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.error(
                    "the escape \\" + escape + " is not a whole character; write the character itself, or use chr()");
        }
        return Character.toString(code);
    }
}
