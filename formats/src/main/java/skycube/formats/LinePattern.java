package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.formats.pattern.QuickMatch;
import skycube.formats.pattern.QuickPattern;

/** A regular expression of a format's file, which matches a line's text in UTF-8. */
final class LinePattern {
    private final Pattern pattern;
    private final Map<String, Integer> groups;
    private final QuickPattern quick;

    LinePattern(String regex) {
        pattern = Pattern.compile(regex, Pattern.DOTALL);
        groups = pattern.namedGroups();
        quick = new QuickPattern(pattern);
    }

    String regex() {
        return pattern.pattern();
    }

    boolean hasGroup(String name) {
        return groups.containsKey(name);
    }

    boolean matchesBeginningOf(byte[] line) {
        QuickMatch.Outcome outcome =
                LineBoundaries.isAscii(line) ? quick.lookingAt(line).outcome() : QuickMatch.Outcome.DECLINED;
        return outcome == QuickMatch.Outcome.DECLINED
                ? matcher(line).lookingAt()
                : outcome == QuickMatch.Outcome.MATCHED;
    }

    /** By its name, a group's text with a character for each byte. It is null unless the whole line matches. */
    @Nullable
    Function<String, String> groupsOf(byte[] line) {
        if (LineBoundaries.isAscii(line)
                && quick.matches(line) instanceof QuickMatch match
                && match.outcome() != QuickMatch.Outcome.DECLINED) {
            return match.outcome() == QuickMatch.Outcome.FAILED
                    ? null
                    : name -> match.group(groups.getOrDefault(name, 0));
        }
        Matcher matcher = matcher(line);
        return matcher.matches() ? name -> matcher.group(name) instanceof String text ? bytesOf(text) : "" : null;
    }

    private Matcher matcher(byte[] line) {
        return pattern.matcher(new RegexReadLimiter(new String(line, UTF_8)));
    }

    /** The text with a character for each byte. */
    static String bytesOf(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }
}
