package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A regular expression of a format's file, for lines that have a character for each byte. One beyond ASCII needs them decoded. */
record LinePattern(Pattern pattern, boolean isAscii) {
    LinePattern(String regex) {
        this(Pattern.compile(regex, Pattern.DOTALL), regex.chars().allMatch(character -> character < 0x80));
    }

    Matcher matcher(String line) {
        return pattern.matcher(new RegexReadLimiter(isAscii ? line : Escapes.NONE.undo(line)));
    }

    /** A group of such a matcher, with a character for each byte. */
    String bytesOf(String group) {
        return isAscii ? group : new String(group.getBytes(UTF_8), ISO_8859_1);
    }
}
