package skycube.formats.pattern;

import java.util.List;

/** A part of a regular expression. */
sealed interface Term {
    enum Appetite {
        GREEDY,
        LAZY,
        POSSESSIVE
    }

    record Literal(String text) implements Term {}

    /** @param accepts by character of ISO 8859-1 */
    @SuppressWarnings("ArrayRecordComponent")
    record OneOf(boolean[] accepts) implements Term {}

    record Sequence(List<Term> terms) implements Term {}

    record Choice(Term first, Term otherwise) implements Term {}

    record Capture(int group, Term body) implements Term {}

    record Repeat(Term body, int min, int max, Appetite appetite) implements Term {}

    record Lookahead(Term body, boolean mustMatch) implements Term {}

    /** The {@code $} that ends a line. */
    record LineEnd() implements Term {}

    /** Any other term. A match that reaches it is declined. */
    record Unsupported() implements Term {}
}
