package skycube.formats.pattern;

import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.formats.pattern.Term.Appetite;

/** Parses a regular expression that {@link Pattern} has accepted with {@link Pattern#DOTALL}. */
final class TermParser {
    private static final String ESCAPE = "\\\\(?:[dDsSwWtnrfe]|x\\p{XDigit}{2}|\\p{Punct}| )";

    /** A term that stands for one character. A class may begin with its closing bracket, and holds no other class. */
    private static final Pattern ONE_CHARACTER = Pattern.compile(
            "\\[\\^?+]?+(?:" + ESCAPE + "|[^\\[\\]\\\\&])*+]|" + ESCAPE + "|[\\x00-\\xff&&[^\\\\\\[()|^$*+?{]]");

    private static final Pattern QUOTATION = Pattern.compile("\\\\Q(.*?)\\\\E(?![*+?{])", Pattern.DOTALL);
    private static final Pattern GROUP_START = Pattern.compile("\\((?:\\?(<?[=!]|:|<\\w+>)|(?!\\?))");
    private static final Pattern QUANTIFIER = Pattern.compile("(?:([*+?])|\\{(\\d+)(,(\\d*))?})([?+]?)");

    private static final Map<String, Term> CHARACTERS = new ConcurrentHashMap<>();

    private final String regex;
    private int at;
    private int groups;

    private TermParser(String regex) {
        this.regex = regex;
    }

    /** An expression with flags, back references or other rare syntax is {@link Term.Unsupported} as a whole. */
    static Term parse(String regex) {
        var parser = new TermParser(regex);
        Term term = parser.choice();
        return parser.at == regex.length() ? term : new Term.Unsupported();
    }

    private Term choice() {
        var terms = new ArrayList<Term>();
        for (int before = -1; at > before; ) {
            before = at;
            Term term = term();
            if (at > before) {
                Term repeated = repeated(term);
                if (repeated instanceof Term.Literal(String more)
                        && !terms.isEmpty()
                        && terms.getLast() instanceof Term.Literal(String text)) {
                    terms.set(terms.size() - 1, new Term.Literal(text + more));
                } else if (!repeated.equals(new Term.Literal(""))) {
                    terms.add(repeated);
                }
            }
        }
        var sequence = new Term.Sequence(terms);
        return skip('|') ? new Term.Choice(sequence, choice()) : sequence;
    }

    /** Leaves {@link #at} where it is if no known term begins there. */
    private Term term() {
        Matcher found = QUOTATION.matcher(regex);
        if (regex.startsWith("\\Q", at)) {
            return skip(found) && !found.group(1).contains("\\E") ? new Term.Literal(found.group(1)) : giveUp();
        }
        if (skip(found.usePattern(ONE_CHARACTER))) {
            return CHARACTERS.computeIfAbsent(found.group(), TermParser::character);
        }
        if (skip(found.usePattern(GROUP_START))) {
            return group(found.group(1) == null ? "" : found.group(1));
        }
        return skip('$') ? new Term.LineEnd() : new Term.Unsupported();
    }

    private Term group(String kind) {
        int group = kind.isEmpty() || kind.endsWith(">") ? ++groups : 0;
        Term body = choice();
        if (!skip(')')) {
            return giveUp();
        }
        return switch (kind) {
            case ":" -> body;
            case "=", "!" -> new Term.Lookahead(body, kind.equals("="));
            case "<=", "<!" -> new Term.Unsupported();
            default -> new Term.Capture(group, body);
        };
    }

    private Term repeated(Term body) {
        Matcher found = QUANTIFIER.matcher(regex);
        if (!skip(found)) {
            return body;
        }
        Appetite appetite = switch (found.group(5)) {
            case "?" -> Appetite.LAZY;
            case "+" -> Appetite.POSSESSIVE;
            default -> Appetite.GREEDY;
        };
        if (found.group(1) instanceof String sign) {
            return new Term.Repeat(body, sign.equals("+") ? 1 : 0, sign.equals("?") ? 1 : Integer.MAX_VALUE, appetite);
        }
        int min = Integer.parseInt(found.group(2));
        int max = found.group(3) == null
                ? min
                : found.group(4).isEmpty() ? Integer.MAX_VALUE : Integer.parseInt(found.group(4));
        return new Term.Repeat(body, min, max, appetite);
    }

    /** {@link Pattern} itself says which characters the term stands for. */
    private static Term character(String term) {
        Matcher one = Pattern.compile(term, Pattern.DOTALL).matcher("");
        var accepts = new boolean[Step.END + 1];
        var accepted = new StringBuilder();
        for (char each = 0; each < Step.END; each++) {
            accepts[each] = one.reset(String.valueOf(each)).matches();
            accepted.append(accepts[each] ? String.valueOf(each) : "");
        }
        return accepted.length() == 1 ? new Term.Literal(accepted.toString()) : new Term.OneOf(accepts);
    }

    private Term giveUp() {
        at = regex.length() + 1;
        return new Term.Unsupported();
    }

    private boolean skip(char expected) {
        boolean isThere = at < regex.length() && regex.charAt(at) == expected;
        at += isThere ? 1 : 0;
        return isThere;
    }

    private boolean skip(Matcher expected) {
        boolean isThere =
                at < regex.length() && expected.region(at, regex.length()).lookingAt();
        at = isThere ? expected.end() : at;
        return isThere;
    }
}
