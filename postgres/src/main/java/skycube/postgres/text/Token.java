package skycube.postgres.text;

import java.util.Locale;

/**
 * One token of a client's SQL.
 *
 * @param before the white space between it and the last token, in which spaces stand for comments
 */
public record Token(Kind kind, String before, String text) {
    public enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        PARAMETER,
        SYMBOL,
        /** Text that was put in after the statement was read. */
        INSERTED
    }

    /** Whether it is that word in any case, or that symbol. */
    public boolean is(String wanted) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(wanted);
    }

    public boolean isName() {
        return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
    }

    /** It is 1 for a parenthesis, bracket or brace that opens, -1 for one that closes, and otherwise 0. */
    int nesting() {
        return is("(") || is("[") || is("{") ? 1 : is(")") || is("]") || is("}") ? -1 : 0;
    }

    /** A word in lower case, or what stands between plain quotes. Anything else is as it was written. */
    public String value() {
        if (text.length() > 1 && (text.startsWith("'") || text.startsWith("\""))) {
            String quote = text.substring(0, 1);
            return text.substring(1, text.length() - 1).replace(quote + quote, quote);
        }
        return kind == Kind.WORD ? text.toLowerCase(Locale.ROOT) : text;
    }

    public Token replacedBy(String other) {
        return new Token(Kind.INSERTED, before, other);
    }
}
