package skycube.postgres.dialect;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** One of PostgreSQL's regular expressions, and its spelling for RE2, which DuckDB uses. */
final class RegularExpression {
    /** A set of characters in brackets. One that is never closed takes the rest, so that reading a pattern takes linear time. */
    static final Pattern SET = Pattern.compile("(?s)\\[\\^?+]?+(?:\\[:\\w{1,9}:]|\\\\.|[^]])*+]?");

    /** An escape, a set, the start of a group, a quantifier, or a character. */
    private static final Pattern ELEMENT =
            Pattern.compile(SET + "|\\\\.?|\\(\\?:|\\(\\?|(?:[*+?]|\\{\\d{1,9}(?:,\\d{0,9})?})\\??|.");

    private static final Pattern QUANTIFIER = Pattern.compile("[*+?].?|\\{.+");
    private static final Pattern LITERAL = Pattern.compile("(?s)\\\\\\W|[^\\\\.^$|()\\[*+?{]");

    /** The escapes of letters and digits that both read alike, and those that PostgreSQL lacks. Any other has another meaning in RE2, or none. */
    private static final String SHARED_ESCAPES = "dDwWsSafnrtvApPzQE";

    /** No query may be longer. */
    private static final int MAX_CHARACTERS = 65_536;

    private static final int MAX_COMPARED_ALTERNATIVES = 500;

    private final Value source;
    private final boolean ignoresCase;
    private final List<String> elements;

    RegularExpression(Value source, String pattern, boolean ignoresCase) {
        if (pattern.length() > MAX_CHARACTERS) {
            throw source.refused("is longer than a query may be; shorten it");
        }
        this.source = source;
        this.ignoresCase = ignoresCase || pattern.startsWith("(?i)");
        elements = ELEMENT.matcher(pattern.replaceFirst("^\\(\\?i\\)", ""))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** A dot matches a line feed too in PostgreSQL. A pattern without one gets no flag, so that sites can still test plain texts as LIKE. */
    String forDuckDb() {
        String flags = (ignoresCase ? "i" : "") + (elements.contains(".") ? "s" : "");
        var pattern = new StringBuilder(flags.isEmpty() ? "" : "(?" + flags + ")");
        elements.forEach(element -> pattern.append(respelled(element)));
        return pattern.toString();
    }

    /** Whether a match depends on what stands before it. */
    boolean looksBack() {
        return elements.stream().anyMatch(element -> element.matches("\\^|\\\\[AyY]"));
    }

    int groups() {
        return (int) elements.stream().filter("("::equals).count();
    }

    private String respelled(String element) {
        return switch (element) {
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\B" -> "\\\\";
            case "\\s" -> "[[:space:]]";
            case "\\S" -> "[^[:space:]]";
            case "\\b" ->
                throw source.refused("has \\b, which is a backspace in PostgreSQL; write \\y for the edge of a word");
            default -> {
                String withoutSigns = element.replaceAll("(?s)\\\\[\\W_" + SHARED_ESCAPES + "]", "");
                if (element.equals("(?") || withoutSigns.contains("\\") || withoutSigns.matches("(?s)\\[.*\\[[.=].*")) {
                    throw source.refused(
                            "has " + element + ", which DuckDB's patterns lack or read otherwise; spell it out");
                }
                yield element.replace("\\s", element.contains("\\\\") ? "\\s" : "[:space:]");
            }
        };
    }

    /**
     * Whether PostgreSQL's longest match is also RE2's first. That is taken to hold if no alternative can begin like another, no quantifier
     * is lazy beside others or beside alternatives, and no group with a quantifier holds or follows another quantifier. An optional one may, if the pattern ends in $.
     *
     * @param isRepeated whether all matches are used. The two then differ about empty ones
     */
    boolean matchesSameText(boolean isRepeated) {
        List<String> quantifiers =
                elements.stream().filter(QUANTIFIER.asMatchPredicate()).toList();
        if ((quantifiers.size() > 1 || elements.contains("|"))
                && quantifiers.stream().anyMatch(each -> each.length() > 1 && each.endsWith("?"))) {
            return false;
        }
        boolean isAnchored = !elements.isEmpty() && elements.getLast().equals("$");
        boolean followsQuantifier = false;
        for (int place = 0; place < elements.size(); place++) {
            if (isQuantifier(place)
                    && followsQuantifier
                    && !(isAnchored && elements.get(place).equals("?"))
                    && elements.get(place - 1).equals(")")) {
                return false;
            }
            followsQuantifier |= isQuantifier(place);
        }
        return haveDistinctAlternatives() && !(isRepeated && mayMatchNothing());
    }

    /** It is false only where each alternative has an element that must match a character. */
    private boolean mayMatchNothing() {
        var outer = new ArrayDeque<boolean[]>();
        // Whether an earlier alternative of the present group may be empty, and whether the present one may.
        boolean[] mayBeEmpty = {false, true};
        for (int place = 0; place < elements.size(); place++) {
            String element = elements.get(place);
            boolean isOptional =
                    isQuantifier(place + 1) && elements.get(place + 1).matches("([*?]|\\{0).*");
            if (element.startsWith("(")) {
                outer.push(mayBeEmpty);
                mayBeEmpty = new boolean[] {false, true};
            } else if (element.equals("|")) {
                mayBeEmpty = new boolean[] {mayBeEmpty[0] || mayBeEmpty[1], true};
            } else if (element.equals(")") && !outer.isEmpty()) {
                boolean mayGroupBeEmpty = isOptional || mayBeEmpty[0] || mayBeEmpty[1];
                mayBeEmpty = outer.pop();
                mayBeEmpty[1] &= mayGroupBeEmpty;
            } else if (!isQuantifier(place) && !element.matches("[$^]|\\\\[AZyY]")) {
                mayBeEmpty[1] &= isOptional;
            }
        }
        return !elements.isEmpty() && (mayBeEmpty[0] || mayBeEmpty[1]);
    }

    private boolean haveDistinctAlternatives() {
        var groups = new ArrayDeque<List<String>>(List.of(new ArrayList<>(List.of(literalFrom(0)))));
        for (int place = 0; place < elements.size(); place++) {
            String element = elements.get(place);
            if (element.startsWith("(")) {
                groups.push(new ArrayList<>(List.of(literalFrom(place + 1))));
            } else if (element.equals(")") && groups.size() > 1) {
                groups.pop();
            } else if (element.equals("|")) {
                String next = literalFrom(place + 1);
                List<String> earlier = groups.getFirst();
                if (earlier.size() > MAX_COMPARED_ALTERNATIVES
                        || earlier.stream()
                                .anyMatch(other -> other.regionMatches(
                                        true, 0, next, 0, Math.min(other.length(), next.length())))) {
                    return false;
                }
                earlier.add(next);
            }
        }
        return true;
    }

    /** The plain text with which each match from that place on begins. */
    private String literalFrom(int start) {
        var text = new StringBuilder();
        for (int place = start;
                place < elements.size() && LITERAL.matcher(elements.get(place)).matches() && !isQuantifier(place + 1);
                place++) {
            text.append(elements.get(place).replaceFirst("^\\\\", ""));
        }
        return text.toString();
    }

    private boolean isQuantifier(int place) {
        return place < elements.size()
                && QUANTIFIER.matcher(elements.get(place)).matches();
    }
}
