package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a server writes the bytes that would break its log's layout. */
enum Escapes {
    NONE('\n', "(?!)"),
    /** As nginx and Varnish do. */
    BACKSLASH('\\', "\\\\(?:(?:x|u00)(\\p{XDigit}{2})|[\"\\\\bfnrt])"),
    /** As HAProxy does. */
    HASH('#', "#(\\p{XDigit}{2})"),
    /** As CloudFront does, for all but printable ASCII, and for {@code "#%'<>[\]^`{|}~}. It never writes others, such as {@code %2F}. */
    PERCENT('%', "(?i)%([0189A-F]\\p{XDigit}|2[02357]|3[CE]|5[B-E]|60|7[B-F])");

    private final char lead;
    private final Pattern escape;

    Escapes(char lead, String escape) {
        this.lead = lead;
        this.escape = Pattern.compile(escape);
    }

    /** Takes a character for each byte. Bytes that are not UTF-8 become U+FFFD, so that the request still counts. */
    String undo(String value) {
        int plain = 0;
        while (plain < value.length() && value.charAt(plain) < 0x80 && value.charAt(plain) != lead) {
            plain++;
        }
        if (plain == value.length()) {
            return value;
        }
        String bytes = value.indexOf(lead) < 0
                ? value
                : escape.matcher(value).replaceAll(found -> Matcher.quoteReplacement(meaningOf(found)));
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }

    private static String meaningOf(MatchResult escape) {
        return escape.group(1) != null
                ? Character.toString(HexFormat.fromHexDigits(escape.group(1)))
                : escape.group().translateEscapes();
    }
}
