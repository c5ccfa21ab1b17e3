package skycube.formats.pattern;

import java.util.regex.Pattern;
import skycube.formats.pattern.Step.Kind;

/** A regular expression, compiled to match texts that have a byte for each character. Safe for any thread. */
public final class QuickPattern {
    private final Step whole;
    private final Step beginning;
    private final int groups;

    /** @param pattern has no flag but {@link Pattern#DOTALL} */
    public QuickPattern(Pattern pattern) {
        Term term = TermParser.parse(pattern.pattern());
        whole = StepCompiler.compile(term, Kind.ACCEPT_AT_END);
        beginning = StepCompiler.compile(term, Kind.ACCEPT);
        groups = pattern.matcher("").groupCount();
    }

    /** As {@link java.util.regex.Matcher#matches}. */
    public QuickMatch matches(byte[] text) {
        return new QuickMatch(text, groups, false).run(whole);
    }

    /** The same, but it declines a text that matches in more than one way. */
    public QuickMatch matchesOneWay(byte[] text) {
        return new QuickMatch(text, groups, true).run(whole);
    }

    /** As {@link java.util.regex.Matcher#lookingAt}. */
    public QuickMatch lookingAt(byte[] text) {
        return new QuickMatch(text, groups, false).run(beginning);
    }
}
