package skycube.postgres.dialect;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import skycube.postgres.text.Token;

/**
 * A node of a statement's syntax tree. The tree keeps every token, so what needs no translation is passed on as it was written.
 *
 * @param name in lower case: that of the operator, function, type, column or keyword. For a text constant it is the text itself
 * @param parts its operands and the keywords and signs between them, in the order in which they were written
 * @param written for a node without parts, its text with the white space before it
 */
record Expression(Form form, String name, List<Expression> parts, String written, int depth) {
    enum Form {
        /** A keyword, a sign or an alias. */
        SYNTAX,
        NUMBER,
        TEXT,
        /** A column, a table, or a word such as NULL. */
        NAME,
        /** Parentheses, brackets, braces or CASE, and what they hold. It is named for the token that opens it. */
        GROUP,
        /** A statement, or parentheses around one. */
        QUERY,
        CALL,
        /** A call with the WITHIN GROUP, FILTER or OVER that follows it. */
        CALL_WITH_CLAUSES,
        CAST,
        OPERATOR
    }

    /** A deeper tree is refused after the translation too. This bounds the stack of whatever walks one. */
    private static final int MAX_DEPTH = 500;

    static Expression leaf(Form form, String name, List<Token> tokens) {
        String written =
                tokens.stream().map(token -> token.before() + token.text()).collect(joining());
        return new Expression(form, name, List.of(), written, 0);
    }

    static Expression of(Form form, String name, List<Expression> parts) {
        int depth = 1 + parts.stream().mapToInt(Expression::depth).max().orElse(0);
        Refusals.requireDepth(depth, MAX_DEPTH);
        return new Expression(form, name, parts, "", depth);
    }

    boolean is(Form wanted, String names) {
        return form == wanted && name.matches(names);
    }

    List<Expression> operands() {
        return parts.stream().filter(part -> part.form != Form.SYNTAX).toList();
    }

    boolean hasKeyword(String keyword) {
        return parts.stream().anyMatch(part -> part.form == Form.SYNTAX && part.name.equals(keyword));
    }

    boolean contains(Predicate<Expression> test) {
        for (Expression part : parts) {
            if (part.contains(test)) {
                return true;
            }
        }
        return test.test(this);
    }

    String text() {
        var text = new StringBuilder(written);
        for (Expression part : parts) {
            text.append(part.text());
        }
        return text.toString();
    }
}
