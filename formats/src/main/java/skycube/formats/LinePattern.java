package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A regular expression of a format's file, which matches a line's text in UTF-8. The lines are given with a character for each byte. */
record LinePattern(Pattern pattern) {
    LinePattern(String regex) {
        this(Pattern.compile(regex, Pattern.DOTALL));
    }

    Matcher matcher(String line) {
        return pattern.matcher(new RegexReadLimiter(Escapes.NONE.undo(line)));
    }

    /** A group of such a matcher, with a character for each byte. */
    static String bytesOf(String group) {
        return new String(group.getBytes(UTF_8), ISO_8859_1);
    }
}
