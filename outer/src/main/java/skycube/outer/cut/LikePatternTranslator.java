package skycube.outer.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skycube.cube.Column;

/** Spells the functions that test a text against a constant as the dialect's LIKE. */
final class LikePatternTranslator {
    /** Regular expressions of this form are plain text, perhaps with anchors. */
    private static final Pattern PLAIN_REGEXP = Pattern.compile("(\\^?)((?:[A-Za-z0-9/ ,:;=@&-]|\\\\[./?+*])*)(\\$?)");

    /** The most digits that an integer column's value has. */
    private static final int MAX_DIGITS = 13;

    private LikePatternTranslator() {}

    /** The patterns of which the text must match one. It is empty if the function is none that LIKE can stand for. */
    static Optional<List<String>> patterns(String function, String constant) {
        Optional<String> literal = Optional.of(constant).filter(text -> text.indexOf('%') < 0 && text.indexOf('_') < 0);
        return switch (function) {
            case "~~", "!~~" -> Optional.of(List.of(constant));
            case "starts_with", "prefix", "^@" -> literal.map(text -> List.of(text + "%"));
            case "ends_with", "suffix" -> literal.map(text -> List.of("%" + text));
            case "contains" -> literal.map(text -> List.of("%" + text + "%"));
            case "regexp_matches" -> alternatives(constant);
            default -> Optional.empty();
        };
    }

    /** The records whose integer column, written as text, matches a pattern of digits that may end in wildcards. */
    static Optional<RecordPredicate> onDigits(Column column, String pattern) {
        Matcher parts = Pattern.compile("([1-9]\\d{0,12})(_{0,12})(%?)").matcher(pattern);
        if (!parts.matches()) {
            return Optional.empty();
        }
        long prefix = Long.parseLong(parts.group(1));
        int least = parts.group(2).length();
        int most = Math.min(
                parts.group(3).isEmpty() ? least : MAX_DIGITS,
                MAX_DIGITS - parts.group(1).length());
        return Optional.of(RecordPredicate.anyOf(IntStream.rangeClosed(least, most)
                .mapToLong(digits -> Math.powExact(10L, digits))
                .mapToObj(unit -> RecordPredicate.of("%s BETWEEN %d AND %d"
                        .formatted(RecordColumns.spelled(column), prefix * unit, (prefix + 1) * unit - 1)))
                .toList()));
    }

    private static Optional<List<String>> alternatives(String regexp) {
        var patterns = new ArrayList<String>();
        for (String alternative : regexp.split("\\|", -1)) {
            Matcher parts = PLAIN_REGEXP.matcher(alternative);
            if (alternative.length() > 200 || !parts.matches()) {
                return Optional.empty();
            }
            patterns.add((parts.group(1).isEmpty() ? "%" : "")
                    + parts.group(2).replace("\\", "")
                    + (parts.group(3).isEmpty() ? "%" : ""));
        }
        return Optional.of(patterns);
    }
}
